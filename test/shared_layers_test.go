package test

import (
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/client"
)

func (w *world) wantShared(head saved, want int) {
	w.Helper()
	hold := w.pin(head.Id)
	got, err := hold.SharedLayers(w.ctx)
	w.check(errors.Join(err, hold.Release(w.ctx)))
	w.expect(got == want, fmt.Sprint(got, " shared layers instead of ", want))
}

func sharedLayers(w *world) {
	template := w.publish("", 2)
	first := w.publish(template.Head, 1)
	second := w.publish(first.Head, 1)
	previous := w.publish(second.Head, 1)
	newest := w.publish(previous.Head, 1)
	w.wantShared(newest, 4)
	w.delete(second)
	w.wantShared(newest, 3)

	// A fork shares what is below it, even once the snapshot that it began from has gone.
	fork := w.publish(first.Head, 3)
	w.delete(first)
	w.wantShared(newest, 3)

	// A branch that only a hold keeps, such as that of a mapped memory file, shares nothing.
	hold := w.pin(fork.Id)
	w.delete(fork)
	w.wantShared(newest, 2)
	w.check(hold.Release(w.ctx))
	w.delete(template)
	w.wantShared(newest, 0)
}

func ownCheckpointsAreNotShared(w *world) {
	save := func(parent, sandbox string) saved {
		s, err := w.trySave(parent, 1, client.PublishOptions{Namespace: w.namespace(), Labels: map[string]string{"sandbox": sandbox}})
		w.check(err)
		return s
	}
	draft := save("", "template")
	all := []saved{save(draft.Head, "template")}
	w.delete(draft)
	for i := range 5 {
		all = append(all, save(all[i].Head, "17"))
	}
	w.wantShared(all[5], 5) // so far it keeps them all
	w.delete(all[1])
	w.wantShared(all[5], 2)
}

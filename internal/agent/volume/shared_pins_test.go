package volume_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

const burstSize = 20

// openBurst holds an open up after its pin, while burstSize others come. That first open then gives up. It returns the outcomes of the others.
func openBurst(t *testing.T, h *host, snapshot string, afterFirstPin func()) []error {
	h.WaitLongForPins()
	pinned := make(chan struct{})
	notePinned := sync.OnceFunc(func() { close(pinned) })
	first, giveUp := context.WithCancel(h.ctx())
	defer giveUp()
	h.intercept.Store(new(func(*http.Request) error {
		notePinned()
		<-first.Done()
		return nil
	}))
	var opens sync.WaitGroup
	opens.Go(func() {
		if v, err := h.Open(first, "first", snapshot, volume.OpenOptions{}); err == nil {
			_ = v.Close(h.ctx()) // awaitClean checks that.
		}
	})
	<-pinned
	afterFirstPin()
	errs := make([]error, burstSize)
	for i := range errs {
		opens.Go(func() { _, errs[i] = h.Open(h.ctx(), fmt.Sprint("vm", i), snapshot, volume.OpenOptions{}) })
	}
	eventually(t, func() error {
		if waiting := h.OpensOfLatestPin(snapshot); waiting != burstSize {
			return fmt.Errorf("%d opens share the next pin", waiting)
		}
		return nil
	})
	giveUp()
	opens.Wait()
	return errs
}

func aBurstOfOpensSharesOneHold(t *testing.T, author *host) {
	sdk := author.repository.sdk
	template := create(t, author, "template", map[string]int64{"disk": block})
	old := publish(t, author, template)
	want := files{"disk": noise(block)}
	write(t, template, "disk", want["disk"], 0)
	latest := publish(t, author, template)
	must(t, sdk.MoveName(t.Context(), "burst:latest", "", old.Id))

	h := newHost(t, author.repository)
	must(t, errors.Join(openBurst(t, h, "burst:latest", func() {
		must(t, sdk.MoveName(t.Context(), "burst:latest", old.Id, latest.Id))
	})...))
	wantOneHold := func() {
		t.Helper()
		if holds := h.held()[latest.Head]; holds != 1 {
			t.Errorf("the name's present snapshot has %d holds", holds)
		}
	}
	wantOneHold()
	for i := 1; i < burstSize; i++ {
		v := h.Volume(fmt.Sprint("vm", i))
		write(t, v, "disk", []byte("its own"), 0)
		if v.Name() == "vm1" {
			publish(t, h, v)
		}
		must(t, v.Close(h.ctx()))
		if v.Name() == "vm2" {
			h.restartCold()
		}
	}
	wantOneHold()
	expect(t, h.Volume("vm0"), want)
	must(t, h.Volume("vm0").Close(h.ctx()))
	h.awaitClean()
}

func noOpenSharesThePinOfADeletedSnapshot(t *testing.T, author *host) {
	snapshot := publish(t, author, create(t, author, "template", map[string]int64{"disk": block}))
	h := newHost(t, author.repository)
	for _, err := range openBurst(t, h, snapshot.Id, func() { must(t, h.repository.sdk.DeleteSnapshot(t.Context(), snapshot.Id)) }) {
		if !errors.Is(err, api.SnapshotDeleted) {
			t.Fatalf("an open after the deletion gave %v", err)
		}
	}
	h.awaitClean()
}

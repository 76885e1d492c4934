package agent_test

import (
	"context"
	"errors"
	"testing"

	"github.com/tidemark/tidemark/api"
)

// A grant makes only one hold, so an open that its caller gives up must keep that hold for the repeat.
func TestAGrantOutlivesAnOpenThatIsCutShortWhileItReadsIndexes(t *testing.T) {
	s := newScheduler(t)
	w := s.w
	h := s.host
	content := files{"disk": noise(mib)}
	open := &api.OpenVolumeRequest{Name: "vm", Token: "once", Grant: s.grant(w.push(content), "1")}
	w.refusing.Store(true)
	for range 2 {
		ctx, giveUp := context.WithCancel(w.ctx)
		refused := w.refused.Load()
		ended := make(chan error, 1)
		go func() {
			_, err := h.OpenVolume(ctx, open)
			ended <- err
		}()
		w.eventually("the open reads the store", func() bool { return w.refused.Load() > refused || len(ended) > 0 })
		giveUp()
		if err := <-ended; err == nil || errors.Is(err, api.NotGranted) {
			t.Fatalf("an open that was given up got %v", err)
		}
	}
	w.refusing.Store(false)
	_, err := h.OpenVolume(w.ctx, open)
	w.check(err)
	s.checkpoint("vm", "1", content)
	h.close("vm")
	w.eventually("all holds are released", func() bool { return w.holds(h.Status().Holder) == 0 })
}

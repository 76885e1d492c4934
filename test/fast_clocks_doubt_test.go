package test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
)

func TestTwoFastClocksGetALostPinNoOtherAnswer(t *testing.T) {
	t.Parallel()
	const ahead = time.Minute
	clock := filepath.Join(t.TempDir(), "clock")
	w, lose := startDoubtingWith(t, local.Options{Configure: func(i int, c *config.Node) {
		answeringThroughOutages(i, c)
		c.Testing.ClockFile = clock
	}})
	calls, holder := w.sdk.Raw(), w.host.ID()
	pin := &api.PinRequest{Holder: holder, Target: &api.PinRequest_Snapshot{Snapshot: w.publishDurably().Id}}
	pin.Ticket = ask(w, calls.TakeTicket, &api.TakeTicketRequest{Token: token(), Holder: holder, Journal: "never answers"}).Ticket
	var first *api.PinResponse
	lose(func() {
		w.check(os.WriteFile(clock, []byte(ahead.String()), 0o600))
		time.Sleep(time.Second) // The nodes read it ten times a second.
		pin.Token = ids.TokenAt(time.Now().Add(ahead).UnixMilli(), 0, 1).String()
		first, _ = calls.Pin(w.within(2*time.Second), pin) // It may wait for the bucket, and is then never answered.
		w.check(os.WriteFile(clock, []byte("0s"), 0o600))
	})
	w.waitForStatus(1, "never answers")

	second, _ := calls.Pin(w.within(5*time.Second), pin)
	if first != nil && second != nil && first.Hold.Id != second.Hold.Id {
		t.Errorf("one token got the holds %s and %s", first.Hold.Id, second.Hold.Id)
	}
	if first == nil {
		ask(w, calls.Pin, pin) // Nothing is lost, so its caller must not be kept waiting.
	}
}

package shard

import (
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/doubt"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
)

func (s boxShard) opening(ticket []byte) *api.PinRequest {
	open := s.pinning(ticket)
	open.Target = &api.PinRequest_Sandbox{Sandbox: s.box.String()}
	return open
}

func (s earlyShard) beginDoubt() {
	s.commit(func(tx *catalog.Tx) {
		recovery.NoteColdStart(tx, 2, 0)
		doubt.Begin(tx)
		catalogtest.Own(tx)
	})
}

func TestNoAnswerShowsAPlaceThatTheBucketLacks(t *testing.T) {
	s, ctx := newBoxShard(t), t.Context()
	ticket := s.takeTicket()
	var opened *api.OpenedSandbox
	open := func() { opened = must(s.Pin(ctx, s.opening(ticket))).Opened }
	get := func() { must(s.Sandboxes().GetSandbox(ctx, &api.GetSandboxRequest{Sandbox: s.box.String()})) }
	shut := func() {
		must(s.Sandboxes().CloseSandbox(ctx, &api.CloseSandboxRequest{Sandbox: opened.Id, Generation: opened.Generation, Holder: s.holder, Ticket: ticket}))
	}
	for i, change := range []func(){open, shut} {
		name := []string{"open", "close"}[i]
		if !s.waits(change) {
			t.Errorf("the %s was answered early", name)
		}
		if !s.waitsForWhatIsUnshipped(change) {
			t.Errorf("the repeat of the %s was answered early", name)
		}
		if !s.waitsForWhatIsUnshipped(get) {
			t.Errorf("a read has shown the %s before it was shipped", name)
		}
	}
}

func TestAnAnsweredOpenStaysPromisedInADoubt(t *testing.T) {
	s, ctx := newBoxShard(t), t.Context()
	must(s.Pin(ctx, s.opening(nil)))
	s.ship()
	s.beginDoubt()
	opened := must(s.Pin(ctx, s.opening(nil))).Opened
	confirmed := must(s.Sandboxes().ConfirmSandbox(ctx, &api.ConfirmSandboxRequest{Sandbox: opened.Id, Generation: opened.Generation, Holder: s.holder}))
	if opened.Provisional || confirmed.Provisional {
		t.Errorf("the writer must wait for every silent host: %v, %v", opened, confirmed)
	}
}

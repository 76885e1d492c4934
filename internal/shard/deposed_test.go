package shard

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/doubt"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A waitWatcher notes whether any decision's answer would have waited for the bucket.
type waitWatcher struct {
	arbiter.Arbiter
	waited bool
}

func (a *waitWatcher) Do(ctx context.Context, priority arbiter.Priority, decide func(*catalog.Tx)) error {
	return a.Arbiter.Do(ctx, priority, func(tx *catalog.Tx) {
		before := *tx.State
		decide(tx)
		a.waited = a.waited || !tx.State.Shipped(tx.NoteWrites(&before))
	})
}

// None of these calls writes anything here. So unless they wait, a deposed group can answer them.
func TestAnswersThatOthersActOnWaitEvenIfTheyWriteNothing(t *testing.T) {
	ctx := t.Context()
	const ofLaterGroup = 1 << 50
	pause := func(s earlyShard) { must(s.Jobs().PauseCollector(ctx, &api.PauseCollectorRequest{})) }
	report := func(s earlyShard) { must(s.Jobs().ReportDoubt(ctx, &api.ReportDoubtRequest{Group: 1})) }
	for name, call := range map[string]func(earlyShard){
		"ReportDoubt": report,
		"Pause":       pause,
		"Resume": func(s earlyShard) {
			must(s.Jobs().ResumeCollector(ctx, &api.ResumeCollectorRequest{UncleanStop: true}))
		},
		"Delete": func(s earlyShard) {
			must(s.Deletions().DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: ids.Snapshot{Serial: ofLaterGroup}.String()}))
		},
		"Undelete": func(s earlyShard) {
			must(s.Deletions().UndeleteSnapshot(ctx, &api.UndeleteSnapshotRequest{Snapshot: s.snapshot}))
		},
		"DurableRelease": func(s earlyShard) {
			must(s.Release(ctx, &api.ReleaseRequest{Hold: ids.Hold{Holder: 1, Serial: ofLaterGroup}.String(), Durable: true}))
		},
		"ClearSnapshot": func(s earlyShard) {
			must(s.Names().ClearSnapshot(ctx, &api.Intent{Snapshot: s.snapshot, Intent: ofLaterGroup}))
		},
		"PrepareSnapshot": func(s earlyShard) {
			_, _ = s.Names().PrepareSnapshot(ctx, &api.Intent{Snapshot: ids.Snapshot{Serial: ofLaterGroup}.String(), Intent: 1})
		},
		"FindVacantNames": func(s earlyShard) {
			must(s.Sandboxes().FindVacantNames(ctx, &api.FindVacantNamesRequest{Names: []string{"acme/box"}}))
		},
		"ReleaseLink": func(s earlyShard) {
			must(s.Links().ReleaseLink(ctx, &api.ReleaseLinkRequest{Hold: ids.Hold{Serial: ofLaterGroup}.String()}))
		},
		"ClearSnapshots": func(s earlyShard) {
			must(s.Jobs().ClearSnapshots(ctx, &api.ClearSnapshotsRequest{Intents: []*api.Intent{{Snapshot: s.snapshot, Intent: ofLaterGroup}}}))
		},
		"ExpireForwards": func(s earlyShard) {
			must(s.Links().ExpireForwards(ctx, &api.ExpireForwardsRequest{Tokens: [][]byte{make([]byte, len(ids.Token{}))}}))
		},
		"UnknownTicket": func(s earlyShard) {
			ticket := must(ticketsOf(s.Shard).signer()).Ticket(must(ids.ParseHolder(s.holder)).Number, numberedToken(9))
			_, _ = s.Jobs().AnswerRollCall(ctx, &api.AnswerRollCallRequest{Holder: s.holder, Ticket: ticket})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newEarlyShard(t)
			pause(s)
			report(s)
			s.commit(func(tx *catalog.Tx) { tx.State.Horizon = 1 })
			s.commit(func(tx *catalog.Tx) {
				tx.Housekeeping()
				tx.State.Shipping.Below = tx.NewSerial() + 1
			})
			watcher := &waitWatcher{Arbiter: s.Arbiter}
			s.Arbiter = watcher
			if must(0, s.Jobs().AwaitRecord(ctx)); watcher.waited {
				t.Fatal("every answer waits, so the test shows nothing")
			}
			if call(s); !watcher.waited {
				t.Error("a deposed group could give this answer")
			}
		})
	}
}

func TestAShardInDoubtCondemnsNoOlderLink(t *testing.T) {
	s := newEarlyShard(t)
	parent := ids.Layer{Shard: 1, Serial: 1}
	s.commit(func(tx *catalog.Tx) {
		_, _ = tx.AttachLink(numberedToken(4), parent, catalog.LinkAnswer{})
		link, _ := tx.LinkTo(parent)
		link.State = schema.Sealed // Its only child may be a grant that is about to be lost.
		tx.PutLayer(link)
		tx.ProposeRow(link.ID.Serial, schema.Reason{}, 0)
	})
	s.commit(func(tx *catalog.Tx) {
		recovery.NoteColdStart(tx, 2, 0)
		doubt.Begin(tx)
		catalogtest.Own(tx)
	})
	proposals := s.Arbiter.Committed().Proposals(schema.From(0), 10)
	s.commit(func(tx *catalog.Tx) { tx.Condemn(proposals) })
	if _, lives := s.Arbiter.Committed().LinkTo(parent); !lives {
		t.Error("the link was condemned during the doubt")
	}
}

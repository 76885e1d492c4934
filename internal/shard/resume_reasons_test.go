package shard_test

import (
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
)

func TestOnlyItsOwnFlagVouchesForAnUncleanStop(t *testing.T) {
	for _, req := range []*api.ResumeCollectorRequest{{}, {Alarm: true}, {Restored: true}} {
		p := newPair(t)
		p.parent() // a grant to a caller with no ticket
		p.oldDisks(0)()
		if err := p.resumeWith(0, req); err == nil || !p.state(0).Doubt.NeedsOperator {
			t.Errorf("the request {%v} has vouched for the stop, and got %v", req, err)
		}
	}
}

func TestOnlyItsOwnFlagEndsAnAlarm(t *testing.T) {
	for _, req := range []*api.ResumeCollectorRequest{{}, {Restored: true}, {UncleanStop: true}} {
		for _, alsoByOperator := range []bool{false, true} {
			p := newPair(t)
			if alsoByOperator {
				must(p.shards[0].Jobs().PauseCollector(t.Context(), &api.PauseCollectorRequest{}))
			}
			p.do(0, func(tx *catalog.Tx) { recovery.Pause(tx, "alarm: the replicas differ") })
			if err := p.resumeWith(0, req); p.state(0).Pauses.Alarm == "" {
				t.Errorf("the request {%v} has ended the alarm, and got %v", req, err)
			}
			must(0, p.resumeWith(0, &api.ResumeCollectorRequest{Alarm: true}))
			if s := p.state(0); s.WhyPaused() != "" {
				t.Errorf("the shard is still paused: %s", s.WhyPaused())
			}
		}
	}
}

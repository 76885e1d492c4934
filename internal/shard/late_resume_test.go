package shard_test

import (
	"testing"

	"github.com/tidemark/tidemark/api"
)

func TestALateResumeVouchesForNoLaterStop(t *testing.T) {
	for _, uncleanStop := range []bool{true, false} {
		p := newPair(t)
		p.parent() // a grant to a caller with no ticket
		p.oldDisks(0)()
		req := &api.ResumeCollectorRequest{UncleanStop: uncleanStop, PauseVersion: p.state(0).Pauses.Version}
		must(p.shards[0].ResumeCollector(t.Context(), req))
		must(p.shards[0].ResumeCollector(t.Context(), req)) // a retry

		p.oldDisks(0)()
		if !p.state(0).Doubt.NeedsOperator {
			t.Fatal("the second stop needs no operator")
		}
		if _, err := p.shards[0].ResumeCollector(t.Context(), req); err == nil || !p.state(0).Doubt.NeedsOperator {
			t.Fatalf("a request from before the stop has vouched for it, and got %v", err)
		}
	}
}

func TestALateResumeEndsNoLaterPause(t *testing.T) {
	p := newPair(t)
	must(p.shards[0].PauseCollector(t.Context(), &api.PauseCollectorRequest{}))
	seen := p.state(0).Pauses.Version
	must(p.shards[0].PauseCollector(t.Context(), &api.PauseCollectorRequest{}))
	for _, version := range []uint64{0, seen} {
		_, err := p.shards[0].ResumeCollector(t.Context(), &api.ResumeCollectorRequest{PauseVersion: version})
		if err == nil || p.state(0).Pauses.Reasons == 0 {
			t.Fatalf("a request with the version %d has ended the pause, and got %v", version, err)
		}
	}
}

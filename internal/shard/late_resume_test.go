package shard_test

import (
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

func TestALateResumeVouchesForNoLaterStop(t *testing.T) {
	p := newPair(t)
	p.parent() // a grant to a caller with no ticket
	p.oldDisks(0)()
	req := &api.ResumeCollectorRequest{UncleanStop: true, PauseVersion: p.state(0).Pauses.Version}
	must(p.shards[0].Jobs().ResumeCollector(t.Context(), req))
	must(p.shards[0].Jobs().ResumeCollector(t.Context(), req)) // a retry

	p.oldDisks(0)()
	if !p.state(0).Doubt.NeedsOperator {
		t.Fatal("the second stop needs no operator")
	}
	for _, req.UncleanStop = range []bool{true, false} {
		if _, err := p.shards[0].Jobs().ResumeCollector(t.Context(), req); err == nil || !p.state(0).Doubt.NeedsOperator {
			t.Fatalf("a request from before the stop has vouched for it, and got %v", err)
		}
	}
}

func TestALateResumeEndsNoLaterPause(t *testing.T) {
	p := newPair(t)
	must(p.shards[0].Jobs().PauseCollector(t.Context(), &api.PauseCollectorRequest{}))
	seen := p.state(0).Pauses.Version
	must(p.shards[0].Jobs().PauseCollector(t.Context(), &api.PauseCollectorRequest{}))
	for _, version := range []uint64{0, seen} {
		_, err := p.shards[0].Jobs().ResumeCollector(t.Context(), &api.ResumeCollectorRequest{PauseVersion: version})
		if err == nil || p.state(0).Pauses.Reasons == 0 {
			t.Fatalf("a request with the version %d has ended the pause, and got %v", version, err)
		}
	}
}

func TestOnlyAnotherAlarmChangesThePausesVersion(t *testing.T) {
	tx := catalog.NewTx(nil, &schema.State{Serials: schema.Serials{Next: 1}, Cache: &schema.Cache{}}, schema.Env{})
	var versions []uint64
	for _, reason := range []string{"one", "one", "another"} {
		recovery.Pause(tx, reason)
		versions = append(versions, tx.State.Pauses.Version)
	}
	if versions[0] != versions[1] || versions[1] == versions[2] || tx.State.Pauses.Alarm != "one" {
		t.Fatalf("the versions are %v, and the reason is %q", versions, tx.State.Pauses.Alarm)
	}
}

package test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

// Each shard keeps its own tokens, so each answers the first request that it gets with one, and refuses any other.
func TestATokenServesOneRequestOnEachShard(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	used := token()
	pin := func(s saved) (*api.PinResponse, error) {
		return w.sdk.Raw().Pin(w.ctx, &api.PinRequest{Token: used, Holder: w.host.ID(), Target: &api.PinRequest_Snapshot{Snapshot: s.Id}})
	}
	snapshots := []saved{w.publishOn(0, ""), w.publishOn(1, "")}
	holds := map[string]bool{}
	for _, s := range slices.Concat(snapshots, snapshots) {
		reply, err := pin(s)
		w.check(err)
		w.expect(reply.Hold.Layer == s.Head, reply.Hold)
		holds[reply.Hold.Id] = true
	}
	w.expect(len(holds) == len(snapshots), holds)
	for shard := range snapshots {
		w.wantError(failure(pin(w.publishOn(shard, ""))), api.TokenMismatch)
	}
}

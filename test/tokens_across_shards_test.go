package test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// A token that is used for a different request should be refused, also if that goes to another shard.
func TestATokenServesOneRequestOnAllShards(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "token-on-two-shards")
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	used := token()
	pin := func(s saved) error {
		return failure(w.sdk.Raw().Pin(w.ctx, &api.PinRequest{Token: used, Holder: w.host.ID(), Target: &api.PinRequest_Snapshot{Snapshot: s.Id}}))
	}
	first := w.publishOn(0, "")
	second := w.publishOn(1, "")
	w.check(pin(first))
	err := pin(second)
	if err == nil {
		bug.Fatalf("one token has pinned %s and %s", first.Id, second.Id)
	}
	w.wantError(err, api.TokenMismatch)
}

package shard

import (
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/ids"
)

// After a forced start, other shards may have holds of a holder that shard 0 has not recalled yet.
// `why` must still say whose they are, since the operator needs that ID for a fence.
func TestAHolderThatShardZeroHasForgottenIsStillNamed(t *testing.T) {
	s, _ := newShard(t.Context())
	const forgotten = 12345
	want, err := arbiter.Decide(t.Context(), s.Arbiter, arbiter.Grant, func(tx *catalog.Tx) (ids.Holder, error) {
		return registry.HolderID(tx, forgotten), nil
	})
	if err != nil {
		t.Fatal(err)
	}
	reply, err := s.ReadHolders(t.Context(), &api.ReadHoldersRequest{Numbers: []uint32{forgotten}})
	if got := reply.GetHolders()[forgotten].GetId(); err != nil || got != want.String() {
		t.Errorf("the holder is %q (%v), want %s", got, err, want)
	}
}

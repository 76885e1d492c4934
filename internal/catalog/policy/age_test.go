package policy

import (
	"testing"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// The node's clock is slow and so are all the store's replies. A right caller must be believed, and a fast one must not.
func TestSlowRepliesDateNoSnapshotEarly(t *testing.T) {
	const now = 1_800_000_000_000
	for _, slowBy := range []int64{2500, 5000, 60_000} {
		for _, lag := range []int64{1900, 4000, 20_000} {
			state := &schema.State{Cache: &schema.Cache{ConfirmedStart: now - slowBy}}
			tx := schema.NewTx(nil, state, schema.Env{Now: now - slowBy, StoreTime: now - lag, StoreLag: lag})
			if early := now - present(&tx, ids.TokenAt(now, 0, 1)); early != 0 {
				t.Errorf("with a clock that is %d ms slow and a lag of %d ms, the date is %d ms early", slowBy, lag, early)
			}
			if ahead := present(&tx, ids.TokenAt(now+30_000, 0, 1)) - now; ahead > 0 {
				t.Errorf("a fast caller has put the date %d ms ahead", ahead)
			}
		}
	}
}

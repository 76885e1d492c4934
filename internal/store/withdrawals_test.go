package store

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

func TestAWithdrawalStaysUntilItIsOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // The bucket dates an object anew at each listing, so time must stand still.
		ctx := t.Context()
		bucket := newMemoryBucket()
		layers := checkedLayers(t, found(t, bucket), bucket)
		w, hold := layers.Withdrawals(), ids.Hold{Shard: 1, Holder: 2, Serial: 3}
		added := errors.Join(w.Add(ctx, hold), w.Add(ctx, hold))
		objects, err := layers.ListOwn(ctx, withdrawalPrefix)
		if err := errors.Join(added, err); err != nil || len(objects) != 1 {
			t.Fatal(objects, err)
		}
		for age, want := range []bool{true, false} {
			deleted := w.DeleteBefore(ctx, time.UnixMilli(objects[0].Written+int64(age)))
			has, err := w.Has(ctx, hold)
			if err := errors.Join(deleted, err); has != want || err != nil {
				t.Errorf("%d ms past the limit, Has gave %t, %v", age, has, err)
			}
		}
	})
}

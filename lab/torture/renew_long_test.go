//go:build hardship

package torture

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"
)

// Three renewals leave no founder, and the last nodes join through others.
func TestRenewalsInStorms(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			o := small(t)
			o.Seed = uint64(replicas)
			o.Replicas = replicas
			o.Shards = 4
			o.Rate = 50
			o.Gap = 5 * time.Second
			o.Kinds = []string{"kill", "freeze", "partition", "one-way", "old-disk", "empty-disk", "lose-messages", "lag"}
			v, err := play(t.Context(), o, func(ctx context.Context, r *run) (recovered bool, err error) {
				limited, cancel := context.WithTimeout(ctx, 5*o.Timeout)
				defer cancel()
				renewed := make(chan error, 1)
				go func() {
					renewed <- errors.Join(r.injector.Renew(limited), r.injector.Renew(limited), r.injector.Renew(limited))
				}()
				for recovered = true; recovered && err == nil && len(renewed) == 0; r.injector.Seed += 100 {
					recovered, err = r.injector.Run(ctx, 45*time.Second)
				}
				err = errors.Join(err, <-renewed)
				if err != nil {
					return false, err
				}
				return recovered && r.injector.Recover(ctx), awaitOnlyTheLast(limited, r, 3)
			})
			requireClean(t, o, v, err)
		})
	}
}

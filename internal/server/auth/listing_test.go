package auth

import (
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/server/fair"
)

// Each listing here takes 50 ms of a simulated clock.
func TestOnlyLongListingsArePaused(t *testing.T) {
	const listings, each = 160, 50 * time.Millisecond
	timeFor := func(snapshots int) (took time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			g := &Guard{userQueue: fair.NewQueue(userLimits, nil), listingQueue: fair.NewQueue(listingLimits, nil)}
			scheduler := &certs.Identity{Role: certs.User, ID: "scheduler"}
			began := time.Now()
			var group sync.WaitGroup
			for range listings {
				group.Go(func() {
					v, listing, err := g.admitRequest(httptest.NewRequest("POST", api.RepositoryServiceListSnapshotsProcedure, nil), scheduler)
					if err != nil {
						t.Error(err)
					}
					time.Sleep(each)
					v.end(nil)
					v.endIfLookUp(&api.ListSnapshotsResponse{Snapshots: make([]*api.Snapshot, snapshots)})
					listing.EndWithIntervalAs(usualListingPlaces)
				})
			}
			group.Wait()
			took = time.Since(began)
		})
		return took
	}
	if took := timeFor(3); took > listings*each/8 {
		t.Errorf("look-ups took %v, so fewer than eight ran at once", took)
	}
	if took := timeFor(1000); took < listings*each {
		t.Errorf("long listings took %v, so they had more than a whole core", took)
	}
}

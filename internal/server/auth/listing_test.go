package auth

import (
	"context"
	"errors"
	"log/slog"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/transport/fair"
)

// Each listing here takes 50 ms of a simulated clock.
func TestOnlyLongListingsArePaused(t *testing.T) {
	const listings, each = 160, 50 * time.Millisecond
	timeFor := func(snapshots int) (took time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			g := start(t, &outside{}, t.TempDir())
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

type listingRequest struct{ connect.AnyRequest }

func (listingRequest) Spec() connect.Spec {
	return connect.Spec{Procedure: api.RepositoryServiceListSnapshotsProcedure}
}

func TestListingsThatTimedOutDelayNoLaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := &outside{}
		g := New(Options{Catalog: o, Bucket: o, Dir: t.TempDir(), Log: slog.Default(), Peers: func() ([]Peer, error) { return nil, nil }})
		g.Start(t.Context())
		admit := func() (visit, *fair.Turn) {
			v, listing, err := g.admitRequest(httptest.NewRequest("POST", api.RepositoryServiceListSnapshotsProcedure, nil), &certs.Identity{Role: certs.User, ID: "scheduler"})
			if err != nil {
				t.Error(err)
			}
			return v, listing
		}
		timeOut := g.Intercept(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
			time.Sleep(2 * time.Second)
			return nil, context.DeadlineExceeded
		})
		var group sync.WaitGroup
		for range listingLimits.Places {
			group.Go(func() {
				v, listing := admit()
				defer listing.EndWithIntervalAs(usualListingPlaces)
				v.who = caller(certs.Admin, "admin") // so that no rule refuses the call
				_, err := timeOut(context.WithValue(t.Context(), visitKey{}, v), listingRequest{connect.NewRequest(&api.ListSnapshotsRequest{})})
				if !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("the listing did not time out: %v", err)
				}
			})
		}
		group.Wait()
		began := time.Now()
		admit()
		if waited := time.Since(began); waited > 0 {
			t.Errorf("the next listing waited for %v", waited)
		}
	})
}

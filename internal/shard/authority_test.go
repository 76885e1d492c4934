package shard

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/security/grants"
)

// delayedHolds says after a delay that a hold is live, and has the layer.
type delayedHolds struct {
	api.PeerServiceClient
	delays map[string]time.Duration // by the hold's ID
}

func (p delayedHolds) LookUpHold(ctx context.Context, req *api.LookUpHoldRequest) (*api.LookUpHoldResponse, error) {
	if !clock.Sleep(ctx, p.delays[req.Hold]) {
		return nil, ctx.Err()
	}
	return &api.LookUpHoldResponse{Live: true, HasLayer: true}, nil
}

// A shard that is slow must not make every try fail, and one that hangs must not hold up a request that can do without it.
func TestARequestWaitsLongerOnlyForAHoldThatItNeeds(t *testing.T) {
	hold := func(shard ids.Shard) string { return ids.Hold{Shard: shard, Serial: 1}.String() }
	quick, slow, hung := hold(1), hold(2), hold(3)
	s := &Shard{Peers: delayedHolds{delays: map[string]time.Duration{slow: 5 * time.Second, hung: time.Hour}}}
	for name, c := range map[string]struct {
		cited   []string
		allowed bool
		within  time.Duration
	}{
		"Slow":         {[]string{slow}, true, 10 * time.Second},
		"HungAndQuick": {[]string{hung, quick}, true, 2 * time.Second},
		"AllHung":      {[]string{hung, hung, hung}, false, 15 * time.Second}, // a retry must still get to its decision
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				_, err := authorise(t.Context(), s, new(grants.Checker).Publish, &api.PublishRequest{
					Caller:     &api.Caller{Role: string(certs.User), Write: []string{"team"}},
					Head:       ids.Layer{Serial: 1}.String(),
					CitedHolds: c.cited,
				})
				if (err == nil) != c.allowed || time.Since(began) > c.within {
					t.Errorf("after %v the check gave: %v", time.Since(began), err)
				}
			})
		})
	}
}

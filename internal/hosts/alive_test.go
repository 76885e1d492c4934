package hosts

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

// try is one try of a fence. It returns the reason for which that fails, or "".
func (f *fleet) try(token string, holders ...string) api.Reason {
	_, err := f.shard.Fences().FenceHosts(f.Context(), &api.FenceHostsRequest{Token: token, Holders: holders}, func(holders []ids.Holder) (heard error) {
		for _, holder := range holders {
			liveness, err := f.watch.Liveness(holder.Number)
			f.check(err)
			if liveness == api.Liveness_LIVENESS_ALIVE {
				heard = schema.HolderAlive
			} else if liveness == api.Liveness_LIVENESS_UNSPECIFIED && heard == nil {
				heard = errors.New("it is too early to tell")
			}
		}
		return heard
	})
	return api.ReasonOf(shard.Explain(err))
}

func (f *fleet) newToken() string {
	return ids.TokenAt(f.Wall().UnixMilli(), 0, uint64(f.now.Add(1))).String()
}

// refuseFence has the last of some holders answer their fence with a heartbeat.
func (f *fleet) refuseFence(token string, holders ...string) {
	f.pass(interval, 0)
	f.same(f.try(token, holders...), api.Unavailable)
	f.now.Add(int64(2 * time.Second))
	f.send(&api.HeartbeatRequest{Holder: holders[len(holders)-1]})
	f.same(f.try(token, holders...), api.HolderAlive)
}

// withAndWithoutToken also gives the reason that a late try must get.
func withAndWithoutToken(t *testing.T, test func(f *fleet, token string, refusal api.Reason)) {
	t.Run("with a token", func(t *testing.T) {
		f := newFleet(t, 6)
		test(f, f.newToken(), api.HolderAlive)
	})
	t.Run("with none", func(t *testing.T) { test(newFleet(t, 6), "", api.InvalidArgument) })
}

func TestLateTriesOfARefusedFenceDoNotFenceAHostThatIsCutOff(t *testing.T) {
	withAndWithoutToken(t, func(f *fleet, token string, refusal api.Reason) {
		f.refuseFence(token, f.holders[0])
		for _, silence := range []time.Duration{3 * interval, time.Hour, 3 * interval} {
			for range 3 {
				f.pass(silence, 1)
				f.same(f.try(token, f.holders[0]), refusal)
			}
			f.pass(2*interval, 0) // The host is heard between two outages.
		}
	})
}

func TestARefusedFenceStaysRefusedAfterAFailover(t *testing.T) {
	withAndWithoutToken(t, func(f *fleet, token string, refusal api.Reason) {
		f.refuseFence(token, f.holders[0])
		f.failOver()
		f.pass(3*interval, 1)
		f.same(f.try(token, f.holders[0]), refusal)
	})
}

func TestAHostThatDiesAfterARefusalIsFencedAtTheFirstTryOfANewToken(t *testing.T) {
	withAndWithoutToken(t, func(f *fleet, token string, _ api.Reason) {
		f.refuseFence(token, f.holders[0])
		f.pass(3*interval, 1)
		f.same(f.try(f.newToken(), f.holders[0]), api.Reason(""))
		f.same(f.try("", f.holders[0]), api.Reason("")) // a repeat
	})
}

func TestARacksRefusalCoversTheHostsThatHadNotBeenHeardYet(t *testing.T) {
	withAndWithoutToken(t, func(f *fleet, token string, refusal api.Reason) {
		rack := f.holders[:2]
		f.refuseFence(token, rack...)
		f.pass(3*interval, 2)
		f.same(f.try(f.newToken(), rack[1]), api.Reason(""))
		f.same(f.try(token, rack...), refusal)
	})
}

func TestASilentHostThatWasNeverRefusedIsFencedAtTheFirstTry(t *testing.T) {
	withAndWithoutToken(t, func(f *fleet, token string, _ api.Reason) {
		f.pass(interval, 0)
		f.pass(3*interval, 1)
		f.same(f.try(token, f.holders[0]), api.Reason(""))
	})
}

func TestAFencesTokenIsForItsOwnHolders(t *testing.T) {
	f := newFleet(t, 6)
	f.pass(interval, 0)
	f.pass(3*interval, 1)
	token := f.newToken()
	f.same(f.try(token, f.holders[0]), api.Reason(""))
	f.same(f.try(token, f.holders[1]), api.TokenMismatch)
}

package shard_test

import (
	"context"
	"errors"
	"iter"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/server/status"
	"github.com/tidemark/tidemark/internal/shard"
)

// currentHosts is a node's list of hosts that is never behind shard 0.
type currentHosts struct{ p *pair }

func (c currentHosts) Known(holder uint32) (string, bool) {
	hosts := must(c.p.shards[0].Jobs().ListHosts(c.p.t.Context(), &api.ListHostsRequest{AfterHolder: holder - 1})).Hosts
	if len(hosts) == 0 {
		return "", false
	}
	return hosts[0], true
}

func (c currentHosts) Of(_ context.Context, holder uint32) (string, error) {
	host, _ := c.Known(holder)
	return host, nil
}

func (currentHosts) Holders() iter.Seq[uint32] { return func(func(uint32) bool) {} }

func (p *pair) ListHosts(ctx context.Context, req *api.ListHostsRequest) (*api.ListHostsResponse, error) {
	return p.shards[0].Jobs().ListHosts(ctx, req)
}

// loseInRollback registers a host, and takes catalog and bucket back to where its number is the next.
func (p *pair) loseInRollback(host string) ids.Holder {
	rollBack := p.remember(0)
	lost := must(ids.ParseHolder(p.register(host)))
	rollBack()
	p.do(0, func(tx *catalog.Tx) { tx.State.LastHolder = lost.Number - 1 })
	for _, s := range p.shards {
		s.KnownHosts = currentHosts{p}
		s.HostOf = func(_ context.Context, holder uint32) string {
			host, _ := s.KnownHosts.Known(holder)
			return host
		}
	}
	return lost
}

// The first host to have a number must neither use nor fence the holder of the second (P2).
func TestTwoHostsNeverShareAHolderAfterARollback(t *testing.T) {
	p := newPair(t)
	ctx := t.Context()
	parent := p.parent()
	lost := p.loseInRollback("alice")
	successor := must(ids.ParseHolder(p.register("bob")))
	if successor.Number != lost.Number {
		t.Fatalf("%v does not have the number of %v", successor, lost)
	}
	p.holder = lost.String()
	refusals := map[string]error{}
	_, refusals["new layer"] = p.shards[0].AddLayers(ctx, p.request(parent))
	_, refusals["new layer on another shard"] = p.shards[1].AddLayers(ctx, p.request(""))
	_, refusals["listing"] = p.shards[1].ListShardHolds(ctx, &api.ListShardHoldsRequest{Request: &api.ListHoldsRequest{Holder: p.holder}})
	p.do(0, func(tx *catalog.Tx) {
		refusals["heartbeat"] = registry.Heard(tx, lost)
		_, refusals["fence"] = tx.Fence(lost, "it has rebooted")
	})
	for call, err := range refusals {
		if !errors.Is(err, schema.UnknownHolder) {
			t.Errorf("the lost holder's %s got %v", call, err)
		}
	}
	p.holder = successor.String()
	must(p.shards[0].AddLayers(ctx, p.request(parent)))
}

// A holder that an earlier version has issued has no tag. It must not hold anything under another host's number either (P2).
func TestAHolderWithNoTagSharesNoNumberAfterARollback(t *testing.T) {
	p := newPair(t)
	lost := p.loseInRollback("alice")
	p.do(0, func(tx *catalog.Tx) {
		p.holder = ids.SignHolder([]byte(tx.State.Secret), lost.Home, lost.Number).String()
	})
	if successor := must(ids.ParseHolder(p.register("bob"))); successor.Number != lost.Number {
		t.Fatalf("%v does not have the number of %v", successor, lost)
	}
	var refusal error
	p.do(0, func(tx *catalog.Tx) { refusal = registry.Heard(tx, must(ids.ParseHolder(p.holder))) })
	if !errors.Is(refusal, schema.UnknownHolder) {
		t.Errorf("the lost holder's heartbeat got %v", refusal)
	}
	for id, s := range p.shards {
		_, err := s.AddLayers(t.Context(), p.request(""))
		if !errors.Is(err, schema.UnknownHolder) {
			t.Errorf("on shard %d, the lost holder's new layer got %v", id, err)
		}
	}
}

func TestANumberThatIsInUseIsNotIssuedAgain(t *testing.T) {
	for name, use := range map[string]func(*pair, ids.Holder){
		"heartbeat": func(p *pair, lost ids.Holder) {
			p.do(0, func(tx *catalog.Tx) { _ = registry.Heard(tx, lost) })
		},
		"hold on another shard": func(p *pair, lost ids.Holder) {
			p.holder = lost.String()
			must(p.shards[1].AddLayers(t.Context(), p.request("")))
		},
	} {
		p := newPair(t)
		lost := p.loseInRollback("alice")
		use(p, lost)
		if successor := must(ids.ParseHolder(p.register("bob"))); successor.Number == lost.Number {
			t.Errorf("after a %s, %v has the number of %v", name, successor, lost)
		}
	}
}

// withoutShard0 is the peers and the list of hosts of a node that has just started, and cannot reach shard 0.
type withoutShard0 struct {
	*pair
	currentHosts
}

var errShard0 = errors.New("shard 0 is down")

func (withoutShard0) Known(uint32) (string, bool)                { return "", false }
func (withoutShard0) Of(context.Context, uint32) (string, error) { return "", errShard0 }

func (withoutShard0) RecallHolder(context.Context, *api.RecallHolderRequest) (*api.RecallHolderResponse, error) {
	return nil, errShard0
}

// Shard 0 could give a lost holder's number to another host, whose fence would end the holds of both (P2).
func TestAHolderTakesNoFirstHoldUntilShard0HasKeptItsNumber(t *testing.T) {
	for _, listAnswers := range []bool{false, true} {
		p := newPair(t)
		p.holder = p.loseInRollback("alice").String()
		add := func() error {
			_, err := p.shards[1].AddLayers(t.Context(), p.request(""))
			return shard.Explain(err)
		}
		down := withoutShard0{pair: p}
		p.shards[1].Peers = down
		if !listAnswers {
			p.shards[1].KnownHosts = down
		}
		if err := add(); api.ReasonOf(err) != api.Unavailable {
			t.Errorf("while shard 0 is down, the first hold got %v", err)
		}
		p.shards[1].Peers = p
		p.shards[1].KnownHosts = currentHosts{p}
		if err := add(); err != nil {
			t.Errorf("once shard 0 is back, the first hold got %v", err)
		}
		p.start(1, p.copyRows(1)())
		p.shards[1].Peers = down
		p.shards[1].KnownHosts = down
		if err := add(); err != nil {
			t.Errorf("while shard 0 is down, a further hold got %v", err)
		}
	}
}

// Shard 0 can only guess the ID of a holder that it knows by its number. It lists the right one as soon as it sees it.
func TestAGuessAtAForgottenHoldersIDIsCorrected(t *testing.T) {
	p := newPair(t)
	rollBack := p.remember(0)
	forgotten := must(ids.ParseHolder(p.register("forgotten")))
	rollBack()
	p.do(0, func(tx *catalog.Tx) { tx.State.Shards = 7 })
	guess := func(tx *catalog.Tx) { tx.RecallHolder(registry.HolderID(tx, forgotten.Number)) }
	p.do(0, guess)
	p.do(0, func(tx *catalog.Tx) { _ = registry.Heard(tx, forgotten) })
	p.do(0, guess)
	if listed := must(p.shards[0].Jobs().ListHolders(t.Context(), &api.ListHoldersRequest{})).Holders[0]; listed.Id != forgotten.String() {
		t.Errorf("%v is listed as %v", forgotten, listed)
	}
}

func TestNoRollbackGivesTwoHostsOneID(t *testing.T) {
	p := newPair(t)
	rollBack := p.remember(0)
	seen := map[uint32]bool{}
	for range 3 { // each time to the same log
		number := must(ids.ParseHolder(p.register("newcomer"))).Number
		if seen[number] {
			t.Fatalf("%d was issued twice", number)
		}
		seen[number] = true
		rollBack()
	}
}

// A pairExplainer answers the calls of why.
type pairExplainer struct {
	status.Cluster
	p *pair
}

func (e pairExplainer) ReadReferences(ctx context.Context, req *api.ReadReferencesRequest) (*api.ReadReferencesResponse, error) {
	return e.p.shards[req.Shard].Jobs().ReadReferences(ctx, req)
}

func (e pairExplainer) FindHolds(ctx context.Context, req *api.FindHoldsRequest) (*api.FindHoldsResponse, error) {
	return e.p.shards[req.Shard].Jobs().FindHolds(ctx, req)
}

func (e pairExplainer) ReadHolders(ctx context.Context, req *api.ReadHoldersRequest) (*api.ReadHoldersResponse, error) {
	return e.p.shards[0].Jobs().ReadHolders(ctx, req)
}

// An operator fences the holders that no running host has. So a holder that shard 0 has forgotten is shown
// under the ID that its host has, although a shard has been added since it registered.
func TestAForgottenHolderIsShownUnderItsOwnID(t *testing.T) {
	p := newPair(t)
	rollBack := p.remember(0)
	p.holder = p.register("forgotten")
	rollBack()
	number := must(ids.ParseHolder(p.holder)).Number
	p.do(0, func(tx *catalog.Tx) {
		for registry.HolderID(tx, number).String() == p.holder {
			tx.State.Shards++
		}
	})
	held := must(p.child(""))
	askWhy := func(when string) {
		observer := status.Observer{Cluster: pairExplainer{p: p}}
		why := must(observer.Explain(t.Context(), &api.ExplainLayerRequest{Layer: held}))
		if len(why.Holders) != 1 || why.Holders[0].GetId() != p.holder || why.Relatives[0].Holds[0].Holder != p.holder {
			t.Errorf("%s, why says %v of a layer that %s holds", when, why, p.holder)
		}
	}
	askWhy("before shard 0 has heard of the holder")
	must(p.RecallHolder(t.Context(), &api.RecallHolderRequest{Holder: p.holder}))
	askWhy("once shard 0 has heard of the holder")
	if listed := must(p.shards[0].Jobs().ListHolders(t.Context(), &api.ListHoldersRequest{})).Holders[0]; listed.Id != p.holder {
		t.Errorf("%s is listed as %v", p.holder, listed)
	}
}

func TestAForgottenHolderWithNoRowCanBeFenced(t *testing.T) {
	p := newPair(t)
	rollBack := p.remember(0)
	forgotten := must(ids.ParseHolder(p.register("forgotten")))
	rollBack()
	p.register("newcomer")
	must(p.shards[0].Jobs().ListHosts(t.Context(), &api.ListHostsRequest{}))
	p.do(0, func(tx *catalog.Tx) { must(tx.Fence(forgotten, "")) })
}

func TestAForgottenHolderWithHoldsIsListedAndCanBeFenced(t *testing.T) {
	p := newPair(t)
	p.holder = p.loseInRollback("forgotten").String()
	must(p.shards[1].AddLayers(t.Context(), p.request("")))
	listed := must(p.shards[0].Jobs().ListHolders(t.Context(), &api.ListHoldersRequest{})).Holders[0]
	p.do(0, func(tx *catalog.Tx) { must(tx.Fence(must(ids.ParseHolder(listed.Id)), "")) })
	if listed.Id != p.holder {
		t.Errorf("the first holder listed is %v", listed)
	}
}

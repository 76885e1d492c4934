package shard_test

import (
	"context"
	"errors"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// meddler runs a function before each shard hears of a round. An error loses the request.
type meddler struct {
	*pair
	before func(*api.CloseHolderRequest) error
}

func (m meddler) CloseHolder(ctx context.Context, req *api.CloseHolderRequest) (*api.CloseHolderResponse, error) {
	if m.before != nil {
		if err := m.before(req); err != nil {
			return nil, err
		}
	}
	return m.shards[req.Shard].Fences().CloseHolder(ctx, req)
}

// retires acts on a listing that has found no holds, and reports whether the holder is then fenced.
func (p *pair) retires(before func(*api.CloseHolderRequest) error) bool {
	s, holder := p.shards[0], must(ids.ParseHolder(p.holder))
	s.Peers = meddler{p, before}
	p.t.Log(s.Fences().RetireHolder(p.t.Context(), holder, true))
	return len(s.Arbiter.Committed().Fenced(0, 1)) > 0
}

func TestAHoldThatIsTakenAfterTheListingSparesItsHolder(t *testing.T) {
	p := newPair(t)
	var hold *api.Hold
	if p.retires(func(req *api.CloseHolderRequest) error {
		if req.Shard == 1 && req.Round == 1 {
			hold = must(p.shards[1].AddForwarded(t.Context(), &api.AddForwardedRequest{Request: p.request("")})).Hold
		}
		return nil
	}) {
		t.Fatal("a holder was fenced with its hold")
	}
	p.parent() // Shard 0 is open again.
	must(p.shards[1].Release(t.Context(), &api.ReleaseRequest{Hold: hold.Id}))
	if !p.retires(nil) {
		t.Error("the emptied holder was not fenced")
	}
}

func TestASilentShardSparesAHolder(t *testing.T) {
	p := newPair(t)
	if p.retires(func(req *api.CloseHolderRequest) error {
		if req.Shard == 1 {
			return errors.New("silence")
		}
		return nil
	}) {
		t.Fatal("the holder was fenced")
	}
	p.parent()
}

func TestAShardThatMayHaveLostAHoldSparesAHolder(t *testing.T) {
	p := newPair(t)
	first := must(p.shards[1].AddForwarded(t.Context(), &api.AddForwardedRequest{Request: p.request("")})) // This grant is not early.
	must(p.shards[1].Release(t.Context(), &api.ReleaseRequest{Hold: first.Hold.Id, Durable: true}))
	start := p.oldDisks(1)
	must(p.child(""))
	start()
	if p.retires(nil) {
		t.Error("the holder was fenced")
	}
}

func TestALateRequestDoesNotOpenAShardThatHasSaidItIsEmpty(t *testing.T) {
	p := newPair(t)
	p.parent() // so that shard 0 remembers having admitted the holder
	for _, s := range p.shards {
		for _, round := range []uint64{3, 2, 1} {
			req := &api.CloseHolderRequest{Holder: must(ids.ParseHolder(p.holder)).Number, Round: round}
			if empty := must(s.Fences().CloseHolder(t.Context(), req)).StaysEmpty; empty != (round == 3) {
				t.Errorf("in round %d, shard %d says %t", round, s.ID, empty)
			}
		}
		if _, err := s.AddForwarded(t.Context(), &api.AddForwardedRequest{Request: p.request("")}); !errors.Is(err, schema.ErrHolderClosed) {
			t.Errorf("a new hold on shard %d got %v", s.ID, err)
		}
	}
}

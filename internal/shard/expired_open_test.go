package shard_test

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ids"
)

func (p *pair) expire(id int, token ids.Token) {
	p.do(id, func(tx *catalog.Tx) {
		tx.State.Horizon = token.UnixMilli() + 1
		tx.ExpireTokens(1000)
	})
}

func TestAnExpiredOpenKeepsItsPlaceOnlyIfItWasAnswered(t *testing.T) {
	for name, c := range map[string]struct{ isAnswered, isRepeated bool }{
		"never answered, and repeated": {false, true}, "never answered, and forgotten": {false, false},
		"answered, and repeated": {true, true}, "answered, and forgotten": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			p, ctx := newPair(t), t.Context()
			box, base, own := p.sandbox(), p.shards[0], p.shards[1]
			open := p.forwardedOpening(box)
			if c.isAnswered {
				must(base.Release(ctx, &api.ReleaseRequest{Hold: must(own.Pin(ctx, open)).Hold.Id}))
			} else {
				own.Peers = baseIsDown{p}
				if _, err := own.Pin(ctx, open); api.ReasonOf(err) != api.Unavailable {
					t.Fatalf("the first try got %v", err)
				}
				own.Peers = p
			}
			token := must(ids.ParseToken(open.Token))
			p.expire(0, token)
			p.expire(1, token)
			if !c.isRepeated {
				p.do(1, func(tx *catalog.Tx) { tx.DropForward(token) })
			} else if _, err := own.Pin(ctx, open); api.ReasonOf(err) != api.TokenExpired {
				t.Fatalf("the repeat got %v", err)
			}
			row, _ := own.Arbiter.Committed().Sandbox(must(ids.ParseSandbox(box.Id)).Serial)
			if hasWriter := row.Writer != ""; hasWriter != c.isAnswered {
				t.Errorf("the sandbox's writer is %q", row.Writer)
			}
		})
	}
}

type baseIsDown struct{ *pair }

func (baseIsDown) PinBase(context.Context, *api.PinBaseRequest) (*api.PinResponse, error) {
	return nil, api.Errorf(api.Unavailable, "the test says no")
}

func TestAnOpenThatExpiresAfterAColdStartKeepsNoPlace(t *testing.T) {
	p, ctx := newPair(t), t.Context()
	box := p.sandbox()
	open := p.forwardedOpening(box)
	p.shards[1].Peers = baseIsDown{p}
	if _, err := p.shards[1].Pin(ctx, open); api.ReasonOf(err) != api.Unavailable {
		t.Fatalf("the first try got %v", err)
	}
	p.oldDisks(1)()
	p.expire(0, must(ids.ParseToken(open.Token)))
	if _, err := p.shards[1].Pin(ctx, open); api.ReasonOf(err) != api.TokenExpired {
		t.Fatalf("the repeat got %v", err)
	}
	if row, _ := p.shards[1].Arbiter.Committed().Sandbox(must(ids.ParseSandbox(box.Id)).Serial); row.Writer != "" {
		t.Errorf("the sandbox's writer is %q", row.Writer)
	}
}

func TestAnOpenIsNotAnsweredUntilTheBucketKnowsThat(t *testing.T) {
	p, ctx := newPair(t), t.Context()
	open, own := p.forwardedOpening(p.sandbox()), p.shards[1]
	own.Peers = baseIsDown{p}
	if _, err := own.Pin(ctx, open); api.ReasonOf(err) != api.Unavailable {
		t.Fatalf("the first try got %v", err)
	}
	own.Peers = p
	own.Owner.Await = func(context.Context, <-chan struct{}) error { return errNoRecord }
	for range 2 {
		if reply, err := own.Pin(ctx, open); err == nil {
			t.Fatalf("a cold start could free the place %v", reply.Opened)
		}
	}
}

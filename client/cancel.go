package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/ids"
)

// Abandoned pins are repeated one at a time, which takes minutes for the backlog of an overload. So those that
// wait for their turn are also cancelled in batches, and the first answer counts. The repeats go on meanwhile,
// because a batch fails while the bucket is down. See journal/cancelling-pins.md.

const (
	// Batches begin once this many pins wait for one shard, and go on until none does.
	leastBacklog = 4
	// A batch gathers pins for once to twice this long, unless the last one was full.
	gatherFor     = time.Second
	cancelTimeout = 15 * time.Second
)

// unwantedPins has the pins that are being repeated only to be released. Its zero value is ready.
type unwantedPins struct {
	mu       sync.Mutex
	backlogs map[backlogKey]*backlog
}

type backlogKey struct {
	holder string
	shard  ids.Shard
}

type backlog struct {
	repeats    map[string]context.CancelCauseFunc // by token
	cancelling bool                               // cancelBacklog is running
}

// pinCancelled is the cause with which a batch ends a repeat. It has the token's live hold, if there is one.
type pinCancelled struct{ hold string }

func (pinCancelled) Error() string { return "the pin was cancelled" }

// pinOrCancel is pin, except that a batch may answer the repeat of an abandoned request. That answer has only the hold.
func (l *ledger) pinOrCancel(ctx context.Context, req *api.PinRequest) (*api.PinResponse, error) {
	// A grant's token may be sent again by the caller, who must then hear that the grant is used.
	if !req.Unwanted || req.Grant != "" {
		return l.pin(ctx, req)
	}
	shard, known := ids.ShardOf(cmp.Or(req.GetSnapshot(), req.GetLayer()))
	if !known {
		return l.pin(ctx, req)
	}
	if named, namesShard := ids.ShardOfToken(req.Token); namesShard {
		shard = named
	}
	key := backlogKey{req.Holder, shard}
	repeating, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	if mustStart := l.unwanted.add(key, req.Token, stop); mustStart {
		go l.cancelBacklog(key)
	}
	resp, err := l.pin(repeating, req)
	l.unwanted.remove(key, req.Token)
	outcome, cancelled := errors.AsType[pinCancelled](context.Cause(repeating))
	if err == nil || !cancelled {
		return resp, err
	}
	if l.answerTo(req.Token) != nil { // Its receipt could bring back a lost hold, which the batch has not seen.
		return l.pin(ctx, req)
	}
	return &api.PinResponse{Hold: &api.Hold{Id: outcome.hold, Holder: req.Holder, Released: outcome.hold == ""}}, nil
}

func (l *ledger) cancelBacklog(key backlogKey) {
	for wasFull := false; wasFull || clock.Sleep(l.life, gatherFor+rand.N(gatherFor)); {
		tokens := l.unwanted.nextBatch(key)
		if len(tokens) == 0 {
			return
		}
		ctx, cancel := context.WithTimeout(l.life, cancelTimeout)
		req := &api.CancelPinsRequest{Holder: key.holder, Shard: uint32(key.shard), Tokens: tokens}
		reply, _ := l.c.rpc.CancelPins(ctx, req) // after a failure the pins stay in the backlog
		cancel()
		for token, hold := range reply.GetHolds() {
			if stop := l.unwanted.remove(key, token); stop != nil {
				stop(pinCancelled{hold})
			}
		}
		wasFull = len(reply.GetHolds()) == api.MaxCancelled
	}
}

// add reports whether the caller must start cancelBacklog.
func (u *unwantedPins) add(key backlogKey, token string, stop context.CancelCauseFunc) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.backlogs == nil {
		u.backlogs = map[backlogKey]*backlog{}
	}
	b := u.backlogs[key]
	if b == nil {
		b = &backlog{repeats: map[string]context.CancelCauseFunc{}}
		u.backlogs[key] = b
	}
	b.repeats[token] = stop
	if b.cancelling || len(b.repeats) < leastBacklog {
		return false
	}
	b.cancelling = true
	return true
}

// remove returns the function that ends the token's repeat, or nil if the token has been removed before.
func (u *unwantedPins) remove(key backlogKey, token string) context.CancelCauseFunc {
	u.mu.Lock()
	defer u.mu.Unlock()
	b := u.backlogs[key]
	if b == nil {
		return nil
	}
	stop := b.repeats[token]
	delete(b.repeats, token)
	if len(b.repeats) == 0 && !b.cancelling {
		delete(u.backlogs, key)
	}
	return stop
}

// nextBatch returns some tokens of a backlog. If there are none, it drops the backlog, and cancelBacklog must end.
func (u *unwantedPins) nextBatch(key backlogKey) (tokens []string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for token := range u.backlogs[key].repeats {
		tokens = append(tokens, token)
		if len(tokens) == api.MaxCancelled {
			break
		}
	}
	if len(tokens) == 0 {
		delete(u.backlogs, key)
	}
	return tokens
}

package remote

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/security/apikey"
)

const (
	// passLife is for how long a node's word on a pass counts, from when it was asked. A revocation takes that much longer here.
	passLife = 5 * time.Second
	// checkTimeout bounds one question to the nodes.
	checkTimeout = 5 * time.Second
	// newPassRate is how many unknown passes a second are put to the nodes, so that strangers cannot use up the host's turns there.
	newPassRate = 50
	maxPasses   = 4096
)

// A Checker asks the nodes about a pass.
type Checker func(context.Context, *api.CheckPassRequest) (*api.CheckPassResponse, error)

// passes remembers who has shown which pass.
type passes struct {
	check    Checker
	unknown  *rate.Limiter
	checking singleflight.Group

	mu    sync.Mutex
	known map[string]verdict // only those that were accepted
}

type verdict struct {
	*api.CheckPassResponse
	asked time.Time
}

func newPasses(check Checker) *passes {
	return &passes{check: check, unknown: rate.NewLimiter(newPassRate, newPassRate), known: map[string]verdict{}}
}

// identify returns the bearer of a pass. While no node answers, nobody gets in.
func (p *passes) identify(pass string) (*api.CheckPassResponse, error) {
	if !apikey.IsPass(pass) {
		return nil, api.Errorf(api.Unauthenticated, "this agent wants a pass, which the SDKs and the command line make from an API key; never send it the key")
	}
	p.mu.Lock()
	last, isKnown := p.known[pass]
	p.mu.Unlock()
	if isKnown && time.Since(last.asked) < passLife {
		return last.CheckPassResponse, nil
	}
	answer, err, _ := p.checking.Do(pass, func() (any, error) {
		if !isKnown && !p.unknown.Allow() {
			return nil, api.Errorf(api.Overloaded, "this agent is shown too many new passes; try again")
		}
		return p.ask(pass)
	})
	if err != nil {
		return nil, err
	}
	return answer.(*api.CheckPassResponse), nil
}

func (p *passes) ask(pass string) (*api.CheckPassResponse, error) {
	ctx, cancel := context.WithTimeout(context.Background(), checkTimeout)
	defer cancel()
	asked := time.Now()
	answer, err := p.check(ctx, &api.CheckPassRequest{Text: pass})
	if err != nil {
		return nil, api.Errorf(api.Unavailable, "the agent cannot ask the nodes who is calling: %v", err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if answer.Bearer == nil {
		delete(p.known, pass)
		return nil, api.Errorf(api.Unauthenticated, "%s", answer.Refusal)
	}
	if len(p.known) >= maxPasses {
		clear(p.known)
	}
	p.known[pass] = verdict{answer, asked}
	return answer, nil
}

package life

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/backoff"
	"github.com/tidemark/tidemark/internal/base/health"
)

// StartHeartbeats runs KeepAlive in the background. The function that it returns ends that, and waits.
func (l *Life) StartHeartbeats(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var beating sync.WaitGroup
	beating.Go(func() { l.KeepAlive(ctx) })
	return func() {
		cancel()
		beating.Wait()
	}
}

// KeepAlive sends heartbeats until ctx or the life ends.
func (l *Life) KeepAlive(ctx context.Context) {
	var timeout backoff.Timeout
	for {
		// A registration waits for the store, so its limit grows. A heartbeat that hangs is always soon replaced.
		registering, cancelRegistering := timeout.Try(ctx, callTimeout)
		beating, cancelBeating := context.WithTimeout(ctx, callTimeout)
		_, err := l.confirm(beating, registering)
		cancelBeating()
		cancelRegistering()
		if l.Ended() != nil {
			return
		}
		l.reportContact(err)
		wait := retryInterval
		if err == nil {
			// The jitter spreads out the heartbeats of a fleet after an outage has synchronised
			// them.
			wait = min(l.heartbeatInterval(), longestInterval)
			wait -= rand.N(wait / 5)
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return
		}
	}
}

// Leave tells the catalog to expect no more heartbeats, unless the holder has holds. KeepAlive must have returned.
// It ends no hold, and the next agent's first heartbeat undoes it.
func (l *Life) Leave(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for _, err := range l.Host().Holds(ctx) {
		return err
	}
	_, err := l.o.Client.Raw().Heartbeat(ctx, &api.HeartbeatRequest{Holder: l.identity().Holder, Beat: l.beats.next(), Leaving: true})
	return err
}

// Confirm sends a heartbeat at once, registers again if the catalog has lost the holder, and returns
// the holder that the catalog knows. It ends the life if that is fenced, or of another repository.
func (l *Life) Confirm(ctx context.Context) (*client.Host, error) { return l.confirm(ctx, ctx) }

// confirm is Confirm with a context for each of its two steps.
func (l *Life) confirm(beating, registering context.Context) (*client.Host, error) {
	if cause := l.Ended(); cause != nil {
		return nil, cause
	}
	present := l.identity()
	err := l.heartbeat(beating, present.Holder, l.beats.next())
	if errors.Is(err, api.NotFound) {
		err = l.renew(registering, present)
	}
	if errors.Is(err, api.HolderFenced) || errors.Is(err, ErrWrongRepository) {
		l.end(err)
	}
	if err != nil {
		return nil, err
	}
	return l.Host(), nil
}

func (l *Life) heartbeat(ctx context.Context, holder string, beat uint64) error {
	req := &api.HeartbeatRequest{Holder: holder, Beat: beat, Problems: l.o.Problems()}
	resp, err := l.o.Client.Raw().Heartbeat(ctx, req)
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.interval = time.Duration(max(resp.IntervalMs, 100)) * time.Millisecond
	return nil
}

func (l *Life) heartbeatInterval() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.interval
}

func (l *Life) reportContact(err error) {
	const key = "catalog"
	if err == nil {
		l.o.Health.Clear(key)
		return
	}
	l.o.Health.Set(key, health.Problem{
		Kind:   "agent_catalog_unreachable",
		What:   fmt.Sprint("the agent's calls to the catalog fail: ", err),
		Advice: "Check the nodes' addresses, the credential and `tidemark status`. Open volumes go on working; opens and checkpoints wait.",
	})
}

func (l *Life) end(cause error) {
	l.mu.Lock()
	l.ended = cause
	l.mu.Unlock()
	l.reportContact(nil)
	if errors.Is(cause, ErrWrongRepository) {
		l.o.Log.Error("this agent can save nothing until it is given its own nodes again", "cause", cause)
		l.o.Health.Set("ended", health.Problem{
			Kind:   "agent_wrong_repository",
			What:   cause.Error(),
			Advice: "Start the agent again with its own nodes, and nothing is lost. Close its volumes only if you mean to move this host, since that drops their unsaved writes.",
		})
		return
	}
	l.o.Log.Error("this host has lost its holds; stop its VMs and close its volumes", "holder", l.identity().Holder, "cause", cause)
	l.o.Health.Set("ended", health.Problem{
		Kind:   "agent_fenced",
		What:   fmt.Sprintf("holder %s has lost its holds: %v", l.identity().Holder, cause),
		Advice: "Stop this host's VMs, copy out any file that you need, and close its volumes. The agent then registers as a new holder.",
	})
}

package door

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
)

// cost is how long each call keeps the test's one core busy.
const cost = 200 * time.Microsecond

// A node has one core behind its door, on synctest's clock.
type node struct {
	*Door
	t     *testing.T
	calls sync.WaitGroup

	mu        sync.Mutex
	busyUntil time.Time
}

func withNode(t *testing.T, test func(*testing.T, *node)) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{t: t}
		n.Door = &Door{cores: 1, room: roundForEachCore, claimsOf: claimsIn, awaitIdle: n.awaitIdle}
		test(t, n)
		n.calls.Wait()
		time.Sleep(time.Minute)
		n.Door.mu.Lock()
		defer n.Door.mu.Unlock()
		if n.turning || n.arrivals.Len() > 0 || slices.ContainsFunc(n.lines[:], func(l line) bool { return len(l.byKey) > 0 }) {
			t.Error("the door has not come to rest")
		}
	})
}

func claimsIn(request any) Claims {
	claims, _ := request.(Claims)
	return claims
}

func (n *node) backlog() time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return max(time.Until(n.busyUntil), 0)
}

func (n *node) awaitIdle(limit time.Duration) bool {
	time.Sleep(min(n.backlog(), limit))
	return n.backlog() == 0
}

func (n *node) work(d time.Duration) {
	n.mu.Lock()
	n.busyUntil = time.Now().Add(max(time.Until(n.busyUntil), 0) + d)
	n.mu.Unlock()
}

// call returns how long a call has taken, with its work.
func (n *node) call(ctx context.Context, c Call) (time.Duration, error) {
	began := time.Now()
	err := n.Wait(ctx, c)
	if err == nil {
		n.work(cost)
		time.Sleep(n.backlog())
	}
	return time.Since(began), err
}

// offer makes arrivals at a rate, and returns after the last.
func (n *node) offer(perSecond int, lasts time.Duration, arrive func(i int)) {
	for i := range int(lasts.Seconds() * float64(perSecond)) {
		n.calls.Go(func() { arrive(i) })
		time.Sleep(time.Second / time.Duration(perSecond))
	}
}

func pinBy(claims Claims) Call {
	return Call{Procedure: api.RepositoryServicePinProcedure, Request: claims}
}

// wantQuick fails the test unless a call is served within a few rounds.
func (n *node) wantQuick(c Call) {
	if took, err := n.call(n.t.Context(), c); err != nil || took > 4*roundForEachCore*cost {
		n.t.Errorf("%v took %v, and got %v", c, took, err)
	}
}

func TestANodeWithAFreeCoreHasNobodyWait(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		n.offer(4000, time.Second, func(int) {
			if took, err := n.call(t.Context(), pinBy(Claims{})); err != nil || took > cost {
				t.Errorf("a call took %v, and got %v", took, err)
			}
		})
	})
}

func TestABurstLeavesTheCoreNeitherIdleNorSwamped(t *testing.T) {
	const calls = 5000
	withNode(t, func(t *testing.T, n *node) {
		for range calls {
			n.calls.Go(func() {
				took, err := n.call(t.Context(), pinBy(Claims{}))
				if err != nil || took > calls*cost*21/20 || n.backlog() > 3*roundForEachCore*cost {
					t.Errorf("a call took %v and got %v, and the core has %v of work", took, err, n.backlog())
				}
			})
		}
	})
}

func TestLivesThatHaveBegunAreFinishedAtTwiceTheCapacity(t *testing.T) {
	life := []Call{
		{Procedure: api.SandboxServiceCreateSandboxProcedure, Request: &api.CreateSandboxRequest{}},
		{Procedure: api.RepositoryServicePinProcedure, Request: &api.PinRequest{Target: &api.PinRequest_Sandbox{Sandbox: "a"}}},
		{Procedure: api.RepositoryServiceAddLayersProcedure},
		{Procedure: api.RepositoryServicePublishProcedure},
		{Procedure: api.SandboxServiceCloseSandboxProcedure},
	}
	const seconds = 4
	capacity := int(time.Second/cost) / len(life)
	withNode(t, func(t *testing.T, n *node) {
		var finished atomic.Int64
		n.offer(2*capacity, seconds*time.Second, func(int) {
			if _, err := n.call(t.Context(), life[0]); err != nil {
				return
			}
			for _, c := range life[1:] {
				n.wantQuick(c)
			}
			finished.Add(1)
		})
		if got := int(finished.Load()); got < seconds*capacity*95/100 {
			t.Errorf("%d lives were finished, of the %d that the core has time for", got, seconds*capacity)
		}
	})
}

func TestAFloodDelaysNoOtherShardTenantOrCaller(t *testing.T) {
	quiet := Claims{Shard: 1, Tenant: "quiet", Caller: "host"}
	for name, flooder := range map[string]func(i int) Claims{
		"many tenants on another shard": func(i int) Claims { return Claims{Shard: 2, Tenant: fmt.Sprint(i)} },
		"many hosts of another tenant":  func(i int) Claims { return Claims{Shard: 1, Tenant: "busy", Caller: fmt.Sprint(i)} },
		"another host of the tenant":    func(int) Claims { return Claims{Shard: 1, Tenant: "quiet", Caller: "thief"} },
	} {
		t.Run(name, func(t *testing.T) {
			withNode(t, func(t *testing.T, n *node) {
				n.calls.Go(func() { n.offer(100, 3*time.Second, func(int) { n.wantQuick(pinBy(quiet)) }) })
				n.offer(10_000, 3*time.Second, func(i int) { _, _ = n.call(t.Context(), pinBy(flooder(i))) })
			})
		})
	}
}

func TestABacklogDelaysNoNewCall(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		for i := range 20_000 {
			c := pinBy(Claims{})
			c.IsRetry = i%2 == 0
			n.calls.Go(func() { _, _ = n.call(t.Context(), c) })
		}
		time.Sleep(2 * overdueAfter)
		n.offer(1000, time.Second, func(int) { n.wantQuick(pinBy(Claims{})) })
		if n.Waiting() == 0 {
			t.Error("the backlog has not lasted")
		}
	})
}

func TestASurplusCallIsTurnedAwayOnlyAfterItsWait(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		n.work(time.Minute / 2) // other work
		var started, refused atomic.Int64
		for i := range 1000 {
			n.calls.Go(func() {
				c, began := pinBy(Claims{}), time.Now()
				c.FromNode = i%2 == 0
				err := n.Wait(t.Context(), c)
				if err == nil {
					started.Add(1)
					return
				}
				refused.Add(1)
				if api.ReasonOf(err) != api.Overloaded || api.TurnedAway.In(err) == c.FromNode || time.Since(began) < LongestWait {
					t.Errorf("%v got %v with the cause %q, after %v", c, err, api.CauseOf(err), time.Since(began))
				}
			})
		}
		for _, procedure := range []string{api.RepositoryServiceHeartbeatProcedure, api.RepositoryServiceFenceHostProcedure, api.PeerServiceWitnessProcedure} {
			synctest.Wait()
			if !n.Admits(Call{Procedure: procedure}) {
				t.Errorf("%s must wait", procedure)
			}
		}
		n.calls.Wait()
		if started.Load() < int64(LongestWait/longestRound) || refused.Load() == 0 || refused.Load() != n.TurnedAway() {
			t.Errorf("beside other work, %d calls started and %d were refused, and the door has counted %d", started.Load(), refused.Load(), n.TurnedAway())
		}
	})
}

func TestACallWhoseCallerHasGoneTakesNoTurn(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		ctx, giveUp := context.WithCancel(t.Context())
		for range 1000 {
			n.calls.Go(func() { _, _ = n.call(ctx, pinBy(Claims{})) })
		}
		synctest.Wait()
		giveUp()
		n.wantQuick(pinBy(Claims{}))
	})
}

func TestACallForManySandboxesTakesTheRoomOfItsParts(t *testing.T) {
	for _, many := range []Call{
		{Procedure: api.SandboxServiceCreateSandboxesProcedure, Request: &api.CreateSandboxesRequest{Names: make([]string, 4)}},
		{Procedure: api.SandboxServiceDeleteSandboxesProcedure, Request: &api.DeleteSandboxesRequest{Requests: make([]*api.DeleteSandboxRequest, roundForEachCore)}},
	} {
		withNode(t, func(t *testing.T, n *node) {
			n.work(cost)
			if !n.Admits(many) || n.Admits(pinBy(Claims{})) {
				t.Errorf("%s has not taken one whole round", many.Procedure)
			}
			n.wantQuick(pinBy(Claims{}))
		})
	}
}

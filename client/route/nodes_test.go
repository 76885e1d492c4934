package route

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/transport/mux"
)

const slowCall = 30 * time.Millisecond

// routerOf returns a router that knows so many nodes, and calls none.
func routerOf(nodes int) *Router {
	r := &Router{http: http.DefaultClient, known: map[string]*node{}}
	for i := range nodes {
		r.seeds = append(r.seeds, fmt.Sprint("http://node", i))
	}
	r.setNodes(nil)
	return r
}

func TestAFleetsConnectionsAreFewAndEvenlySpread(t *testing.T) {
	const hosts, nodes = 2000, 60
	connections := map[string]int{}
	now := time.Now()
	for range hosts {
		r := routerOf(nodes)
		used := map[*node]bool{}
		for _, leader := range r.nodes {
			n := r.choose(leader, nil, now)
			used[n] = true
			r.avoidRelay(n, 2*slowCall, time.Now()) // as if every call were slow
		}
		for n := range used {
			connections[n.url]++
		}
	}
	for url, n := range connections {
		if n > hosts/4 {
			t.Errorf("%s has connections from %d of %d hosts", url, n, hosts)
		}
	}
}

func TestABusyLeaderIsCalledDirectlyUntilItIsIdle(t *testing.T) {
	r := routerOf(60)
	leader := r.nodes[59]
	now := time.Now()
	for i := 1; i <= busyCalls; i++ {
		if direct := r.choose(leader, nil, now) == leader; direct != (i == busyCalls) {
			t.Fatalf("call %d went directly: %v", i, direct)
		}
	}
	r.connect(leader, now)
	r.connect(r.nodes[0], now)
	now = now.Add(2 * idleAfter)
	r.closeIdle(now)
	if r.choose(leader, nil, now) == leader || leader.client != nil || r.nodes[0].client == nil {
		t.Error("only the connection to the preferred node should be left")
	}
}

func TestASlowRelayIsLeft(t *testing.T) {
	r := routerOf(60)
	relay := r.choose(r.nodes[59], nil, time.Now())
	r.avoidRelay(relay, 2*slowCall, time.Now())
	if r.choose(r.nodes[59], nil, time.Now()) == relay {
		t.Error("it still relays")
	}
}

func TestSlightlySlowCallsDoNotLeadBackToAVerySlowRelay(t *testing.T) {
	r := routerOf(60)
	now := time.Now()
	verySlow := r.choose(r.nodes[59], nil, now)
	r.avoidRelay(verySlow, 10*slowCall, now)
	for range 10 {
		now = now.Add(time.Second)
		relay := r.choose(r.nodes[59], nil, now)
		if relay == verySlow {
			t.Fatal("it relays again")
		}
		r.avoidRelay(relay, slowCall+time.Millisecond, now)
	}
}

func TestASilentNodeIsLeftSoonerAsARelayThanAsALeader(t *testing.T) {
	r := routerOf(60)
	silent := r.nodes[0]
	answering := r.nodes[1]
	began := time.Now()
	now := began.Add(frozenAfter / 2)
	silent.probing = true
	silent.probed = began.Add(leastPatience)
	r.hear(answering, now, now)
	for leader, want := range map[*node]error{silent: nil, r.nodes[59]: errFrozen} {
		var cut error
		r.leaders = map[int]*node{0: leader}
		r.waiting.Init().PushBack(&attempt{client: new(mux.Client), node: silent, leader: leader, started: began, timeout: firstTimeout, cancel: func(err error) { cut = err }})
		r.inspect(now)
		if cut != want {
			t.Errorf("an attempt was cut short by %v, want %v", cut, want)
		}
	}
}

func TestAHostLooksBeyondItsPreferredNodesOnlyAfterASilence(t *testing.T) {
	r := routerOf(60)
	now := time.Now()
	for _, n := range r.preferred() {
		n.down = true
		n.heard = now
		n.probing = true
	}
	if !r.other(0, nil, now.Add(lookFurtherAfter/2)).preferred {
		t.Error("it opens another connection although its nodes may only be slow")
	}
	if r.other(0, nil, now.Add(2*lookFurtherAfter)).preferred {
		t.Error("it stays with nodes that are gone")
	}
}

func TestAHostProbesOnlyForALateCallOnANodeThatServesNoOther(t *testing.T) {
	const waited = 2 * leastPatience
	now := time.Now()
	for name, c := range map[string]struct {
		patience, sinceServed time.Duration
		wantProbe             bool
	}{
		"the call is late":         {leastPatience, time.Minute, true},
		"every call is slow":       {2 * waited, time.Minute, false},
		"the node serves the rest": {leastPatience, leastPatience / 2, false},
	} {
		r := routerOf(3)
		n := r.nodes[0]
		n.probing = true // so that no probe is really sent
		n.served = now.Add(-c.sinceServed)
		r.waiting.PushBack(&attempt{client: new(mux.Client), node: n, started: now.Add(-waited), patience: patience(c.patience), timeout: firstTimeout, cancel: func(error) {}})
		if stalled, _ := r.inspect(now); (stalled != nil) != c.wantProbe {
			t.Errorf("if %s, it counts as stalled: %v", name, stalled != nil)
		}
	}
}

// The times are those of pins on eighteen noisy machines, with a median of 65 ms and a p99 of 320.
func TestFewCallsAreLateThoughTheirTimesVaryWidely(t *testing.T) {
	const hosts, callsOfEach = 1000, 200
	random := rand.New(rand.NewPCG(1, 2))
	late := 0
	for range hosts {
		p := firstPatience(mostCalls)
		for range callsOfEach {
			took := time.Duration(65e6 * math.Exp(0.69*random.NormFloat64()))
			if took > time.Duration(p) {
				late++
			}
			p.learn(took, p)
		}
	}
	t.Logf("%d of %d calls were late", late, hosts*callsOfEach)
	if late > hosts*callsOfEach/50 {
		t.Fail()
	}
}

func TestTheCallsOfOneFailoverAtMostDoubleThePatience(t *testing.T) {
	p := firstPatience(mostCalls)
	given := p
	for range 1000 {
		p.learn(time.Second, given)
	}
	if p != 2*given {
		t.Errorf("the patience is %v", time.Duration(p))
	}
}

func TestASlowCallIsRestartedOnlyIfItMayBeLost(t *testing.T) {
	r := routerOf(3)
	n, now := r.nodes[0], time.Now()
	n.served = now
	for _, leader := range r.nodes[:2] {
		for _, multiplexed := range []bool{false, true} {
			var cut error
			a := &attempt{client: new(mux.Client), node: n, leader: leader, started: now.Add(-2 * firstTimeout), patience: firstPatience(mostCalls), timeout: firstTimeout}
			a.cancel = func(err error) { cut = err }
			a.multiplexed.Store(multiplexed)
			r.leaders = map[int]*node{0: leader}
			r.waiting.Init().PushBack(a)
			r.inspect(now)
			if isSafe := multiplexed && leader == n; (cut == nil) != isSafe {
				t.Errorf("multiplexed: %v; relayed: %v; cut by %v", multiplexed, leader != n, cut)
			}
		}
	}
}

func TestTheFirstAnswerAfterAStallCutsNoOtherAttempt(t *testing.T) {
	r := routerOf(3)
	slower := r.nodes[0]
	began := time.Now()
	slower.probing = true
	slower.probed = began.Add(leastPatience)
	var cut error
	r.waiting.PushBack(&attempt{client: new(mux.Client), node: slower, started: began, timeout: firstTimeout, cancel: func(err error) { cut = err }})

	now := began.Add(2 * frozenAfter)
	r.hear(r.nodes[1], slower.probed, now)
	r.inspect(now)
	if cut != nil {
		t.Errorf("the attempt was cut short by %v, although all nodes were silent until now", cut)
	}
	now = now.Add(frozenAfter + tick)
	r.hear(r.nodes[1], now, now)
	r.inspect(now)
	if cut != errFrozen {
		t.Errorf("a node that stayed silent afterwards had its attempt cut by %v", cut)
	}
}

// A frozen node accepts connections, but none becomes multiplexed, and so none is pinged.
func TestANodeThatNoPingWatchesIsProbedWithoutCredit(t *testing.T) {
	now := time.Now()
	r := routerOf(3)
	r.probeCredit = probeCredit{spent: mostProbeDebt, earned: now}
	for name, c := range map[string]struct {
		heard             time.Time
		multiplexed, want bool
	}{
		"it has never answered":  {time.Time{}, false, true},
		"it has long been quiet": {now.Add(-2 * unheardFor), false, true},
		"it has just answered":   {now.Add(-time.Second), false, false},
		"pings watch it":         {time.Time{}, true, false},
	} {
		a := &attempt{client: new(mux.Client), node: &node{heard: c.heard}, started: now.Add(-firstTimeout)}
		a.multiplexed.Store(c.multiplexed)
		if got := r.mayProbe(a, now); got != c.want {
			t.Errorf("if %s, it may be probed: %v", name, got)
		}
	}
}

func TestARelayedPublishIsGivenLongerThanOtherCalls(t *testing.T) {
	for l, want := range map[lane]bool{mostCalls: true, storeCalls: false} {
		var cut error
		r, now := routerOf(3), time.Now()
		a := &attempt{target: target{lane: l}, client: new(mux.Client), node: &node{served: now, heard: now}, timeout: firstTimeout}
		a.started, a.patience, a.cancel = now.Add(-2*firstTimeout), firstPatience(l), func(err error) { cut = err }
		a.multiplexed.Store(true)
		r.waiting.PushBack(a)
		r.inspect(now)
		if got := cut == errOverdue; got != want {
			t.Errorf("a late call of lane %d is restarted: %v", l, got)
		}
	}
}

package faults

import (
	"time"

	"github.com/tidemark/tidemark/lab/torture/proxy"
	"github.com/tidemark/tidemark/lab/torture/workload"
)

// sides draws two groups of nodes. Nodes in neither reach both. Clients mostly
// reach everyone, so that they can ask a leader that has been deposed.
func (f *fault) sides() (a, b []string) {
	nodes := names(f.shuffled())
	size := 1 + f.IntN(max(1, len(nodes)/2))
	a = nodes[:size:size]
	b = nodes[size:]
	if len(b) > 1 && f.IntN(4) == 0 {
		b = b[1:]
	}
	if f.IntN(5) == 0 {
		b = append(b, proxy.Clients)
	}
	return a, b
}

func (f *fault) cut(from, to []string, reset bool) (end func()) {
	f.say("cut %v -> %v (reset: %v)", from, to, reset)
	return f.network.Cut(proxy.Cut{From: from, To: to, Reset: reset})
}

func (f *fault) separate(a, b []string) (end func()) {
	reset := f.IntN(3) == 0
	there := f.cut(a, b, reset)
	back := f.cut(b, a, reset)
	return func() {
		there()
		back()
	}
}

func (f *fault) partition() {
	defer f.separate(f.sides())()
	f.leaveInPlace()
}

func (f *fault) oneWay() {
	a, b := f.sides()
	if f.IntN(2) == 0 {
		a, b = b, a
	}
	defer f.cut(a, b, f.IntN(3) == 0)()
	f.leaveInPlace()
}

// disturbance returns a fault that affects up to the given share of messages, and delays them by up
// to the given time. A delay of workload.LateBy is never shortened.
func disturbance(share float64, delay time.Duration, messageFaults ...proxy.MessageFault) func(*fault) {
	return func(f *fault) {
		n := proxy.Disturbance{Share: min(share, share*(0.2+f.Float64())), Delay: delay}
		if delay != workload.LateBy {
			n.Delay = time.Duration(f.Float64() * float64(delay)).Round(time.Millisecond)
		}
		f.say("%.0f%% of messages, delay %v", 100*n.Share, n.Delay)
		for _, n.MessageFault = range messageFaults {
			defer f.network.Disturb(n)()
		}
		f.leaveInPlace()
	}
}

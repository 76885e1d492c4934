package sim

import (
	"strings"

	"github.com/tidemark/tidemark/internal/ids"
)

// baits are the calls between shards that a trap may wait for, with the actions
// that bring them about.
var baits = []struct{ call, action string }{
	{"PinForLink", "fork"},
	{"AddForwarded", "fork"},
	{"ReleaseLink", "purge"},
	{"FindLinks", "purge"},
	{"StampSnapshot", "rename"},
	{"ClearSnapshot", "rename"},
	{"RefuseHolder", "fence"},
	{"JoinShard", "fence"},
	{"Remind of links", "fork"},
	{"Remind of names", "rename"},
	{"Finish", "fork"},
}

// A trap holds up a call or its answer, and forces a start at one end or both.
// Chance alone seldom has a message outlast both the loss and the settling.
type trap struct {
	call string
	left int
}

func (w *world) setTrap() {
	bait := oneOf(w, baits...)
	w.trap, w.mix.Weights[bait.action] = trap{bait.call, 1 + w.rand.IntN(2)}, 40
}

// trapped returns serve, unless the call springs the trap.
func trapped[R any](from *node, to ids.Shard, what func() string, serve func(*node) (R, error)) func(*node) (R, error) {
	w := from.w
	if w.trap.left == 0 || !strings.HasPrefix(what(), w.trap.call) || w.chance(0.4) {
		return serve
	}
	w.trap.left--
	sprung, holdsAnswer := false, w.chance(0.5)
	return func(n *node) (none R, _ error) {
		if sprung {
			return serve(n)
		}
		if sprung = true; holdsAnswer {
			defer w.spring(from.cluster, n.cluster)
			return serve(n)
		}
		w.spring(from.cluster, n.cluster)
		if n = w.route(to); n == nil {
			return none, errNoReply
		}
		return serve(n)
	}
}

// spring takes a nil sender for fsck.
func (w *world) spring(sender, receiver *cluster) {
	if w.trap.call == "" {
		return // the faults have ended
	}
	w.logf("a trap holds up %s", w.trap.call)
	w.reach(trapSprung)
	w.busy++
	w.sleep(w.upTo(oneOf(w, maxHop, 10*maxHop)))
	for _, c := range oneOf(w, []*cluster{sender}, []*cluster{receiver}, []*cluster{sender, receiver}) {
		if c != nil {
			w.force(c)
		}
	}
	if w.chance(0.75) {
		w.awaitSettling()
	}
	w.sleep(w.upTo(oneOf(w, 10*maxHop, maxSlow, w.mix.Span/2)))
	w.logf("the trap lets go of %s", w.trap.call)
	w.busy--
}

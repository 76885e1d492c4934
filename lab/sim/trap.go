package sim

import (
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/ids"
)

// A bait is a call between shards that a trap may wait for.
type bait struct {
	call  string
	table byte         // where the commits that matter to it write
	lure  func(*world) // brings it about

	// The chances that its answer is held up instead, and until all are recovered.
	answer, outlasts float64
}

var baits = []bait{
	{"PinForLink", 'H', (*world).fork, 0.5, 0.7},
	{"AddForwarded", 't', (*world).fork, 0.5, 0.7},
	{"ReleaseLink", 'k', (*world).abandonLinks, 0.1, 0.9},
	{"ReleaseLink", 'H', (*world).abandonLinks, 0.1, 0.9},
	{"FindLinks", 'E', (*world).forkAndLose, 0.8, 0.7},
	{"StampSnapshot", 's', (*world).nameAndDrop, 0.9, 0.9},
	{"ClearSnapshot", 'N', (*world).nameAndDrop, 0.9, 0.9},
	{"RefuseHolder", 'f', (*world).fenceOne, 0.5, 0.5},
	{"JoinShard", 'f', (*world).fenceOne, 0.8, 0.5},
	{"Remind of links", 'E', (*world).forkAndLose, 0.8, 0.7},
	{"Remind of names", 'E', (*world).forkAndLose, 0.8, 0.7},
	{"Finish", 'H', (*world).forkAndLose, 0.1, 0.1},
}

// A trap holds up a call or its answer, and forces a start at one end or both.
// Chance alone seldom has a message outlast both the loss and the recovery.
type trap struct {
	bait
	left int
}

// baitTrap sets a trap, and often keeps other trouble out of its way.
func (w *world) baitTrap() {
	w.trap = trap{oneOf(w, baits...), 1 + w.rand.IntN(2)}
	w.mix.Pace = w.mix.Span / 16
	w.mix.Shards = max(w.mix.Shards, 2)
	w.mix.Joins = w.mix.Joins || w.trap.call == "JoinShard"
	if w.chance(0.7) {
		w.mix.Faults = faults{Impatient: w.mix.Faults.Impatient}
		w.mix.Actions = 1 + w.rand.IntN(8)
	}
}

func (w *world) forkAround() {
	for range 6 {
		w.client(0, w.fork)
	}
	w.sleep(maxSlow / 2)
}

func (w *world) abandonLinks() {
	w.forkAround()
	for _, r := range w.oracle.refs {
		if r.layer.id.Shard != w.template.id.Shard {
			w.client(0, func() { w.try(w.end(r)) })
		}
	}
}

// forkAndLose takes the popular parent's shard far back, under links and a name.
func (w *world) forkAndLose() {
	w.forkAround()
	if s := w.anySnapshot(); s != nil {
		w.try(w.setName(w.newNaming(oneOf(w, snapshotNames...), s)))
	}
	w.force(w.shards[w.template.id.Shard], 0)
}

func (w *world) nameAndDrop() {
	w.forkAround()
	// A start that is forced on shard 0 would end both sides of the call.
	elsewhere := slices.DeleteFunc(slices.Clone(w.oracle.refs), func(r *ref) bool { return r.holder != nil || r.layer.id.Shard == 0 })
	s := lately(w, elsewhere)
	name := oneOf(w, snapshotNames...)
	if s != nil {
		w.try(w.setName(w.newNaming(name, s)))
		if w.trap.call == "ClearSnapshot" {
			w.try(w.setName(w.newNaming(name, nil)))
		}
		w.try(w.end(s))
	}
}

// trapped returns serve, unless the call springs the trap.
func trapped[R any](from *node, to ids.Shard, what func() string, serve func(*node) (R, error)) func(*node) (R, error) {
	w := from.w
	if founding := w.template == nil; founding || w.trap.left == 0 || !strings.HasPrefix(what(), w.trap.call) || w.chance(0.2) {
		return serve
	}
	w.trap.left--
	sprung := false
	holdsAnswer := w.chance(w.trap.answer)
	return func(n *node) (none R, _ error) {
		if sprung {
			return serve(n)
		}
		sprung = true
		if holdsAnswer {
			answer, err := serve(n)
			w.spring(n.cluster, from.cluster)
			return answer, err
		}
		w.spring(from.cluster, n.cluster)
		n = w.route(nil, to)
		if n == nil {
			return none, errNoReply
		}
		return serve(n)
	}
}

// spring most often has the author of the message forget why it was sent.
func (w *world) spring(author, reader *cluster) {
	bait := w.trap.bait
	if bait.call == "" {
		return // the faults have ended
	}
	w.logf("a trap holds up %s", bait.call)
	w.reach(trapSprung)
	w.busy++
	w.sleep(w.upTo(oneOf(w, maxHop, 10*maxHop)))
	for _, c := range oneOf(w, [][]*cluster{{author}, {author}, {author}, {reader}, {author, reader}}...) {
		w.force(c, oneOf(w, bait.table, bait.table, bait.table, anyTable(w)))
	}
	if w.chance(bait.outlasts) {
		w.awaitRecovery()
		w.sleep(maxSlow / 2) // until the others forward to it again
		w.forkAround()
	}
	w.sleep(w.upTo(oneOf(w, 10*maxHop, maxSlow, w.mix.Span/2)))
	w.logf("the trap lets go of %s", bait.call)
	w.busy--
}

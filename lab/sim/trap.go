package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

// A bait is a kind of call between shards that a trap can wait for.
type bait struct {
	call string
	lure func(*world) // makes the cluster send such a call

	// answer is the probability that the trap delays the answer and not the request. outlasts is
	// the probability that the delay lasts until every shard has recovered.
	answer, outlasts float64
}

var baits = []bait{
	{"PinForLink", (*world).keepFork, 0.7, 0.7},
	{"AddForwarded", (*world).keepFork, 0.7, 0.7},
	{"PinForLink", (*world).fork, 0.5, 0.7},
	{"AddForwarded", (*world).fork, 0.5, 0.7},
	{"ReleaseLink", (*world).abandonLinks, 0.1, 0.9},
	{"PrepareSnapshot", (*world).nameAndDrop, 0.7, 0.9},
	{"ClearSnapshot", (*world).nameAndDrop, 0.7, 0.9},
	{"RefuseHolder", (*world).fenceOne, 0.5, 0.5},
	{"JoinShard", (*world).fenceOne, 0.8, 0.5},
	{"ReportDoubt", (*world).loseGrants, 0.8, 0.5},
	{"VoidLinks", (*world).loseGrants, 0.3, 0.7},
}

// A trap delays a call between shards, or its answer, while something else happens. Random delays
// alone would seldom make a message outlast both a loss and the doubt that follows.
type trap struct {
	bait
	left int
	// meanwhile happens while the message waits.
	meanwhile func(author, reader *shardHistory)
}

// baitTrap sets a trap. It often turns most other faults off, so that they do not get in its way.
func (w *world) baitTrap() {
	w.trap = trap{oneOf(w, baits...), 1 + w.rand.IntN(2), w.loseEitherEnd}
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

// nameOnOtherShard names a snapshot that is not on shard 0. It returns nil if there is none.
func (w *world) nameOnOtherShard() (s *ref, name string) {
	s = pickRecent(w, slices.DeleteFunc(slices.Clone(w.oracle.refs), func(r *ref) bool {
		isLiveSnapshot := r.holder == nil && !r.endAsked
		return !isLiveSnapshot || r.layer.id.Shard == 0
	}))
	name = oneOf(w, snapshotNames...)
	if s != nil {
		w.try(w.setName(w.newNaming(name, s)))
	}
	return s, name
}

func (w *world) nameAndDrop() {
	w.forkAround()
	if s, name := w.nameOnOtherShard(); s != nil {
		if w.trap.call == "ClearSnapshot" {
			w.try(w.setName(w.newNaming(name, nil)))
		}
		w.try(w.end(s))
	}
}

// trapped returns serve unchanged, unless this is the call that the trap is waiting for.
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
			w.spring(n.shardHistory, from.shardHistory)
			return answer, err
		}
		w.spring(from.shardHistory, n.shardHistory)
		n = w.route(nil, to)
		if n == nil {
			return none, errNoReply
		}
		w.current.sources = []*shardHistory{n.shardHistory}
		return serve(n)
	}
}

// awaitRecovery waits until no shard is starting or in doubt. It gives up after a while, because a fault may be preventing that.
func (w *world) awaitRecovery() {
	for end := w.now + maxLate/2; w.stillInDoubt() != "" && w.now < end; {
		w.sleep(maxSlow / 5)
		w.recoverAll()
	}
}

func (w *world) spring(author, reader *shardHistory) {
	trap := w.trap
	if trap.call == "" {
		return // the faults have ended
	}
	w.logf("a trap holds up %s", trap.call)
	w.busy++
	trap.meanwhile(author, reader)
	w.logf("the trap lets go of %s", trap.call)
	w.busy--
}

// loseEitherEnd has shards lose what they have not shipped. Most often that is the sender, which may forget why it sent the message.
func (w *world) loseEitherEnd(author, reader *shardHistory) {
	outlasts := w.chance(w.trap.outlasts)
	w.reach(trapSprung)
	losers := oneOf(w, [][]*shardHistory{{author}, {author}, {author}, {reader}, {author, reader}}...)
	if w.chance(0.7) {
		for _, c := range losers {
			w.stopShipping(c)
			w.client(0, w.keepFork)
			w.client(0, w.keepFork)
		}
	}
	w.sleep(w.upTo(oneOf(w, maxHop, maxSlow, maxSlow)))
	for _, c := range losers {
		w.regroup(c, nil)
	}
	if outlasts {
		w.awaitRecovery()
		w.sleep(maxSlow / 2) // until the others forward to it again
		w.forkAround()
	}
	w.sleep(w.upTo(oneOf(w, 10*maxHop, maxSlow, w.mix.Span/2)))
}

// trapFirstLink has the popular parent lose all its references while a link's pin is on its way.
func (w *world) trapFirstLink() {
	w.trap = trap{bait{call: "PinForLink"}, 1, func(_, _ *shardHistory) {
		for end := w.now + 4*maxLate; w.template.doomed == 0 && w.now < end; w.sleep(time.Second) {
			for _, r := range w.oracle.refs {
				if !r.endAsked {
					end := w.end(r)
					w.client(0, func() { w.try(end) })
				}
			}
		}
	}}
	w.client(0, w.forkAround)
}

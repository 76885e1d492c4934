package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/store/beacon"
	"github.com/tidemark/tidemark/internal/store/probe"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A copy of a bucket that is up to date looks just like the original, and one bucket may have
// several addresses. So a node proves that it has the same buckets as a peer by using them: it
// creates a probe, the peer overwrites that with a random value, and the node reads the value back.
// The writes go in both directions, because a replica that is fed all the time would pass in one.

var (
	errUncompared   = errors.New("this node has yet to compare its buckets with those of the other nodes")
	errOtherBuckets = errors.New("a bucket of this node is not the one that other nodes have, so either it is a copy or theirs is")
	errUnheard      = errors.New("this node has been given other buckets, and some nodes have not yet said whether they have those too")
)

const (
	// compareTimeout bounds the wait for a peer, which has no vote if it does not answer.
	compareTimeout = 3 * time.Second
	// compareTries is how often a probe must fail before that counts, since a read may be stale.
	compareTries = 3
	// comparePeersAtOnce bounds the probes that one node has under way.
	comparePeersAtOnce = 32
	// recheckEvery is how often a node that has passed asks one peer again, in case an address has come to lead elsewhere.
	recheckEvery = 15 * time.Second
	// checkPause is how often a comparison looks whether the buckets have had their first check.
	checkPause = 10 * time.Millisecond
)

// A ProbeAnswer is what a peer has done with a probe.
type ProbeAnswer struct {
	// Value is what the peer has written into the probe in each bucket. It is empty if one of its
	// buckets lacks the probe.
	Value string
	// InUse says that the peer has passed its own comparison, and so may be writing to its buckets.
	InUse bool
	// Stale says that the peer knows its own bucket to be a copy, and so has no vote.
	Stale bool
}

// Peers are the other nodes of the cluster.
type Peers interface {
	// Self returns this node's URL.
	Self() string
	// Others returns their URLs, in a slice that the caller may change. All nodes form a ring, and the slice begins with this node's successor.
	Others() []string
	// Zones returns this node's zone, and the zones of the others by their URLs.
	Zones() (own string, others map[string]string)
	// IsSilent reports whether one of them has not been heard from lately. A store that stalls does not cause that.
	IsSilent(url string) bool
	// Burden says how unfit a node, which may be this one, is to be a chair.
	Burden(url string) beacon.Burden
	// AnswerProbe calls Layers.AnswerProbe on one of them.
	AnswerProbe(ctx context.Context, url, name string) (ProbeAnswer, error)
	// Witness calls Layers.Witness on one of them. It returns ErrBusy if that one is overloaded.
	Witness(ctx context.Context, url string, sought Sought) (found bool, err error)
	// Chair calls Layers.Chair on one of them. It too may return ErrBusy.
	Chair(ctx context.Context, url string, keys []string) (Vouched, error)
}

// A Comparison keeps a node from using buckets that the other nodes do not have.
type Comparison struct {
	// Moved says that the node has not passed with its present buckets before, but with others, or that
	// it has failed since. It then waits for every peer, because a silent one may be writing elsewhere.
	Moved bool
	// Remember stores whether the node has passed, for Moved at its next start. It may be nil.
	Remember func(passed bool) error

	layers   *Layers
	peers    Peers
	problems *health.Registry
	wake     task.Notifier
	leading  atomic.Int32 // how many shards the node leads
	doubted  atomic.Bool  // a witness has objected since the last step

	// Only step uses these fields.
	confirmed bool // a majority of all nodes has these buckets
	rechecked time.Time
	nextPeer  int // how many successors have had no say in this recheck
	// comparedEach is when compareEach last ran, and confirmedAlone has the buckets for which it has found a majority.
	comparedEach   time.Time
	confirmedAlone []*guard
	// objections are the votes by which this node has failed, by the peer's URL. They stand while
	// their peers are silent, or this node would begin to write whenever it is cut off.
	objections map[string]vote
}

// CompareWith makes l refuse to write or to use layers until the comparison's task has found that
// the peers have the same buckets. It also makes them l's witnesses.
func (l *Layers) CompareWith(peers Peers, problems *health.Registry) *Comparison {
	l.unshared.set(errUncompared)
	c := &Comparison{layers: l, peers: peers, problems: problems, wake: task.NewNotifier()}
	l.witnesses = newWitnesses(l, peers, func() { c.doubted.Store(true) })
	return c
}

// Task returns the comparison's work.
func (c *Comparison) Task() task.Task {
	return task.Task{Name: "compare the buckets with the other nodes'", Step: c.step, Notifier: c.wake}
}

// Lead says that the node leads a shard, until the returned function is called. Only a leader goes
// on with few votes or none, so that the node which happens to start first does not decide for all.
// Lead waits a moment for the verdict, which spares the shard a failed first write.
func (c *Comparison) Lead(ctx context.Context) (resign func()) {
	c.leading.Add(1)
	ctx, cancel := context.WithTimeout(ctx, retryEvery)
	defer cancel()
	c.awaitVerdict(ctx)
	return func() { c.leading.Add(-1) }
}

// Conclude waits for a verdict as a leader would get it. It is for a node that is about to claim a
// head, since no shard may have a leader until then.
func (c *Comparison) Conclude(ctx context.Context) {
	c.leading.Add(1)
	defer c.leading.Add(-1)
	c.awaitVerdict(ctx)
}

func (c *Comparison) awaitVerdict(ctx context.Context) {
	if c.pending() {
		c.wake.Notify()
	}
	for c.pending() && ctx.Err() == nil {
		clock.Sleep(ctx, checkPause)
	}
}

func (c *Comparison) pending() bool { return errors.Is(c.layers.unshared.err(), errUncompared) }

// otherBuckets returns an error if the comparison has found that this node has the wrong buckets.
func (l *Layers) otherBuckets() error {
	if err := l.unshared.err(); errors.Is(err, errOtherBuckets) || errors.Is(err, errUnheard) {
		return err
	}
	return nil
}

// inUse reports whether this node may be writing to its buckets, and takes them for the right ones.
func (l *Layers) inUse() bool { return l.unshared.err() == nil && l.stale.err() == nil }

func (c *Comparison) step(ctx context.Context) (time.Duration, error) {
	doubted := c.doubted.Swap(false)
	if c.confirmed && c.layers.inUse() && !doubted {
		differs := c.recheck(ctx)
		if !differs {
			return pollEvery, nil
		}
	}
	if recognised(c.layers.guards...) != nil {
		if c.layers.hasFailedCheck() {
			c.compareEach(ctx)
		}
		return checkPause, nil
	}
	leading := c.leading.Load() > 0
	votes, err := c.collectVotes(ctx, c.layers.guards)
	if err != nil {
		c.compareEach(ctx)
		return 0, err
	}
	verdict := votes.judge(c.layers.inUse(), leading, c.Moved)
	c.rechecked = time.Now()
	c.confirmed = verdict == nil && votes.agree > 0 && votes.majority()
	c.objections = nil
	if errors.Is(verdict, errOtherBuckets) {
		c.objections = votes.disagree
	}
	c.layers.unshared.set(verdict)
	c.supersedeSingleVerdicts()
	c.report()
	return pollEvery, c.remember(verdict)
}

// remember keeps Moved, and what the node has stored of it, in step with a verdict.
func (c *Comparison) remember(verdict error) error {
	passed := verdict == nil
	if passed != c.Moved || !passed && !errors.Is(verdict, errOtherBuckets) {
		return nil
	}
	c.Moved = !passed
	if c.Remember == nil {
		return nil
	}
	return c.Remember(passed)
}

// recheck compares the buckets with those of the next node in the ring that is at work, and reports whether they differ.
// So all nodes' buckets are compared once a period, and what that costs a node does not grow with the cluster.
func (c *Comparison) recheck(ctx context.Context) (differs bool) {
	urls := c.peers.Others()
	if time.Since(c.rechecked) < recheckEvery || len(urls) == 0 {
		return false
	}
	result, err := c.exchange(ctx, urls[c.nextPeer%len(urls)], c.layers.guards)
	c.nextPeer++
	if err != nil || result.inUse || c.nextPeer >= len(urls) {
		c.rechecked = time.Now()
		c.nextPeer = 0
	}
	return err == nil && result.cast && !result.same
}

func (c *Comparison) report() {
	const kind = "bucket_differs"
	err := c.layers.otherBuckets()
	if err == nil {
		c.problems.Clear(kind)
		return
	}
	c.problems.Set(kind, health.Problem{
		Kind:   kind,
		What:   err.Error(),
		Advice: "This node stores, seals and deletes nothing. Give all nodes the same buckets, and start them (docs/how-to/stores.md, \"A bucket is a copy\").",
	})
}

// votes are the outcome of one comparison with every peer.
type votes struct {
	peers                     int
	agree                     int
	disagree                  map[string]vote // by URL
	agreeInUse, disagreeInUse int
	silent                    []string
}

// majority reports whether most of all nodes, with this one, have this node's buckets.
func (v votes) majority() bool { return 2*(1+v.agree) > 1+v.peers }

// judge returns nil if the node may use its buckets.
func (v votes) judge(inUse, leading, moved bool) error {
	differs := fmt.Errorf("%w; it differs from %s", errOtherBuckets, strings.Join(slices.Sorted(maps.Keys(v.disagree)), ", "))
	switch {
	case inUse && v.disagreeInUse <= v.agreeInUse:
		// It may have stored layers, so newcomers with another bucket do not displace it.
		return nil
	case v.disagreeInUse > 0:
		// Otherwise nodes that are changed one at a time would outvote one that is still writing.
		return differs
	case v.agreeInUse > 0:
		return nil
	case len(v.disagree) > v.agree:
		return differs
	case moved && len(v.silent) > 0:
		return fmt.Errorf("%w; it waits for %s", errUnheard, strings.Join(v.silent, ", "))
	case leading, v.agree > 0 && v.majority():
		return nil
	}
	return errUncompared
}

// collectVotes compares all the buckets, or one, with every peer's. It fails if this node's own requests to the
// store do, because a peer that could have objected has then not been asked.
func (c *Comparison) collectVotes(ctx context.Context, guards []*guard) (votes, error) {
	urls := c.peers.Others()
	if len(urls) == 0 {
		return votes{}, nil
	}
	results := make([]vote, len(urls))
	errs := make([]error, len(urls))
	inParallelUpTo(len(urls), comparePeersAtOnce, func(i int) {
		for range compareTries {
			results[i], errs[i] = c.exchange(ctx, urls[i], guards)
			if !results[i].cast || results[i].same {
				return
			}
		}
	})
	v := votes{peers: len(urls), disagree: map[string]vote{}}
	// If a peer is at work with these buckets, keeping this node from them would protect nothing.
	vouched := slices.ContainsFunc(results, func(result vote) bool { return result.same && result.inUse })
	for i, result := range results {
		if result.silent {
			v.silent = append(v.silent, urls[i])
		}
		if result.silent && !vouched {
			result = c.objections[urls[i]]
		}
		switch {
		case errs[i] != nil:
			return votes{}, errs[i]
		case result.same:
			v.agree++
			if result.inUse {
				v.agreeInUse++
			}
		case result.cast:
			v.disagree[urls[i]] = result
			if result.inUse {
				v.disagreeInUse++
			}
		}
	}
	return v, nil
}

// A vote is what one probe has shown. A peer that is down, or cannot use its store, is silent.
type vote struct{ silent, cast, same, inUse bool }

func (c *Comparison) exchange(ctx context.Context, url string, guards []*guard) (vote, error) {
	ctx, cancel := context.WithTimeout(ctx, c.layers.TimeLimit(probeTimeout, 5))
	defer cancel()
	name := c.layers.newProbeName(guards)
	key := probe.Prefix + name
	for _, g := range guards {
		defer g.Bucket.Delete(ctx, []string{key}) // probe.RemoveOld deletes what this leaves
		err := g.writeScratch(ctx, func() error { return g.Bucket.Create(ctx, key, []byte(name)) })
		if err != nil {
			return vote{}, err
		}
	}
	ask, cancelAsk := context.WithTimeout(ctx, c.layers.TimeLimit(compareTimeout, 2))
	defer cancelAsk()
	answer, err := c.peers.AnswerProbe(ask, url, name)
	if err != nil || answer.Stale {
		return vote{silent: err != nil}, nil
	}
	for _, g := range guards {
		value, _, err := g.Bucket.Read(ctx, key)
		if err != nil {
			return vote{}, err
		}
		if string(value) != answer.Value {
			return vote{cast: true, inUse: answer.InUse}, nil
		}
	}
	return vote{cast: true, same: true, inUse: answer.InUse}, nil
}

// AnswerProbe overwrites a peer's probe in each of the buckets that it is for. It fails if this node
// cannot use them.
func (l *Layers) AnswerProbe(ctx context.Context, name string) (ProbeAnswer, error) {
	guards := l.guardsOfProbe(name)
	if guards == nil {
		return ProbeAnswer{}, errors.New("that is not the name of a probe")
	}
	// Nodes often start together, and one that is a moment behind must not lose its vote.
	for slices.ContainsFunc(guards, (*guard).awaitsFirstCheck) && ctx.Err() == nil {
		clock.Sleep(ctx, checkPause)
	}
	if l.stale.err() != nil {
		return ProbeAnswer{Stale: true}, nil
	}
	value := rand.Text()
	// The node may be writing heads to one bucket while another fails or hangs, and must object if the former differs.
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	errs := make([]error, len(guards))
	inParallelUpTo(len(guards), len(guards), func(i int) {
		errs[i] = guards[i].overwriteProbe(ctx, probe.Prefix+name, value)
		if errors.Is(errs[i], errNoProbe) {
			stop()
		}
	})
	if i := slices.Index(errs, errNoProbe); i >= 0 {
		return ProbeAnswer{InUse: guards[i].inUse()}, nil
	}
	if err := errors.Join(errs...); err != nil {
		return ProbeAnswer{}, err
	}
	if len(guards) == 1 {
		return ProbeAnswer{Value: value, InUse: guards[0].inUse()}, nil
	}
	return ProbeAnswer{Value: value, InUse: l.inUse()}, nil
}

var errNoProbe = errors.New("the bucket lacks the probe")

func (g *guard) overwriteProbe(ctx context.Context, key, value string) error {
	if err := g.recognisedAlone(); err != nil {
		return err
	}
	_, version, err := g.Bucket.Read(ctx, key)
	if errors.Is(err, s3.ErrMissing) {
		// A 404 proves nothing (I13), but this write fails if there is a probe after all. probe.RemoveOld deletes what it leaves.
		err = g.writeScratch(ctx, func() error { return g.Bucket.Create(ctx, key, []byte(value)) })
		if errors.Is(err, s3.ErrExists) {
			return errors.New("the store denies a probe that it has")
		}
		if s3.IsNoSuchKey(err) {
			return errors.New("the store answers even writes with a 404, so its denial of the probe means nothing")
		}
		return errNoProbe
	}
	if err != nil {
		return err
	}
	return g.writeScratch(ctx, func() error {
		_, err := g.Bucket.Replace(ctx, key, []byte(value), version)
		return err
	})
}

func (g *guard) awaitsFirstCheck() bool { return errors.Is(g.unchecked.err(), errUnchecked) }

// writeScratch makes a small write on which no data depends, and which the guard therefore allows
// in any state.
func (g *guard) writeScratch(ctx context.Context, write func() error) error {
	return ignoreVersioning(g.ballast.withRoom(ctx, write))
}

package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/internal/store/probe"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const (
	// pollEvery is how often a node reads a bucket's marker and asks about its
	// ballast. After a failure it asks again sooner.
	pollEvery  = 2 * time.Second
	retryEvery = 250 * time.Millisecond
	// probeEvery is how often it runs the checks that need writes and listings, which cost more.
	probeEvery = time.Minute

	pollTimeout    = 4 * time.Second
	probeTimeout   = 20 * time.Second
	ballastTimeout = 5 * time.Minute
	// probeRequests is about how many requests a first check makes, one after another.
	probeRequests = 24

	// faultGrace is how long a fault must last before it counts. It covers several polls, so that
	// one lost reply or one false 404 has no effect.
	faultGrace = 5 * time.Second

	// Stores refuse a signature whose time is off by 15 minutes.
	clockWarning = 2 * time.Minute
)

// Check checks the markers and probes the buckets, once. Until it has succeeded,
// or Monitor has done the same, Layers refuses all but download URLs and reads of
// Tidemark's own objects.
func (l *Layers) Check(ctx context.Context) error {
	for _, g := range l.guards {
		if err := g.check(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (g *guard) check(ctx context.Context) error {
	err := g.checkMarker(ctx)
	if err == nil && g.index == 0 {
		err = g.layers.CheckGeneration(ctx)
	}
	if err == nil {
		err = g.probe(ctx)
	}
	g.unchecked.set(err)
	return err
}

// probe tests the bucket's conditional writes, and records whether it is fit. If the test cannot
// run, the previous result stays.
func (g *guard) probe(ctx context.Context) error {
	p := probe.New(g.Bucket)
	p.Write = g.ballast.withRoom
	p.Races = g.racesDue()
	err := p.Run(ctx)
	if err == nil && p.Races > 0 {
		err = g.probeFlaws(ctx)
	}
	if err == nil && p.Races > 0 {
		g.raced.Store(new(time.Now()))
	}
	if err == nil || errors.Is(err, s3.ErrUnfit) {
		g.unfit.set(err)
	}
	return err
}

// racesDue returns how many races a node's next probe runs.
func (g *guard) racesDue() int {
	last := g.raced.Load()
	switch {
	case g.unfit.err() != nil:
		return probe.RacesToAcquit
	case last == nil, time.Since(*last) > probe.RaceEvery:
		return probe.RacesInRoutine
	}
	return 0
}

// Unusable returns an error once this node has for some seconds been unable to
// use a bucket, for a reason that another node may not have: the bucket does not
// answer, or not about layers, takes no writes, has not passed its check or is a copy, or the node's clock is so wrong that its
// requests would be refused. It does not use the network, and needs Monitor to run.
func (l *Layers) Unusable() error {
	for _, g := range l.guards {
		cause := cmp.Or(wrongClock(g, s3.ClockLimit), g.silent.after(faultGrace), g.refusesLayers.after(faultGrace), g.unchecked.after(faultGrace))
		if cause != nil {
			return g.refuse(cause)
		}
	}
	return cmp.Or(l.stale.err(), l.stale.missingErr(), l.otherBuckets())
}

// ClockOffset returns how far the system's clock is ahead of the first store's.
func (l *Layers) ClockOffset() time.Duration { return l.guards[0].ClockOffset() }

// Time returns a time that the first store's clock has reached. It does not use the network.
func (l *Layers) Time() time.Time { return time.Now().Add(-l.ClockOffset()) }

// TimeLag returns how much later than Time that clock may be.
func (l *Layers) TimeLag() time.Duration { return l.guards[0].ClockLag() }

// EarliestTime returns the time by this machine's clock or a store's, whichever is clearly earlier.
// So it is not in the future if one of them is wrong. It does not use the network.
func (l *Layers) EarliestTime() time.Time {
	const precision = 2 * time.Second // a store tells the time in whole seconds, and its answer takes a while
	var ahead time.Duration
	for _, g := range l.guards {
		ahead = max(ahead, g.ClockOffset()-precision)
	}
	return time.Now().Add(-ahead)
}

func wrongClock(bucket s3.Bucket, limit time.Duration) error {
	ahead := bucket.ClockOffset().Round(time.Second)
	switch {
	case ahead > limit:
		return fmt.Errorf("this node's clock is %v ahead of the store's", ahead)
	case ahead < -limit:
		return fmt.Errorf("this node's clock is %v behind the store's", -ahead)
	}
	return nil
}

// MonitorOptions are what Monitor needs from its node.
type MonitorOptions struct {
	Health      *health.Registry
	Log         *slog.Logger
	Dir         string // where findings outlast a restart; if it is empty, they do not
	BallastSize int64  // in bytes, of one row of each bucket's ballast
	// CheckedBefore says that an earlier run of the node found the markers at these same addresses.
	// If a bucket now seems empty, that is not a mistake in the configuration, and the store's
	// answers may be false (I13). So the node waits instead of exiting.
	CheckedBefore bool
	// DistrustsHosts makes the first check refuse a store on which a host could read other layers.
	DistrustsHosts bool
}

// Monitor checks the buckets, and then keeps polling them and maintains their ballast, until ctx
// ends. It returns early only with ErrForeign, if the first check shows that the node was started
// with the wrong bucket.
func (l *Layers) Monitor(ctx context.Context, o MonitorOptions) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		l.watchStaleRecords(ctx, o.Health)
		return nil
	})
	for _, g := range l.guards {
		m := &monitor{guard: g, MonitorOptions: o, reported: map[string]bool{}}
		m.recallVerdict()
		g.checkedBefore.Store(o.CheckedBefore)
		group.Go(func() error { return m.keepPolling(ctx) })
		group.Go(func() error {
			m.keepBallast(ctx)
			return nil
		})
	}
	return group.Wait()
}

// A monitor looks after one bucket.
type monitor struct {
	*guard
	MonitorOptions
	probed       time.Time // zero until the bucket has passed its first check
	verdictKept  bool      // see verdictPath
	rulesRead    time.Time
	harmfulRules error // what the lifecycle rules would do to the repository
	unrefreshed  fault // why the credentials could not be refreshed
	throttled    fault
	slow         fault
	reported     map[string]bool // the kinds of problem that Health has
}

func (m *monitor) keepPolling(ctx context.Context) error {
	for {
		err := m.poll(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if errors.Is(err, ErrForeign) && m.probed.IsZero() {
			return err
		}
		m.report()
		rest := pollEvery
		lasting := cmp.Or(m.unfit.err(), m.unmarked.after(faultGrace))
		if cmp.Or(m.silent.err(), m.unmarked.err(), m.unchecked.err()) != nil && lasting == nil {
			rest = retryEvery
		}
		if !clock.Sleep(ctx, rest) {
			return nil
		}
	}
}

func (m *monitor) poll(ctx context.Context) error {
	if err := m.pollMarker(ctx); err != nil {
		return err
	}
	m.pollLayers(ctx)
	if m.unchecked.err() == nil {
		m.pollRules(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, m.budget.Limit(probeTimeout, probeRequests))
	defer cancel()
	switch {
	case m.unchecked.err() != nil:
		if err := m.checkUploadsCannotCopy(ctx); err != nil {
			m.unchecked.set(err)
			return err
		}
		if err := m.check(ctx); err != nil {
			return err
		}
		m.probed = time.Now()
	case m.unfit.err() != nil:
		return m.probe(ctx)
	case time.Since(m.probed) > probeEvery && m.ballast.full.err() == nil:
		m.probed = time.Now()
		probe.RemoveOld(ctx, m.Bucket)
		return m.probe(ctx)
	}
	return nil
}

// checkUploadsCannotCopy makes that check of Examine's with a probe.
func (m *monitor) checkUploadsCannotCopy(ctx context.Context) error {
	bucket, isS3 := m.Bucket.(*s3.Client)
	if !isS3 || !m.DistrustsHosts {
		return nil
	}
	e := s3.NewExamination(bucket, probe.Prefix+rand.Text())
	defer bucket.Delete(ctx, []string{e.Key}) // probe.RemoveOld deletes what this leaves
	if err := m.writeScratch(ctx, func() error { return bucket.Create(ctx, e.Key, e.Data) }); err != nil {
		return err
	}
	return e.CannotCopy(ctx, probe.Prefix+rand.Text())
}

// pollLayers finds out whether the store fails all of this node's requests for layers, as when its role has
// lost their prefix, or all its writes. It asks only after such a request has failed, and then until it gets an answer.
func (m *monitor) pollLayers(ctx context.Context) {
	ask := func(doubted *atomic.Pointer[string], requests int, try func(context.Context, s3.Bucket, string) error) error {
		key := doubted.Load()
		if key == nil {
			return nil
		}
		ctx, cancel := m.timeFor(ctx, requests)
		defer cancel()
		err := try(ctx, m.Bucket, *key)
		if err == nil {
			doubted.CompareAndSwap(key, nil)
		}
		return err
	}
	reading := ask(&m.doubtedKey, besideRequests, askBeside)
	storing := ask(&m.doubtedPut, 1, putBeside)
	deleting := ask(&m.doubtedDelete, 1, deleteBeside)
	writing := ask(&m.doubtedWrite, 1, tryWrite)
	m.refusesLayers.set(cmp.Or(reading, storing, deleting, writing))
}

// pollRules reads the bucket's lifecycle rules now and then. A node's role need not allow that, so
// if they cannot be read, the last result stays.
func (m *monitor) pollRules(ctx context.Context) {
	bucket, hasRules := m.Bucket.(*s3.Client)
	if !hasRules || time.Since(m.rulesRead) < probeEvery {
		return
	}
	m.rulesRead = time.Now()
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	if err := bucket.CheckRules(ctx); !errors.Is(err, s3.ErrUnknownRules) {
		m.harmfulRules = err
	}
}

func (m *monitor) pollMarker(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	err := m.checkMarker(ctx)
	missing := errors.Is(err, s3.ErrMissing)
	foreign := errors.Is(err, ErrForeign)
	if foreign || err != nil && m.unchecked.err() != nil {
		m.unchecked.set(err)
	}
	if err != nil && !missing && !foreign {
		m.silent.set(err)
		return err
	}
	m.silent.set(nil)
	if !missing {
		m.unmarked.set(nil)
		return err
	}
	m.unmarked.set(err)
	if m.probed.IsZero() && m.unmarked.after(faultGrace) != nil {
		return cmp.Or(m.recognise(ctx), err)
	}
	return err
}

// recognise checks all that can be checked of a bucket that has no marker.
func (m *monitor) recognise(ctx context.Context) error {
	if m.recognised.Load() {
		return nil
	}
	err := m.checkTraces(ctx)
	if errors.Is(err, ErrForeign) && m.CheckedBefore {
		return s3.ErrMissing
	}
	if err == nil && m.index == 0 {
		err = m.layers.CheckGeneration(ctx)
	}
	if err == nil {
		err = m.probe(ctx)
	}
	m.recognised.Store(err == nil)
	return err
}

func (m *monitor) keepBallast(ctx context.Context) {
	var refilled, tried time.Time
	for m.mayRely() != nil {
		if !clock.Sleep(ctx, retryEvery) {
			return
		}
	}
	for interval := time.Duration(0); clock.Sleep(ctx, interval); interval = pollEvery {
		if m.mayRely() != nil {
			continue
		}
		step, cancel := context.WithTimeout(ctx, ballastTimeout)
		if time.Since(tried) > probeEvery {
			didTry := m.suspectQuota(step)
			if didTry {
				tried = time.Now()
			}
		}
		didRefill := m.tendBallast(step, time.Since(refilled) > probeEvery)
		if didRefill {
			refilled = time.Now()
		}
		cancel()
	}
}

// suspectQuota checks whether an overdue upload was refused for lack of room, by writing an object
// of that size itself. It reports whether there was an overdue upload.
func (m *monitor) suspectQuota(ctx context.Context) bool {
	size := m.ballast.takeOverdue()
	if size == 0 {
		return false
	}
	m.doubtedPut.Store(m.lastUpload.Load()) // The node's role may have lost the right to it.
	// Try no more than refill requires. Otherwise the bucket would alternate between full and not
	// full.
	_ = m.notice(m.ballast.tryRoom(ctx, min(size, headroom(m.BallastSize))))
	return true
}

// tendBallast refills the ballast if it is not whole, or if it is time to count
// its pieces. It reports whether it has done so.
func (m *monitor) tendBallast(ctx context.Context, count bool) bool {
	ask, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	whole, err := m.ballast.isWhole(ask)
	if err != nil {
		return false
	}
	if whole && !count && m.ballast.full.err() == nil {
		return false
	}
	err = m.notice(m.ballast.refill(ctx, m.BallastSize))
	if err != nil {
		m.Log.Debug("the ballast is not whole", "store", m.index+1, "error", err)
	}
	return err == nil
}

// report brings the node's list of problems up to date.
func (m *monitor) report() {
	unfit := m.unfit.err()
	var versioned, foreign, unprobed error
	if errors.Is(unfit, s3.ErrVersioned) {
		versioned = unfit
		unfit = nil
	}
	m.keepVerdict(unfit != nil || m.verdictKept && versioned != nil)
	silent := cmp.Or(m.silent.after(faultGrace), m.refusesLayers.after(faultGrace))
	if err := m.unchecked.err(); errors.Is(err, ErrForeign) {
		foreign = err
	} else if cmp.Or(m.silent.err(), m.unmarked.err(), m.unfit.err()) == nil {
		unprobed = m.unchecked.after(faultGrace)
	}
	m.problem("store_unreachable", silent,
		"Check the store, this node's way to it, and [[store]] in the node's config; tidemark doctor tries them.")
	m.reportStrain(silent == nil)
	m.unrefreshed.set(m.Session().RefreshError)
	m.problem("store_credentials", m.unrefreshed.after(faultGrace),
		"This node signs with its last credentials until they expire, and then hands its shards over. Check its role, and its way to the metadata service or to STS.")
	m.problem("store_clock_skew", wrongClock(m, clockWarning),
		"Set the clock that is wrong. At 15 minutes, the store refuses this node's requests, and its shards go to other nodes.")
	m.problem("bucket_unchecked", unprobed,
		"This node writes and deletes nothing until it can probe the bucket. Run tidemark doctor with its config.")
	m.problem("bucket_foreign", foreign,
		"This node has stopped writing and deleting. Find out why its store's URL now leads to another bucket, or who replaced the marker.")
	m.problem("bucket_marker_missing", m.unmarked.after(faultGrace),
		"Look for a lifecycle rule that expires objects, and remove it before it takes layers. Then run tidemark doctor --restore-marker, and tidemark fsck.")
	m.problem("bucket_lifecycle_rule", m.harmfulRules,
		"Remove the rule from the bucket at once, because the store will take away layers that snapshots need. Then run tidemark fsck.")
	m.problem("bucket_versioned", versioned,
		"Nothing is deleted meanwhile, and uploads will stop. Suspend versioning, and add a lifecycle rule that expires noncurrent versions (docs/how-to/stores.md).")
	m.problem("bucket_ignores_conditions", unfit,
		"Nothing is deleted meanwhile, and uploads will stop. Undo the change to the store, or to a proxy before it (docs/how-to/stores.md).")
	m.problem("bucket_full", m.ballast.full.err(),
		"Uploads and backups are refused until the ballast is back, with room beside it. Delete snapshots with tidemark rm --now, also those that tidemark ls --deleted shows, or raise the quota; if deletion stands still too, raise it.")
}

// problem reports one kind of problem if it has a cause, and withdraws it if not.
func (m *monitor) problem(kind string, cause error, advice string) {
	key := m.name() + " " + kind
	if cause == nil {
		if m.reported[kind] {
			m.Log.Info("a problem with a bucket is over", "store", m.index+1, "kind", kind)
		}
		delete(m.reported, kind)
		m.Health.Clear(key)
		return
	}
	if !m.reported[kind] {
		m.Log.Warn("a bucket has a problem", "store", m.index+1, "kind", kind, "error", cause)
	}
	m.reported[kind] = true
	m.Health.Set(key, health.Problem{Kind: kind, What: fmt.Sprintf("%s: %v", m.name(), cause), Advice: advice})
}

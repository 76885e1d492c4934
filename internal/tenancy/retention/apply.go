package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// callsPerShard is how many batches a pass has in progress on one shard.
const callsPerShard = 4

// longChecksAtOnce is how many shards may be reading large layers for one pass. A busy namespace needs more than one node's bandwidth.
const longChecksAtOnce = 8

// mostRelated is how many snapshots a request names beside those of its batch. That many IDs fill less than half of the 1 MiB that a node accepts.
const mostRelated = 16_000

// mostPairs bounds a round's due snapshots times the successors of each. A pair takes about 50 bytes.
const mostPairs = 1 << 20

var errIncomplete = errors.New("the rule keeps too many related snapshots to judge them all in one pass; give them labels that tell them apart, and set per_label")

// errRuleChanged ends a pass. It is no failure, since the next pass has the new rule.
var errRuleChanged = errors.New("the rule has changed")

// Apply makes one full pass over a namespace, and deletes what its rule no longer keeps, given a time
// now that has certainly been reached. It does what it can while some shards are down, and then
// returns an error.
func Apply(ctx context.Context, cluster Cluster, sizes Sizes, namespace string, now int64) error {
	p := &pass{listing: listing{cluster: cluster, sizes: sizes, namespace: namespace}, watch: &watch{}}
	return p.apply(ctx, now)
}

// A pass is the visitor that deletes.
type pass struct {
	listing
	watch           *watch
	restPerSnapshot int64 // after a full pass, in milliseconds
	version         uint64
	// wasEverNamed saves asking shard 0 about most snapshots. It is nil unless they are all on the worker's own shard.
	wasEverNamed func(*api.Snapshot) bool

	due         []*candidate
	examined    int64
	missedPages bool
	// unfinished has the groups in which a due snapshot may have stayed only because a call failed.
	unfinished  groupSet
	failedCalls atomic.Int64

	readsLong    atomic.Bool                  // a check has outlasted a call
	longReadings [longChecksAtOnce]sync.Mutex // each shard has one of these

	mu      sync.Mutex // for the calls that run side by side
	failure error      // the first error that the pass has continued after
}

func (p *pass) apply(ctx context.Context, now int64) error {
	state, err := p.learnRule(ctx, now)
	if err != nil || state.Rule == nil {
		return err
	}
	if p.rule.KeepLast > 0 && p.watch.serves(p.version, now) {
		p.findChanges(ctx, state.Shards, now)
	}
	switch {
	case !p.watch.serves(p.version, now):
		err = p.lookAtAll(ctx, state.Shards, now)
	case p.rule.KeepLast > 0:
		err = p.lookAtGroups(ctx, p.watch.dueRevisits(p.now), state.Shards)
	default:
		err = p.lookAtOldest(ctx, state.Shards)
	}
	return p.outcome(err)
}

// outcome returns the error of a pass, given the one that has ended it.
func (p *pass) outcome(err error) error {
	if err != nil && !errors.Is(err, errRuleChanged) {
		return err
	}
	if p.incomplete {
		p.goOnAfter(errIncomplete)
	}
	return p.failure
}

// learnRule gives the pass its rule, and a time that has certainly been reached.
func (p *pass) learnRule(ctx context.Context, now int64) (*api.ReadRetentionResponse, error) {
	state, err := p.readRule(ctx)
	if err != nil {
		return nil, err
	}
	p.version = state.Version
	p.rule = state.Rule
	p.labels = state.Rule.GetLabels()
	p.now = min(now, state.NowUnixMs)
	return state, nil
}

func (p *pass) readRule(ctx context.Context) (*api.ReadRetentionResponse, error) {
	state, err := call(ctx, p.cluster.ReadRetention, &api.ReadRetentionRequest{Namespace: p.namespace, HasTrash: true})
	if err != nil {
		return nil, fmt.Errorf("asking shard 0 for the rule: %v", err)
	}
	if state.Paused != "" { // shard 0 may have lost a change to the rule
		return nil, fmt.Errorf("on shard 0, %s", state.Paused)
	}
	return state, nil
}

func (p *pass) begin() {
	p.due = nil
	p.examined = 0
}

func (p *pass) again() { p.begin() }

func (p *pass) keepsAbandoned([]*candidate) {}

func (p *pass) shardFailed(err error) error {
	p.missedPages = true
	p.goOnAfter(err)
	return nil
}

// isPartial reports whether the next pass must look at the same snapshots again.
func (p *pass) isPartial() bool { return p.missedPages || p.incomplete }

func (p *pass) goOnAfter(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.failure = cmp.Or(p.failure, err)
}

func (p *pass) visit(ctx context.Context, listed *api.Snapshot, due []*candidate) error {
	if listed != nil {
		p.examined++
		p.planRevisits(listed)
	}
	p.due = append(p.due, due...)
	if len(p.due) < min(p.sizes.round(), mostPairs/max(int(p.rule.KeepLast), 1)) {
		return nil
	}
	return p.flush(ctx)
}

// flush deletes the snapshots that are due. The listing may be minutes old by now, so it
// first asks again about the rule, and about the newer snapshots that made them due.
func (p *pass) flush(ctx context.Context) error {
	due := p.due
	p.due = nil
	if len(due) == 0 {
		return nil
	}
	state, err := p.readRule(ctx)
	if err != nil {
		return err
	}
	if state.Version != p.version {
		return errRuleChanged
	}
	if state.Rule.GetKeepLast() > 0 {
		due, err = p.withoutNamed(ctx, due)
		if err != nil {
			return err
		}
	}
	due = p.withoutUnfinishedBranches(due)
	failedBefore := p.failedCalls.Load()
	kept := p.checkNewer(ctx, due)
	successors := map[string][]string{} // of each snapshot that may go
	for _, s := range due {
		newer := idsOf(s.successors())
		if !slices.ContainsFunc(newer, func(id string) bool { return !kept[id] }) {
			successors[s.Id] = newer
		}
	}
	deleted := p.inBatches(successors, func(shard uint32, batch []string) ([]string, error) {
		req := &api.DeleteDueRequest{Shard: shard, Successions: successions(batch, successors), Namespace: p.namespace, RuleVersion: p.version, ToTrash: state.ToTrash}
		reply, err := deleteDue(ctx, p.cluster, req)
		if leftSomeUnread(req, err) { // The next batch has other checkpoints.
			p.goOnAfter(fmt.Errorf("shard %d: %v", shard, err))
			return nil, nil
		}
		if reply.GetDeleted() < int64(len(batch)) { // It does not say which are left.
			return nil, err
		}
		return batch, err
	})
	for _, s := range due {
		if !deleted[s.Id] {
			p.watch.revisit(p.rule, s.Snapshot, 0)
			if s.displaced && p.failedCalls.Load() > failedBefore {
				p.unfinished.add(p.rule, s.Snapshot)
			}
		}
	}
	return ctx.Err()
}

// deleteDue repeats a deletion while the shard is still reading large checkpoints. The
// longer a reading has lasted, the longer the shard remembers it for the next pass.
func deleteDue(ctx context.Context, cluster Cluster, req *api.DeleteDueRequest) (*api.DeleteDueResponse, error) {
	const mostTries = 5
	for try := 1; ; try++ {
		reply, err := call(ctx, cluster.DeleteDue, req)
		isStillReading := leftSomeUnread(req, err) && api.ReasonOf(err) == api.Overloaded
		if !isStillReading || try == mostTries || !clock.Sleep(ctx, retryEvery) {
			return reply, err
		}
	}
}

// leftSomeUnread reports whether a shard may have done all of a deletion, except for checkpoints whose next ones it could not read.
func leftSomeUnread(req *api.DeleteDueRequest, err error) bool {
	if err == nil || slices.ContainsFunc(req.Successions, func(s *api.Succession) bool { return len(s.Successors) > 0 }) {
		return false
	}
	return api.CauseOf(err) == api.UnreadableLayers || api.ReasonOf(err) == api.Overloaded
}

// withoutUnfinishedBranches leaves the abandoned snapshots of unfinished groups to the next pass.
// If one went before a snapshot that it displaces, nothing might make that snapshot due again.
func (p *pass) withoutUnfinishedBranches(due []*candidate) (rest []*candidate) {
	for _, s := range due {
		if !s.displaced && p.unfinished.has(p.rule, s.Snapshot) {
			p.watch.revisit(p.rule, s.Snapshot, 0)
		} else {
			rest = append(rest, s)
		}
	}
	return rest
}

// withoutNamed leaves out the snapshots that have names. They are due at every pass, and
// their successors would be read each time. The shard that deletes has the last word about names.
func (p *pass) withoutNamed(ctx context.Context, due []*candidate) (nameless []*candidate, _ error) {
	var unknown []*candidate
	for _, s := range due {
		if p.wasEverNamed == nil || p.wasEverNamed(s.Snapshot) {
			unknown = append(unknown, s)
		} else {
			nameless = append(nameless, s)
		}
	}
	err := p.lookUpNames(ctx, unknown, func(s *candidate, named bool) {
		if !named {
			nameless = append(nameless, s)
		}
	})
	return nameless, err
}

// lookUpNames says of each of some snapshots whether it has a name.
func (l *listing) lookUpNames(ctx context.Context, snapshots []*candidate, found func(s *candidate, named bool)) error {
	for some := range slices.Chunk(snapshots, l.sizes.Batch*max(l.sizes.Pages, 1)) {
		batches := slices.Collect(slices.Chunk(some, l.sizes.Batch))
		replies := make([]*api.ClearSnapshotsResponse, len(batches))
		errs := make([]error, len(batches))
		var calls []func()
		for i, batch := range batches {
			ask := &api.ClearSnapshotsRequest{}
			for _, s := range batch {
				ask.Intents = append(ask.Intents, &api.Intent{Snapshot: s.Id})
			}
			calls = append(calls, func() { replies[i], errs[i] = call(ctx, l.cluster.ClearSnapshots, ask) })
		}
		l.sideBySide.Run(calls)
		if err := cmp.Or(errs...); err != nil {
			return fmt.Errorf("asking shard 0 for the snapshots' names: %v", err)
		}
		for i, batch := range batches {
			for j, named := range replies[i].Named {
				found(batch[j], named)
			}
		}
	}
	return nil
}

// displacedBy returns, for each successor of some snapshots, those of them that are to go in its favour.
func displacedBy(due []*candidate) map[string][]string {
	displaces := map[string][]string{}
	for _, s := range due {
		for _, newer := range s.successors() {
			displaces[newer.Id] = append(displaces[newer.Id], s.Id)
		}
	}
	return displaces
}

// successions groups the snapshots that have the same successors.
func successions(snapshots []string, successors map[string][]string) (all []*api.Succession) {
	for _, id := range snapshots {
		i := slices.IndexFunc(all, func(s *api.Succession) bool { return slices.Equal(s.Successors, successors[id]) })
		if i < 0 {
			i = len(all)
			all = append(all, &api.Succession{Successors: successors[id]})
		}
		all[i].Snapshots = append(all[i].Snapshots, id)
	}
	return all
}

// checkNewer returns those of the newer snapshots that can still be restored.
func (p *pass) checkNewer(ctx context.Context, due []*candidate) (kept map[string]bool) {
	displaces := displacedBy(due)
	return p.inBatches(displaces, func(shard uint32, batch []string) ([]string, error) {
		req := &api.CheckKeptRequest{Shard: shard, Snapshots: batch}
		for _, same := range successions(batch, displaces) { // that groups them the other way round
			req.Successions = append(req.Successions, &api.Succession{Snapshots: same.Successors, Successors: same.Snapshots})
		}
		reply, err := p.checkKept(ctx, req)
		if reply.GetProblem() != "" {
			p.goOnAfter(fmt.Errorf("one of the newest snapshots may not be restorable: %s", reply.Problem))
		}
		return reply.GetKept(), err
	})
}

// checkKept repeats a check while the shard is still reading. If it left the rest to the next pass, there
// might be newer snapshots to read by then, and so on for ever. But it does not hold up other rules without end.
func (p *pass) checkKept(ctx context.Context, req *api.CheckKeptRequest) (*api.CheckKeptResponse, error) {
	const mostTries = 50
	if !p.readsLong.Load() {
		reply, err := call(ctx, p.cluster.CheckKept, req)
		if !reply.GetUnfinished() {
			return reply, err
		}
		p.readsLong.Store(true)
	}
	// Large layers take a node's bandwidth, and it remembers only so many unfinished readings. So a shard's checks take turns.
	turn := &p.longReadings[req.Shard%longChecksAtOnce]
	turn.Lock()
	defer turn.Unlock()
	for try := 1; ; try++ {
		reply, err := call(ctx, p.cluster.CheckKept, req)
		if !reply.GetUnfinished() || try == mostTries {
			return reply, err
		}
	}
}

// inBatches hands snapshots to their shards. They are the keys of related, whose values are the other
// snapshots that a request must name with each. It returns the snapshots that send has returned.
// After a failure, it leaves out the batches that were waiting behind that one.
func (p *pass) inBatches(related map[string][]string, send func(shard uint32, batch []string) ([]string, error)) map[string]bool {
	size := p.sizes.Batch
	for _, others := range related {
		size = min(size, mostRelated/max(len(others), 1))
	}
	returned := map[string]bool{}
	sendInTurn := func(shard uint32, batches [][]string) {
		for _, batch := range batches {
			some, err := send(shard, batch)
			if err != nil {
				p.failedCalls.Add(1)
				p.goOnAfter(fmt.Errorf("shard %d: %v", shard, err))
				return
			}
			p.mu.Lock()
			for _, id := range some {
				returned[id] = true
			}
			p.mu.Unlock()
		}
	}
	var calls []func()
	snapshotsOn := byShard(slices.Collect(maps.Keys(related)))
	for _, shard := range slices.Sorted(maps.Keys(snapshotsOn)) {
		// The successors of one snapshot share most of their layers, and a shard reads those once for each batch.
		slices.SortStableFunc(snapshotsOn[shard], func(a, b string) int { return slices.Compare(related[a], related[b]) })
		batches := slices.Collect(slices.Chunk(snapshotsOn[shard], max(size, 1)))
		for queue := range slices.Chunk(batches, (len(batches)+callsPerShard-1)/callsPerShard) {
			calls = append(calls, func() { sendInTurn(shard, queue) })
		}
	}
	p.sideBySide.Run(calls)
	return returned
}

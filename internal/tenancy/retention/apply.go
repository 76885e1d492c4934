package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// batchesAtOnce is how many batches of due snapshots share one check of the rule and of the newer ones.
const batchesAtOnce = 4

// mostRelated is how many snapshots a request names beside those of its batch. That many IDs fill less than half of the 1 MiB that a node accepts.
const mostRelated = 16_000

// errRuleChanged ends a pass. It is no failure, since the next pass has the new rule.
var errRuleChanged = errors.New("the rule has changed")

// Apply makes one pass over a namespace, and deletes what its rule no longer keeps, given a time
// now that has certainly been reached. It does what it can while some shards are down, and then
// returns an error.
func Apply(ctx context.Context, cluster Cluster, sizes Sizes, namespace string, now int64) error {
	p := &pass{cluster: cluster, sizes: sizes, namespace: namespace}
	state, err := p.readRule(ctx)
	if err != nil || state.Rule == nil {
		return err
	}
	p.version = state.Version
	l := listing{
		cluster: cluster, sizes: sizes, namespace: namespace, labels: state.Rule.Labels, shards: state.Shards,
		rule: state.Rule, now: min(now, state.NowUnixMs),
	}
	if err := l.run(ctx, p); err != nil && !errors.Is(err, errRuleChanged) {
		return err
	}
	return p.failure
}

// A pass is the visitor that deletes.
type pass struct {
	cluster   Cluster
	sizes     Sizes
	namespace string
	version   uint64

	due     []*candidate
	failure error // the first error that the pass has continued after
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

func (p *pass) begin() { p.due = nil }

func (p *pass) keepsAbandoned([]*candidate) {}

func (p *pass) shardFailed(err error) error {
	p.goOnAfter(err)
	return nil
}

func (p *pass) goOnAfter(err error) { p.failure = cmp.Or(p.failure, err) }

func (p *pass) visit(ctx context.Context, _ *api.Snapshot, due []*candidate) error {
	p.due = append(p.due, due...)
	if len(p.due) < batchesAtOnce*p.sizes.Batch {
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
	kept := p.checkNewer(ctx, due)
	successors := map[string][]string{} // of each snapshot that may go
	for _, s := range due {
		newer := idsOf(s.successors())
		if !slices.ContainsFunc(newer, func(id string) bool { return !kept[id] }) {
			successors[s.Id] = newer
		}
	}
	p.inBatches(successors, func(shard uint32, batch []string) error {
		req := &api.DeleteDueRequest{Shard: shard, Successions: successions(batch, successors), Namespace: p.namespace, RuleVersion: p.version, ToTrash: state.ToTrash}
		_, err := call(ctx, p.cluster.DeleteDue, req)
		return err
	})
	return ctx.Err()
}

// withoutNamed leaves out the snapshots that have names. They are due at every pass, and
// their successors would be read each time. The shard that deletes has the last word about names.
func (p *pass) withoutNamed(ctx context.Context, due []*candidate) (nameless []*candidate, _ error) {
	err := lookUpNames(ctx, p.cluster, p.sizes, due, func(s *candidate, named bool) {
		if !named {
			nameless = append(nameless, s)
		}
	})
	return nameless, err
}

// lookUpNames says of each of some snapshots whether it has a name.
func lookUpNames(ctx context.Context, cluster Cluster, sizes Sizes, snapshots []*candidate, found func(s *candidate, named bool)) error {
	for batch := range slices.Chunk(snapshots, sizes.Batch) {
		ask := &api.ClearSnapshotsRequest{}
		for _, s := range batch {
			ask.Intents = append(ask.Intents, &api.Intent{Snapshot: s.Id})
		}
		names, err := call(ctx, cluster.ClearSnapshots, ask)
		if err != nil {
			return fmt.Errorf("asking shard 0 for the snapshots' names: %v", err)
		}
		for i, named := range names.Named {
			found(batch[i], named)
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
	kept = map[string]bool{}
	p.inBatches(displaces, func(shard uint32, batch []string) error {
		req := &api.CheckKeptRequest{Shard: shard, Snapshots: batch}
		for _, same := range successions(batch, displaces) { // that groups them the other way round
			req.Successions = append(req.Successions, &api.Succession{Snapshots: same.Successors, Successors: same.Snapshots})
		}
		reply, err := p.checkKept(ctx, req)
		for _, id := range reply.GetKept() {
			kept[id] = true
		}
		if reply.GetProblem() != "" {
			p.goOnAfter(fmt.Errorf("one of the newest snapshots may not be restorable: %s", reply.Problem))
		}
		return err
	})
	return kept
}

// checkKept repeats a check while the shard is still reading. If it left the rest to the next pass, there
// might be newer snapshots to read by then, and so on for ever. But it does not hold up other rules without end.
func (p *pass) checkKept(ctx context.Context, req *api.CheckKeptRequest) (*api.CheckKeptResponse, error) {
	const mostTries = 50
	for try := 1; ; try++ {
		reply, err := call(ctx, p.cluster.CheckKept, req)
		if !reply.GetUnfinished() || try == mostTries {
			return reply, err
		}
	}
}

// inBatches hands snapshots to their shards. They are the keys of related, whose values are the other
// snapshots that a request must name with each. After a failure it goes on with the next shard.
func (p *pass) inBatches(related map[string][]string, send func(shard uint32, batch []string) error) {
	byShard := map[ids.Shard][]string{}
	size := p.sizes.Batch
	for _, id := range slices.Sorted(maps.Keys(related)) {
		size = min(size, mostRelated/max(len(related[id]), 1))
		shard, _ := ids.ShardOf(id) // it came from a listing, so it is valid
		byShard[shard] = append(byShard[shard], id)
	}
	for _, shard := range slices.Sorted(maps.Keys(byShard)) {
		for batch := range slices.Chunk(byShard[shard], max(size, 1)) {
			if err := send(uint32(shard), batch); err != nil {
				p.goOnAfter(fmt.Errorf("shard %d: %v", shard, err))
				break
			}
		}
	}
}

package retention

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// shown and shownBytes bound each of a plan's lists. JSON can take six times as many bytes.
const shown, shownBytes = 1000, 1 << 20

// Plan says what retention would delete, and changes nothing. It answers as if no shard were paused
// or behind the time, since an operator asks in order to decide whether to let it run. It fails if
// a shard is down, because its answer would then be incomplete.
func Plan(ctx context.Context, cluster Cluster, sizes Sizes, req *api.PlanRetentionRequest, scope Scope) (*api.PlanRetentionResponse, error) {
	state, err := call(ctx, cluster.ReadRetention, &api.ReadRetentionRequest{Namespace: req.Namespace})
	if err != nil {
		return nil, err
	}
	l := listing{cluster: cluster, sizes: sizes, namespace: state.Namespace, rule: cmp.Or(req.Rule, state.Rule), now: scope.Now, sideBySide: scope.SideBySide}
	p := &plan{listing: l, scope: scope}
	err = p.run(ctx, wholeShards(scope.shards()), p)
	if errors.Is(err, errOutOfTime) {
		p.incomplete = true
		err = p.flush(ctx)
		p.reply = cmp.Or(p.first, p.reply)
	}
	if err != nil {
		return nil, err
	}
	p.keepNewest()
	p.reply.Incomplete = p.incomplete
	return p.reply, nil
}

var errOutOfTime = errors.New("the dry run is out of time")

// A plan is the visitor that only counts.
type plan struct {
	listing
	scope Scope

	due   []*candidate // whose names have yet to be looked up
	reply *api.PlanRetentionResponse
	first *api.PlanRetentionResponse // from a whole listing that has missed some, or nil
	// addedBytes is by how much the reply has grown since it was last cut down.
	addedBytes int
}

func (p *plan) begin() {
	p.due = nil
	p.reply = &api.PlanRetentionResponse{}
}

func (p *plan) again() {
	p.first = cmp.Or(p.first, p.reply)
	p.begin()
}

func (p *plan) shardFailed(err error) error { return err }

func (p *plan) visit(ctx context.Context, listed *api.Snapshot, due []*candidate) error {
	if listed != nil {
		p.reply.Examined++
	}
	p.due = append(p.due, due...)
	expired := listed.GetExpiresUnixMs() != 0 && listed.ExpiresUnixMs < p.scope.Now
	if expired && !isSpared(listed) {
		p.due = append(p.due, &candidate{Snapshot: listed})
	}
	switch {
	case time.Now().After(p.scope.Until):
		return errOutOfTime
	case len(p.due) >= p.sizes.Batch:
		return p.flush(ctx)
	}
	return nil
}

func (p *plan) flush(ctx context.Context) error {
	due := p.due
	p.due = nil
	if err := p.lookUpNames(ctx, due, p.count); err != nil {
		return err
	}
	if len(p.reply.Snapshots) > 2*shown || p.addedBytes > shownBytes {
		p.keepNewest()
	}
	return nil
}

func (p *plan) count(s *candidate, named bool) {
	switch {
	case named:
		p.reply.Named++
		return
	case s.ExpiresUnixMs != 0:
		p.reply.ByExpiry++
	default:
		p.reply.ByRule++
	}
	p.reply.Snapshots = append(p.reply.Snapshots, s.Snapshot)
	p.addedBytes += proto.Size(s.Snapshot)
}

func (p *plan) keepsAbandoned(snapshots []*candidate) {
	p.reply.Abandoned += int64(len(snapshots))
	for _, s := range snapshots {
		p.reply.AbandonedSnapshots = append(p.reply.AbandonedSnapshots, s.Snapshot)
	}
	p.keepNewest()
}

// keepNewest cuts the lists down to the newest snapshots, whose deletion is the most likely to be a mistake.
func (p *plan) keepNewest() {
	for _, list := range []*[]*api.Snapshot{&p.reply.Snapshots, &p.reply.AbandonedSnapshots} {
		slices.SortFunc(*list, newestFirst)
		fit := 0
		for bytes := 0; fit < min(len(*list), shown) && bytes < shownBytes; fit++ {
			bytes += proto.Size((*list)[fit])
		}
		*list = slices.Delete(*list, fit, len(*list))
	}
	p.addedBytes = 0
}

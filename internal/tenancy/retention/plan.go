package retention

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
)

// shown is how many snapshots a plan lists.
const shown = 1000

// A Question is what a dry run is about.
type Question struct {
	Request *api.PlanRetentionRequest
	Shards  int       // how many the repository has
	Now     int64     // by the nodes' clocks
	Until   time.Time // when to stop, and answer with what is known
}

// Plan says what retention would delete, and changes nothing. It answers as if no shard were paused
// or behind the time, since an operator asks in order to decide whether to let it run. It fails if
// a shard is down, because its answer would then be incomplete.
func Plan(ctx context.Context, cluster Cluster, sizes Sizes, q Question) (*api.PlanRetentionResponse, error) {
	state, err := call(ctx, cluster.ReadRetention, &api.ReadRetentionRequest{Namespace: q.Request.Namespace})
	if err != nil {
		return nil, err
	}
	l := listing{cluster: cluster, sizes: sizes, namespace: state.Namespace, rule: cmp.Or(q.Request.Rule, state.Rule), now: q.Now}
	for shard := range uint32(q.Shards) {
		l.shards = append(l.shards, shard)
	}
	p := &plan{cluster: cluster, sizes: sizes, question: q}
	err = l.run(ctx, p)
	if errors.Is(err, errOutOfTime) {
		p.reply.Incomplete = true
		err = p.flush(ctx, nil)
	}
	if err != nil {
		return nil, err
	}
	p.keepNewest()
	return p.reply, nil
}

var errOutOfTime = errors.New("the dry run is out of time")

// A plan is the visitor that only counts.
type plan struct {
	cluster  Cluster
	sizes    Sizes
	question Question

	due   []*api.Snapshot // whose names have yet to be looked up
	reply *api.PlanRetentionResponse
}

func (p *plan) begin() {
	p.due = nil
	p.reply = &api.PlanRetentionResponse{}
}

func (p *plan) shardFailed(err error) error { return err }

func (p *plan) visit(ctx context.Context, selector *Selector, listed *api.Snapshot, due []*api.Snapshot) error {
	if listed != nil {
		p.reply.Examined++
	}
	p.due = append(p.due, due...)
	if listed.GetExpiresUnixMs() != 0 && listed.ExpiresUnixMs < p.question.Now {
		p.due = append(p.due, listed)
	}
	switch {
	case time.Now().After(p.question.Until):
		return errOutOfTime
	case len(p.due) >= p.sizes.Batch:
		return p.flush(ctx, selector)
	}
	return nil
}

func (p *plan) flush(ctx context.Context, _ *Selector) error {
	due := p.due
	p.due = nil
	if err := lookUpNames(ctx, p.cluster, p.sizes, due, p.count); err != nil {
		return err
	}
	if len(p.reply.Snapshots) > 2*shown {
		p.keepNewest()
	}
	return nil
}

func (p *plan) count(s *api.Snapshot, named bool) {
	switch {
	case named:
		p.reply.Named++
		return
	case s.ExpiresUnixMs != 0:
		p.reply.ByExpiry++
	default:
		p.reply.ByRule++
	}
	p.reply.Snapshots = append(p.reply.Snapshots, s)
}

// keepNewest cuts the list down to the newest snapshots, whose deletion is the most likely to be a
// mistake.
func (p *plan) keepNewest() {
	SortNewestFirst(p.reply.Snapshots)
	p.reply.Snapshots = p.reply.Snapshots[:min(len(p.reply.Snapshots), shown)]
}

// SortNewestFirst sorts snapshots by their age, and then by their IDs.
func SortNewestFirst(snapshots []*api.Snapshot) {
	slices.SortFunc(snapshots, func(a, b *api.Snapshot) int {
		return cmp.Or(cmp.Compare(b.CreatedUnixMs, a.CreatedUnixMs), cmp.Compare(b.Id, a.Id))
	})
}

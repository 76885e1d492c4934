package retention

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
)

// This file has the three ways in which Prune finds a page: by listing everything,
// from a run that the node remembers, or from the snapshots that the request names.

// pageToken has the date and the ID of a page's last snapshot, and the name of its run.
func pageToken(last *api.Snapshot, run string) string {
	return fmt.Sprint(last.CreatedUnixMs, ".", last.Id, ".", run)
}

func parsePageToken(token string) (last *api.Snapshot, run string, _ error) {
	const longest = 100
	date, rest, _ := strings.Cut(token, ".")
	id, run, _ := strings.Cut(rest, ".")
	created, err := strconv.ParseInt(date, 10, 64)
	isValid := err == nil && len(token) <= longest
	if !isValid && token != "" {
		return nil, "", api.Errorf(api.InvalidArgument, "page_token: it is not from Prune; start again with none")
	}
	return &api.Snapshot{Id: id, CreatedUnixMs: created}, run, nil
}

// findPage fills p.page, and sets p.found.
func (p *pruning) findPage(ctx context.Context, runName string) error {
	after := asDue(p.after)
	if remembered := p.scope.Runs.find(runName, p.req, after); remembered != nil && len(p.only) == 0 {
		p.found = remembered
		return p.followRun(ctx)
	}
	p.found = &run{name: runName, namespace: p.req.Namespace, rule: p.req.Rule, after: after}
	var err error
	if len(p.only) > 0 {
		err = p.judgeOnly(ctx)
	} else {
		p.withSizes = false // A size takes a walk along the chain, so only the page gets them.
		err = p.run(ctx, wholeShards(p.scope.shards()), p)
	}
	p.found.examined = p.examined
	p.found.abandoned = p.abandoned
	outOfTime := errors.Is(err, errOutOfTime)
	p.found.incomplete = outOfTime || p.incomplete
	hasListed := err == nil || outOfTime
	if !hasListed || len(p.found.due) == 0 {
		return err
	}
	slices.SortFunc(p.found.due, oldestFirst)
	p.found.due = slices.Compact(p.found.due)
	if len(p.found.due) > p.sizes.Pruned {
		p.scope.Runs.keep(p.found)
	}
	if !p.req.DryRun {
		return nil
	}
	p.withSizes = true
	p.clearPage()
	return p.followRun(ctx)
}

// followRun finds a page among the next snapshots of a run. A dry run takes the run's word that they are due.
func (p *pruning) followRun(ctx context.Context) error {
	rest := p.found.following(asDue(p.after))
	var next []string
	for _, d := range rest[:min(len(rest), p.sizes.Pruned)] {
		next = append(next, d.snapshot().Id)
	}
	if len(next) < len(rest) || p.found.cutAt != nil {
		p.lastConsidered = rest[len(next)-1].snapshot()
	} else {
		p.scope.Runs.forget(p.found)
	}
	if deletes := !p.req.DryRun; deletes {
		return p.judge(ctx, next)
	}
	snapshots, err := p.lookUp(ctx, next)
	for _, s := range snapshots {
		p.offer(selected{&candidate{Snapshot: s}, true})
	}
	return err
}

// lookUp returns those of some snapshots that are still there.
func (p *pruning) lookUp(ctx context.Context, snapshots []string) (found []*api.Snapshot, _ error) {
	err := p.walk(ctx, sourcesOfIDs(snapshots, p.scope.shards()), func(listed *page) error {
		found = append(found, listed.snapshots...)
		return listed.err
	})
	return found, err
}

// judgeOnly is judge for the snapshots in `only`. Callers take one that the reply lacks for
// gone, so those that there was no time to judge are looked up, and spared.
func (p *pruning) judgeOnly(ctx context.Context) error {
	only := slices.Collect(maps.Keys(p.only))
	err := p.judge(ctx, only)
	if !errors.Is(err, errOutOfTime) || p.req.DryRun {
		return err
	}
	left, err := p.lookUp(ctx, only)
	for _, s := range left {
		if _, listed := p.page[s.Id]; !listed {
			p.offer(selected{&candidate{Snapshot: s}, false})
		}
	}
	return err
}

// judge runs the rule on as little as shows which of some snapshots are due.
func (p *pruning) judge(ctx context.Context, snapshots []string) error {
	p.chosen = map[string]bool{}
	for _, id := range snapshots {
		p.chosen[id] = true
	}
	shards := p.scope.shards()
	if p.rule.KeepLast == 0 {
		return p.run(ctx, sourcesOfIDs(snapshots, shards), p)
	}
	found, err := p.lookUp(ctx, snapshots)
	if err != nil {
		return err
	}
	groups := map[group]bool{}
	for _, s := range found {
		g, grouped := groupOf(p.rule, s)
		if !grouped || !expiry.Covers(p.rule, s) {
			return p.run(ctx, wholeShards(shards), p)
		}
		groups[g] = true
	}
	err = p.run(ctx, sourcesOfGroups(p.rule, slices.Collect(maps.Keys(groups)), shards), p)
	if err == nil && p.chosenListed < len(found) { // A checkpoint can outlive its sandbox, which then lists it no more.
		return p.run(ctx, wholeShards(shards), p)
	}
	return err
}

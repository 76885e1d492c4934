package retention

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// A group is some snapshots that displace none outside it, and that a shard can list by themselves: a
// sandbox's checkpoints, or the other snapshots with one value of the rule's per_label. No line
// of order.go crosses two groups, so a rule finds the same to be due in a group whether or not it sees the others.
type group struct{ sandbox, value string }

// groupOf returns false for a snapshot that can be judged only by listing the whole namespace.
func groupOf(rule *api.RetentionRule, s *api.Snapshot) (group, bool) {
	if s.Sandbox != "" {
		return group{sandbox: s.Sandbox}, true
	}
	return group{value: s.Labels[rule.PerLabel]}, rule.PerLabel != ""
}

func compareGroups(a, b group) int {
	return cmp.Or(cmp.Compare(a.sandbox, b.sandbox), cmp.Compare(a.value, b.value))
}

// A groupSet is some groups. The zero value is empty.
type groupSet struct {
	groups    map[group]bool
	allValues bool // it has every group that is no sandbox
}

func (set *groupSet) add(rule *api.RetentionRule, s *api.Snapshot) {
	if set.groups == nil {
		set.groups = map[group]bool{}
	}
	g, _ := groupOf(rule, s)
	set.groups[g] = true
}

func (set *groupSet) has(rule *api.RetentionRule, s *api.Snapshot) bool {
	g, _ := groupOf(rule, s)
	return set.groups[g] || set.allValues && g.sandbox == ""
}

func (set *groupSet) isEmpty() bool { return len(set.groups) == 0 && !set.allValues }

// A source is some of one shard's snapshots, which are listed a page at a time.
type source struct {
	shard uint32
	token string // of the next page
	// Unless among is nil, the source has only those snapshots. A node of the last release
	// sends all the others too, and has tells them apart.
	among *api.SnapshotChoice
	has   func(*api.Snapshot) bool
}

func wholeShards(shards []uint32) (sources []source) {
	for _, shard := range shards {
		sources = append(sources, source{shard: shard})
	}
	return sources
}

// sourcesOfGroups returns sources that have each snapshot of some distinct groups once.
func sourcesOfGroups(rule *api.RetentionRule, groups []group, shards []uint32) (sources []source) {
	var sandboxes, values []string
	for _, g := range groups {
		if g.sandbox != "" {
			sandboxes = append(sandboxes, g.sandbox)
		} else {
			values = append(values, g.value)
		}
	}
	slices.Sort(values)
	sandboxesOn := byShard(sandboxes)
	for _, shard := range shards {
		for some := range slices.Chunk(sandboxesOn[shard], api.MaxChosen) {
			has := func(s *api.Snapshot) bool { return isAmong(some, s.Sandbox) }
			sources = append(sources, source{shard: shard, among: &api.SnapshotChoice{Sandboxes: some}, has: has})
		}
		for some := range slices.Chunk(values, api.MaxChosen) {
			has := func(s *api.Snapshot) bool { return s.Sandbox == "" && isAmong(some, s.Labels[rule.PerLabel]) }
			sources = append(sources, source{shard: shard, among: &api.SnapshotChoice{Label: rule.PerLabel, Values: some}, has: has})
		}
	}
	return sources
}

// sourcesOfIDs returns sources that have some snapshots. They include every shard, since any may have a reason to refuse Prune.
func sourcesOfIDs(snapshots []string, shards []uint32) (sources []source) {
	snapshotsOn := byShard(snapshots)
	for _, shard := range shards {
		chunks := slices.Collect(slices.Chunk(snapshotsOn[shard], api.MaxChosen))
		if len(chunks) == 0 {
			chunks = [][]string{nil}
		}
		for _, some := range chunks {
			has := func(s *api.Snapshot) bool { return isAmong(some, s.Id) }
			sources = append(sources, source{shard: shard, among: &api.SnapshotChoice{Snapshots: some}, has: has})
		}
	}
	return sources
}

// byShard returns each shard's IDs in order. They must be valid.
func byShard(all []string) map[uint32][]string {
	divided := map[uint32][]string{}
	for _, id := range slices.Sorted(slices.Values(all)) {
		shard, _ := ids.ShardOf(id)
		divided[uint32(shard)] = append(divided[uint32(shard)], id)
	}
	return divided
}

func isAmong(sorted []string, text string) bool {
	_, found := slices.BinarySearch(sorted, text)
	return found
}

// A page is one reply of a source.
type page struct {
	shard     uint32
	snapshots []*api.Snapshot
	next      string // the token of the next; a reader clears it to end the source
	leftOut   int64  // how many checkpoints the shard has left out
	last      string // the ID of its last snapshot, even if that is left out
	err       error  // that ends the source too
}

// walk asks several sources for a page at once, and hands those to read in turn.
func (l *listing) walk(ctx context.Context, sources []source, read func(*page) error) error {
	for len(sources) > 0 {
		asked := sources[:min(len(sources), max(l.sizes.Pages, 1))]
		var unfinished []source
		for i, page := range l.fetch(ctx, asked) {
			if err := read(&page); err != nil {
				return err
			}
			rest := asked[i]
			rest.token = page.next
			if rest.token != "" {
				unfinished = append(unfinished, rest)
			}
		}
		sources = append(unfinished, sources[len(asked):]...)
	}
	return nil
}

// fetch gets the next page of each source.
func (l *listing) fetch(ctx context.Context, sources []source) []page {
	pages := make([]page, len(sources))
	var calls []func()
	for i, from := range sources {
		calls = append(calls, func() { pages[i] = l.fetchOne(ctx, from) })
	}
	began := time.Now()
	l.sideBySide.Run(calls)
	// What listing takes beyond a millisecond for each snapshot is spent waiting, for a new leader or a
	// slow store. That is no reason to pause afterwards, or retention would multiply every outage.
	examined := 0
	for _, page := range pages {
		examined = max(examined, len(page.snapshots)+int(page.leftOut))
		if page.next != "" { // a filter may have left out most of them
			examined = l.sizes.Page
		}
	}
	l.took += min(time.Since(began), time.Duration(examined+1)*time.Millisecond)
	return pages
}

func (l *listing) fetchOne(ctx context.Context, from source) page {
	keepsLast := l.rule.GetKeepLast() > 0
	req := &api.ListSnapshotsRequest{
		Namespace: l.namespace, Labels: l.labels, WithMissing: true, Sizes: l.withSizes,
		FindPushes: keepsLast, OnlyIfIntact: keepsLast && l.once, PageSize: int32(l.sizes.Page), PageToken: from.token,
	}
	reply, err := call(ctx, l.cluster.ListShardSnapshots, &api.ListShardSnapshotsRequest{
		Shard: from.shard, Among: from.among, Request: req, WithoutCheckpoints: keepsLast && l.leavesCheckpoints,
	})
	if err != nil {
		return page{shard: from.shard, err: during(fmt.Sprint("listing shard ", from.shard), err)}
	}
	if from.has != nil {
		reply.Snapshots = slices.DeleteFunc(reply.Snapshots, func(s *api.Snapshot) bool { return !from.has(s) })
	}
	listed := page{shard: from.shard, snapshots: reply.Snapshots, next: reply.NextPageToken, leftOut: reply.LeftOut, last: reply.LastLeftOut}
	if n := len(reply.Snapshots); n > 0 { // A shard's IDs sort by their serials.
		listed.last = max(listed.last, reply.Snapshots[n-1].Id)
	}
	return listed
}

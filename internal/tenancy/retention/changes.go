package retention

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
)

// Most passes list only the groups in which something may have become due. What a worker remembers only says
// where to look, and each pass judges what it has just listed. So a wrong memory can make a deletion late, and never
// wrong. A full pass now and then finds the changes that leave no new snapshot, such as a name that was removed.
// See journal/retention-of-changes.md.

const (
	// A full pass is followed by the next after so many milliseconds for each snapshot, up to a day.
	usualRest, longestRest = 5, 24 * 3_600_000
	// mostRevisits bounds the memory for a namespace.
	mostRevisits = 200_000
)

// A watch is what a worker knows of a namespace between two passes. With the zero value, the next pass is a full one.
type watch struct {
	version      uint64 // of the rule
	since, until int64  // the times of the last full pass and of the next
	// seen has, for each shard, the page token after which its snapshots are new. A shard lists them in the order of their IDs.
	seen map[uint32]string
	// revisits has the time after which each of some groups must be listed again.
	revisits map[group]int64
}

func newWatch(version uint64, now int64) watch {
	return watch{version: version, since: now, until: now + longestRest, seen: map[uint32]string{}, revisits: map[group]int64{}}
}

func (m *watch) serves(version uint64, now int64) bool {
	isCurrent := m.since <= now && now < m.until
	return isCurrent && m.version == version
}

// see notes a page of a whole shard.
func (m *watch) see(p *page) {
	if token := cmp.Or(p.next, p.last); token != "" {
		m.seen[p.shard] = token
	}
}

// dueRevisits returns the groups that must be listed again by now.
func (m *watch) dueRevisits(now int64) (due []group) {
	for g, after := range m.revisits {
		if after < now {
			due = append(due, g)
		}
	}
	return due
}

// revisit has a snapshot listed again after a time, with its group or else by a full pass.
func (m *watch) revisit(rule *api.RetentionRule, s *api.Snapshot, after int64) {
	if rule.KeepLast == 0 { // Such a rule lists the oldest snapshots in every pass.
		return
	}
	g, grouped := groupOf(rule, s)
	if !grouped {
		m.until = min(m.until, after)
	}
	planned, found := m.revisits[g]
	if !found {
		planned = m.until
	}
	if !grouped || after >= planned {
		return
	}
	m.revisits[g] = after
	for len(m.revisits) > mostRevisits {
		m.hastenFullPass()
	}
}

// hastenFullPass halves the time until the next full pass, which takes the place of the later revisits.
func (m *watch) hastenFullPass() {
	m.until = m.since + (m.until-m.since)/2
	if m.until <= m.since {
		m.until = 0
	}
	maps.DeleteFunc(m.revisits, func(_ group, after int64) bool { return after >= m.until })
}

func isSubjectTo(rule *api.RetentionRule, s *api.Snapshot) bool {
	return s.ExpiresUnixMs == 0 && expiry.Covers(rule, s)
}

// planRevisits has a snapshot listed again when it reaches each age that the rule names.
func (p *pass) planRevisits(s *api.Snapshot) {
	if !isSubjectTo(p.rule, s) {
		return
	}
	for _, age := range []int64{p.rule.OlderThanMs, p.rule.AbandonedAfterMs} {
		if reached := published(s) + age; age != 0 && reached >= p.now {
			p.watch.revisit(p.rule, s, reached)
		}
	}
}

// lookAtAll is a full pass.
func (p *pass) lookAtAll(ctx context.Context, shards []uint32, now int64) error {
	*p.watch = newWatch(p.version, now)
	p.afterPage = func(listed *page) {
		p.watch.see(listed)
		p.examined += listed.leftOut
	}
	err := p.run(ctx, wholeShards(shards), p)
	p.watch.until = min(p.watch.until, now+p.restPerSnapshot*p.examined)
	if err != nil || p.isPartial() {
		p.watch.until = 0
	}
	return err
}

// lookAtOldest is a pass of a rule that goes only by age. It lists each shard until it meets a snapshot that is too young.
func (p *pass) lookAtOldest(ctx context.Context, shards []uint32) error {
	p.sizes.Page = min(p.sizes.Page, p.sizes.Batch)
	p.afterPage = func(listed *page) {
		if n := len(listed.snapshots); n > 0 && published(listed.snapshots[n-1]) >= p.now-p.rule.OlderThanMs {
			listed.next = ""
		}
	}
	return p.run(ctx, wholeShards(shards), p)
}

// findChanges plans a revisit of each group that has a new snapshot. It stops once a full pass is needed instead.
func (p *pass) findChanges(ctx context.Context, shards []uint32, now int64) {
	sources := wholeShards(shards)
	for i := range sources {
		sources[i].token = p.watch.seen[sources[i].shard]
	}
	_ = p.walk(ctx, sources, func(listed *page) error { // its only error is the one below
		p.goOnAfter(listed.err)
		for _, s := range listed.snapshots {
			if isSubjectTo(p.rule, s) {
				p.watch.revisit(p.rule, s, 0)
			}
		}
		p.watch.see(listed)
		if !p.watch.serves(p.version, now) {
			return errNeedsFullPass
		}
		return nil
	})
}

var errNeedsFullPass = errors.New("the whole namespace must be listed")

// lookAtGroups is a pass over some groups.
func (p *pass) lookAtGroups(ctx context.Context, due []group, shards []uint32) error {
	slices.SortFunc(due, compareGroups)
	for some := range slices.Chunk(due, p.sizes.round()) {
		for _, g := range some {
			delete(p.watch.revisits, g)
		}
		err := p.run(ctx, sourcesOfGroups(p.rule, some, shards), p)
		if err != nil || p.isPartial() {
			for _, g := range some {
				p.watch.revisits[g] = 0
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

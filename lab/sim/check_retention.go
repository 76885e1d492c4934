package sim

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// A retentionChecker judges a rule by what the writers have done, and knows nothing of marks. A rule may
// delete a snapshot only in favour of enough that supersede it, and in the end must have deleted all that have enough descendants.
type retentionChecker struct {
	w          *world
	keepLast   int
	withPushes bool
	// mayLackMarks says that some writer has left its marks to the node, which may not have found them.
	mayLackMarks bool

	all          []*saved // those that a reply or a listing has shown
	byHead, byID map[string]*saved
	reporters    map[*node]*tenants.Reporter // nil while a report is in flight
	decisions    int                         // how many the reporters have asked for
	lastDecision map[*node]int               // the number of the last that has run
}

// files is the content of a snapshot and of its copies.
type files struct {
	follows     *files // those from which its writer went on, unless it is a fork
	isPush      bool
	began, sent moment // when its writer began, and when its publish first arrived
	date        int64
}

// A saved is a snapshot.
type saved struct {
	*files
	head *layer
	ref  *ref
}

func (s *saved) filesOrNil() *files {
	if s == nil {
		return nil
	}
	return s.files
}

func (f *files) descendsFrom(older *files) bool {
	return f.follows != nil && (f.follows == older || f.follows.descendsFrom(older))
}

// datedInOrder reports whether each of some files' ancestors is dated before the next. Wrong clocks and failed lookups can break that.
func (f *files) datedInOrder() bool {
	return f.follows == nil || f.follows.date < f.date && f.follows.datedInOrder()
}

func (c *retentionChecker) saw(snapshot *api.Snapshot) {
	s := c.byHead[snapshot.Head]
	if s.ref == nil {
		s.ref = c.w.oracle.newRef(snapshot.Id, s.head, nil)
		s.date = snapshot.CreatedUnixMs
		c.w.oracle.sealed(s.head)
		c.byID[snapshot.Id] = s
		c.all = append(c.all, s)
	}
}

// superseding returns the files that have some others' writes, the pushes that began after those were pushed, and so on.
func (c *retentionChecker) superseding(oldest *files) []*files {
	found := []*files{oldest}
	for i := 0; i < len(found); i++ {
		older := found[i]
		for _, s := range c.all {
			pushedLater := s.isPush && older.isPush && older.sent.before(s.began)
			supersedes := pushedLater || s.descendsFrom(older)
			if supersedes && !slices.Contains(found, s.files) {
				found = append(found, s.files)
			}
		}
	}
	return found[1:]
}

// deletionSent checks a rule's deletion when it is sent, since it may take effect at any time after that.
func (c *retentionChecker) deletionSent(id string, successors []string) {
	doomed := c.byID[id]
	named := slices.DeleteFunc(c.superseding(doomed.files), func(f *files) bool {
		return !slices.ContainsFunc(successors, func(id string) bool { return c.byID[id].files == f })
	})
	if len(named) < c.keepLast {
		c.w.breach("a rule loses a write: %s goes in favour of %v, of which %d supersede it, and not %d", id, successors, len(named), c.keepLast)
	}
	c.w.oracle.endAsked(doomed.ref)
}

// problemAtTheEnd makes a pass, and describes a snapshot that should have gone by now, or returns "".
func (c *retentionChecker) problemAtTheEnd() string {
	for _, history := range c.w.shards { // a pass lists only the shards that have reported snapshots
		swept := c.reportUsage(history.leader())
		if !swept {
			return fmt.Sprintf("no progress: shard %d has not reported its usage", history.id)
		}
	}
	if err := c.applyRule(); err != nil {
		return fmt.Sprintf("no progress: the rule fails with %v", err)
	}
	live := map[*files]bool{}
	for _, s := range c.all {
		id, _ := ids.ParseSnapshot(s.ref.name)
		if _, gone := c.w.shards[id.Shard].ledger.view(id.Shard).Snapshot(id); gone == nil {
			live[s.files] = true
		}
	}
	for _, s := range c.all {
		var superseding, descendants int
		for _, f := range c.superseding(s.files) {
			if live[f] {
				superseding++
			}
			if live[f] && f.descendsFrom(s.files) && f.datedInOrder() {
				descendants++
			}
		}
		if !live[s.files] && superseding < c.keepLast {
			c.w.breach("a rule loses a write: %s is gone, and only %d that supersede it are left", s.ref.name, superseding)
		}
		if live[s.files] && descendants >= c.keepLast && !c.mayLackMarks {
			return fmt.Sprintf("leak: %s is kept beside %d descendants", s.ref.name, descendants)
		}
	}
	return ""
}

package retention

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// Prune's pages are in the order of age, so finding one takes a listing of the whole namespace. A node remembers
// what that listing has found beyond the page. A node that does not have the run lists again.

const (
	// mostRemembered bounds the snapshots of one run, and of all that a node keeps. Each takes 32 bytes.
	mostRemembered = 4 << 20
	mostRuns       = 64
	runLife        = 5 * time.Minute // without a request
)

// A dueSnapshot is a snapshot's date, and its ID padded with zeros.
type dueSnapshot struct {
	date int64
	id   [24]byte
}

func asDue(s *api.Snapshot) dueSnapshot {
	d := dueSnapshot{date: s.CreatedUnixMs}
	copy(d.id[:], s.Id)
	return d
}

func (d dueSnapshot) snapshot() *api.Snapshot {
	return &api.Snapshot{CreatedUnixMs: d.date, Id: string(bytes.TrimRight(d.id[:], "\x00"))}
}

func oldestFirst(a, b dueSnapshot) int {
	if a.date != b.date {
		return cmp.Compare(a.date, b.date)
	}
	return bytes.Compare(a.id[:], b.id[:])
}

// A run is what one listing for Prune has found. Nothing changes it once it is kept.
type run struct {
	name, namespace string
	rule            *api.RetentionRule
	after           dueSnapshot // it has only what follows this

	due                 []dueSnapshot
	cutAt               *dueSnapshot // if not nil, this one and all later ones were left out
	examined, abandoned int64
	incomplete          bool

	expiry *time.Timer
}

func (r *run) add(d dueSnapshot) {
	isCut := r.cutAt != nil && oldestFirst(d, *r.cutAt) >= 0
	if isCut || oldestFirst(d, r.after) <= 0 {
		return
	}
	r.due = append(r.due, d)
	if len(r.due) == mostRemembered {
		slices.SortFunc(r.due, oldestFirst)
		r.cutAt = new(r.due[mostRemembered/2])
		r.due = r.due[:mostRemembered/2]
	}
}

// following returns the snapshots that come after one.
func (r *run) following(after dueSnapshot) []dueSnapshot {
	i, found := slices.BinarySearchFunc(r.due, after, oldestFirst)
	if found {
		i++
	}
	return r.due[i:]
}

// Runs are a node's unfinished runs of Prune. The zero value is ready, and nil remembers nothing.
type Runs struct {
	mu   sync.Mutex
	runs []*run // the oldest first
}

// find returns a run that has the beginning of a request's page, or nil.
func (rs *Runs) find(name string, req *api.PruneRequest, after dueSnapshot) *run {
	if rs == nil {
		return nil
	}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for _, r := range rs.runs {
		isSame := r.name == name && r.namespace == req.Namespace && proto.Equal(r.rule, req.Rule)
		hasPage := oldestFirst(r.after, after) <= 0 && len(r.following(after)) > 0
		if isSame && hasPage {
			r.expiry.Reset(runLife)
			return r
		}
	}
	return nil
}

func (rs *Runs) keep(r *run) {
	if rs == nil {
		return
	}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r.expiry = time.AfterFunc(runLife, func() { rs.forget(r) })
	rs.runs = append(rs.runs, r)
	remembered := 0
	for _, kept := range rs.runs {
		remembered += len(kept.due)
	}
	for remembered > mostRemembered || len(rs.runs) > mostRuns {
		remembered -= len(rs.runs[0].due)
		rs.runs[0].expiry.Stop()
		rs.runs = slices.Delete(rs.runs, 0, 1)
	}
}

func (rs *Runs) forget(r *run) {
	if r.expiry == nil { // it was never kept
		return
	}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r.expiry.Stop()
	rs.runs = slices.DeleteFunc(rs.runs, func(other *run) bool { return other == r })
}

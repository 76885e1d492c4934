// Package migrate brings a shard's rows from formats 8 to 10 to the present one, so that no reader has to guess
// what an old row meant. It is one pass, whose steps are listed in steps.go.
//
// A shard's leader runs the pass in ordinary decisions, and each of them stores how far it has come. So every row is
// visited exactly once, however often the leader changes. Like package catalog, this does no I/O.
package migrate

import (
	"slices"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// A step visits the rows of one table, and then finishes. It may leave out either part.
type step struct {
	table byte
	// visit may write any row. A row that it adds further on in the table may or may not be visited.
	visit func(tx *catalog.Tx, k schema.Key, value []byte)
	// finish runs after the last visit. If it returns false, the pass waits and calls it again later.
	finish func(tx *catalog.Tx) (finished bool)
}

// Progress is what one decision has achieved.
type Progress int

const (
	More    Progress = iota // the next decision may follow at once
	Waiting                 // a step cannot finish yet
	Done
)

// A pass is a list of steps, in two parts.
type pass struct {
	beforeServing, whileServing []step
}

// MayServe reports whether the steps that precede a shard's first answer are finished.
func MayServe(s schema.State) bool { return steps.mayServe(s) }

// Advance visits up to limit rows of the first step that is not finished.
func Advance(tx *catalog.Tx, limit int) Progress { return steps.advance(tx, limit) }

func (p pass) mayServe(s schema.State) bool {
	return !s.Migrating() || s.Migration.Step >= len(p.beforeServing)
}

func (p pass) atLastStep(s schema.State) bool {
	return s.Migration.Step == len(p.beforeServing)+len(p.whileServing)-1
}

func (p pass) advance(tx *catalog.Tx, limit int) Progress {
	all := slices.Concat(p.beforeServing, p.whileServing)
	m := &tx.State.Migration
	if !tx.State.Migrating() || m.Step >= len(all) {
		*m = schema.Migration{}
		return Done
	}
	next := all[m.Step]
	if next.visit != nil {
		more := next.visitPage(tx, limit)
		if more {
			return More
		}
	}
	if next.finish != nil {
		finished := next.finish(tx)
		if !finished {
			return Waiting
		}
	}
	m.Step++
	m.After = ""
	return More
}

// visitPage visits up to limit rows after the stored position, and reports whether there may be more.
func (s step) visitPage(tx *catalog.Tx, limit int) (more bool) {
	m := &tx.State.Migration
	from := schema.Table(s.table)
	if m.After != "" {
		from = append(schema.Key(m.After), 0)
	}
	var keys []schema.Key
	var values [][]byte
	tx.Scan(from, schema.Table(s.table).End(), limit, func(k schema.Key, value []byte) { // Nothing may be written during a scan.
		keys = append(keys, slices.Clone(k))
		values = append(values, slices.Clone(value))
	})
	for i, k := range keys {
		s.visit(tx, k, values[i])
		m.After = string(k)
		if tx.Spent() {
			return true
		}
	}
	return len(keys) == limit
}

// Package mend makes one catalog of shards whose rows are from different times. It has all of them at hand, so
// one pass is enough. Like package catalog it does no I/O and reads no clock, and it keeps one page of keys in memory.
//
// It drops no layer and no snapshot. What the bucket lacks is recorded as missing, and waits for an operator (I13).
package mend

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/intent"
	"github.com/tidemark/tidemark/internal/catalog/migrate"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// page is how many rows are handled at a time.
const page = 1024

// A Shard is what a salvage has found of one shard.
type Shard struct {
	// Rows are changed in place. They may be empty.
	Rows schema.Rows
	// Newest is nil, or has the rows that Outlasts chooses, from a later time.
	Newest engine.Reader
	// Ends has such rows from just before each salvage that lies between Rows and Newest, oldest first.
	Ends []engine.Reader
	// FromDisk says that Rows are not from the log, so they may have tickets and opens that Newest never had.
	FromDisk bool
	// EndsEarly says that Rows leave out later writes on purpose. No publish that still has its intent had then been answered.
	EndsEarly bool
	// FirstSerial is in a block that no history of the shard has used, and that is above all of theirs (I14).
	FirstSerial uint64
	// Absent is nil, or has a schema.Finding at the schema.LayerKey of each sealed layer that the bucket lacks.
	Absent engine.Reader
}

// Outlasts reports whether a row is of a kind that does not go back in time.
func Outlasts(key []byte) bool {
	switch key[0] {
	case schema.TableState, schema.TableHolder, schema.TableWatched, schema.TableAgent, schema.TableFenced, schema.TableRoll, schema.TableSandbox:
		return true
	}
	return false
}

// A Catalog is all that Run works with.
type Catalog struct {
	Shards []Shard
	// Stubs are those that the bucket has.
	Stubs []schema.TicketStub
	// Scratch is empty.
	Scratch schema.Rows
	// Secret is random. It voids every holder's ID, so that no host works on without noticing, and no old request runs twice.
	Secret string
	// Now and Window are as in schema.Env.
	Now, Window int64
	// Writer goes into the ownership records.
	Writer recovery.Writer
	// Report is given a sentence about each thing that a user has lost, or will find changed.
	Report func(string)
}

type mender struct {
	Catalog
	shards []*catalog.Tx
}

// Run returns the ownership record that names each shard's rows. After an error, the rows must be thrown away.
func Run(c Catalog) ([]recovery.Record, error) {
	m := &mender{Catalog: c}
	for id := range c.Shards {
		if err := m.open(ids.Shard(id)); err != nil {
			return nil, fmt.Errorf("shard %d: %w", id, err)
		}
	}
	for _, step := range []func(){m.keepHolders, m.keepWatches, m.restoreTickets, m.spreadFences, m.recallHolders, m.relink, m.markLosses, m.mendNames, m.mendSandboxes, m.reportUsage} {
		step()
		if err := m.failure(); err != nil {
			return nil, err
		}
	}
	var records []recovery.Record
	for _, tx := range m.shards {
		tx.Stamp() // dates the rows
		records = append(records, recovery.StopGranting(tx, c.Writer).Record)
		tx.PutRow(schema.Table(schema.TableState), tx.State)
	}
	return records, m.failure()
}

// open begins the one decision that mends a shard, and brings its rows to the present format.
func (m *mender) open(id ids.Shard) error {
	found := m.Shards[id]
	state, err := schema.Load(found.Rows)
	if err != nil {
		return err
	}
	tx := catalog.NewTx(found.Rows, &state, schema.Env{Shard: id, Now: m.Now, StoreTime: m.Now, Window: m.Window})
	m.shards = append(m.shards, tx)
	endIntents(tx, found)
	if id == 0 {
		registry.Found(tx, m.Secret, len(m.Shards))
	} else if first := m.shards[0].State; !state.Ready {
		registry.LearnHorizon(tx, first.Horizon, first.Trail)
	}
	registry.Join(tx, m.Secret, len(m.Shards), state.Horizon)
	recovery.BeginSalvage(tx, found.FirstSerial)
	// The shard's first leader takes any step that has to wait.
	for progress := migrate.More; progress == migrate.More && tx.Err() == nil; {
		progress = migrate.Advance(tx, page)
	}
	recovery.MarkSalvaged(tx)
	return tx.Err()
}

// endIntents does what a cold start would (T3).
func endIntents(tx *catalog.Tx, found Shard) {
	for _, p := range intent.All(&tx.View) {
		if found.EndsEarly {
			intent.Drop(tx, p)
			continue
		}
		verdicts := catalog.Verdicts{} // markLosses deals with those that are absent.
		for _, l := range tx.Unsealed(p.Snapshot.Head) {
			verdicts[l.ID] = true
		}
		intent.Finish(tx, p, verdicts)
	}
}

func (m *mender) failure() (err error) {
	for _, tx := range m.shards {
		err = errors.Join(err, tx.Err())
	}
	return err
}

// shard returns false for a shard that only a damaged row can name.
func (m *mender) shard(id ids.Shard) (_ *catalog.Tx, exists bool) {
	if int(id) >= len(m.shards) {
		return nil, false
	}
	return m.shards[id], true
}

// withNewest calls use with the newest rows of a shard, which may be its own.
func (m *mender) withNewest(tx *catalog.Tx, use func(newest *schema.View)) {
	newest := &tx.View
	if rows := m.Shards[tx.Shard].Newest; rows != nil {
		newest = schema.NewView(tx.Shard, rows)
	}
	use(newest)
	tx.Fail(newest.Err())
}

// secretOf tells the rows of different clusters apart. A shard's own state is stored last, so until then it has the old secret.
func secretOf(rows *schema.View) string { return rows.State().Secret }

func (m *mender) report(format string, args ...any) { m.Report(fmt.Sprintf(format, args...)) }

// keysUnder yields the keys with a prefix. The caller may write as it goes.
func keysUnder(v *schema.View, prefix schema.Key) iter.Seq[schema.Key] {
	return func(yield func(schema.Key) bool) {
		for from := prefix; ; {
			keys := v.Keys(from, prefix.End(), page)
			for _, k := range keys {
				if !yield(k) {
					return
				}
			}
			if len(keys) < page {
				return
			}
			from = slices.Clone(keys[page-1]).Tag(0)
		}
	}
}

func clearTable(tx *catalog.Tx, table byte) {
	for k := range keysUnder(&tx.View, schema.Table(table)) {
		tx.DeleteRow(k)
	}
}

// reportUsage gives shard 0's ledger the usage of every shard, and every shard the ledger's quotas and rules.
func (m *mender) reportUsage() {
	for _, tx := range m.shards {
		tx.Fail(sweepUsage(tx, m.shards[0]))
	}
}

func sweepUsage(tx, ledger *catalog.Tx) error {
	reporter := tenants.NewReporter(tenants.ReportPage)
	for {
		round := reporter.Prepare(tx.Tenants(), nil, true)
		reply, err := ledger.Tenants().Record(round.Report, tenants.ReportPage)
		if err != nil {
			return err
		}
		outcome, err := reporter.Accept(tx.Tenants(), round, reply)
		if err != nil || outcome.EndsSweep {
			return err
		}
	}
}

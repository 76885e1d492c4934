package catalog

import (
	"crypto/sha256"
	"fmt"
	"math"

	"github.com/tidemark/tidemark/internal/engine"
)

// Export visits the shard's rows as they were at one moment, until visit fails.
// It leaves out the state, and returns that as stored and as read.
func (c Committed) Export(visit func(key, value []byte) error) (stored []byte, s State) {
	c.scan(key(" "), key("\x7f"), math.MaxInt, func(k key, data []byte) {
		if k[0] != tableState {
			c.fail(visit(k, data))
		} else if c.decode(k, data, &s) {
			stored = append(stored, data...)
		}
	})
	return stored, s
}

// Import adds an exported row to a batch for a shard that has no state yet.
func Import(batch *engine.Batch, k, value []byte) {
	switch {
	case k[0] == tableWatched:
		// No host can send a heartbeat under its old ID, and the fence agent would turn them all off.
		return
	case k[0] == tableEra:
		// The new cluster counts its forced starts from the beginning.
		return
	}
	batch.Add(engine.Put, k, value)
}

// HasState reports whether a shard has served, or has been imported whole.
func (v *View) HasState() bool { return v.has(in(tableState)) }

// HasRow reports whether an import has got as far as a key.
func (v *View) HasRow(k []byte) bool { return v.has(k) }

// ImportState ends an import. The shard starts paused and unsettled, and may take
// over the ownership records that the operator saw. A shard that is younger than the
// backup has no stored state, and starts empty.
func ImportState(batch *engine.Batch, stored []byte, generation int, records []string) error {
	s := State{version: formatVersion}
	if stored != nil {
		if err := s.decode(stored); err != nil {
			return fmt.Errorf("this binary cannot read the backup: %w", err)
		}
		// A new secret makes every host notice the restore, and register again.
		s.Secret = fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%s/%d", s.Secret, generation)))
	}
	if stored != nil || len(records) > 0 {
		s.Recovery = Recovery{Restored: true, phase: unwalked, before: s.NextSerial()}
		s.Paused = restoredPause
		s.Mark.After = 0
		s.Reconcile.After = 0
		s.accept(records)
	}
	s.Ownership.coldStart = 0 // the new cluster may give its first the same name as the old one's last
	s.Save(batch)
	return nil
}

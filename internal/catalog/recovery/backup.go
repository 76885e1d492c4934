package recovery

import (
	"crypto/sha256"
	"fmt"
	"math"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
)

// Export visits the shard's rows as they were at one moment, until visit fails.
// It leaves out the state, and returns that as stored and as read.
func Export(c catalog.Committed, visit func(key, value []byte) error) (stored []byte, s schema.State) {
	c.Scan(schema.Key(" "), schema.Key("\x7f"), math.MaxInt, func(k schema.Key, data []byte) {
		if k[0] != schema.TableState {
			c.Fail(visit(k, data))
			return
		}
		decoded := c.DecodeRow(k, data, &s)
		if decoded {
			stored = append(stored, data...)
		}
	})
	return stored, s
}

// Import adds an exported row to a batch for a shard that has no state yet.
func Import(batch *engine.Batch, k, value []byte) {
	switch {
	case k[0] == schema.TableWatched, k[0] == schema.TableRisks:
		// No host can send a heartbeat under its old ID, and the fence agent would turn them all off.
		return
	case k[0] == schema.TableRounds:
		// They were those of another recovery.
		return
	case k[0] == schema.TableEra:
		// The new cluster counts its forced starts from the beginning.
		return
	}
	batch.Add(engine.Put, k, value)
}

// ImportState ends an import. The shard starts paused and recovering, and may take
// over the ownership records that the operator saw. A shard that is younger than the
// backup has no stored state, and starts empty.
func ImportState(batch *engine.Batch, stored []byte, generation, attempt int, records []string) error {
	s := schema.State{Version: schema.FormatVersion}
	if stored != nil {
		if err := s.Decode(stored); err != nil {
			return fmt.Errorf("this binary cannot read the backup: %w", err)
		}
		// A new secret makes every host notice the restore, and register again.
		seed := fmt.Appendf(nil, "%s/%d", s.Secret, generation)
		if attempt > 0 { // An earlier version may load other shards of a first attempt.
			seed = fmt.Appendf(seed, ".%d", attempt)
		}
		s.Secret = fmt.Sprintf("%x", sha256.Sum256(seed))
	}
	if stored != nil || len(records) > 0 {
		s.Recovery = schema.Recovery{Restored: true, Phase: schema.PhaseScanning, Before: s.NextSerial()}
		s.Paused = restoredPause
		s.Serials.Floor = 0 // The old cluster may have had seals answered above it (L5).
		s.Mark.After = 0
		s.Reconcile.After = 0
		accept(&s, records)
	}
	// The new cluster may give its first cold start the same name as the old cluster's last.
	s.Ownership.ColdStart = 0
	s.Save(batch)
	return nil
}

package catalog

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// diskRows are Rows with no arbiter, which count their point reads.
type diskRows struct {
	db    *pebble.DB
	reads int
}

func newDiskRows(t testing.TB) *diskRows {
	opts := &pebble.Options{DisableWAL: true, CacheSize: 32 << 20, FormatMajorVersion: pebble.FormatNewest}
	opts.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db, err := pebble.Open(t.TempDir(), opts)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return &diskRows{db: db}
}

func (r *diskRows) Put(key, value []byte) { _ = r.db.Set(key, value, pebble.NoSync) }
func (r *diskRows) Delete(key []byte)     { _ = r.db.Delete(key, pebble.NoSync) }

func (r *diskRows) Uncommitted([]byte, []byte) bool { return false }

func (r *diskRows) Scan([]byte, []byte, func(key, value []byte) bool) error {
	return errors.ErrUnsupported
}

func (r *diskRows) Get(key []byte) ([]byte, bool, error) {
	r.reads++
	value, closer, err := r.db.Get(key)
	if err != nil {
		return nil, false, nil
	}
	return bytes.Clone(value), true, closer.Close()
}

func randomSpec() schema.Spec {
	s := schema.Spec{Kind: []string{"memory", "disk", "other"}[rand.N(3)], Size: rand.N[int64](1 << 25)}
	for i := range s.SHA256 {
		s.SHA256[i] = byte(rand.N(256))
	}
	return s
}

func TestChainsAtEveryDepthUnderEveryLink(t *testing.T) {
	rows := newDiskRows(t)
	tx := NewTx(rows, &schema.State{Serials: schema.Serials{Next: 1000}, Cache: &schema.Cache{}}, schema.Env{Shard: 1})
	for linkAt := range schema.MaxDepth {
		var want []schema.Entry
		var top schema.Layer
		for range linkAt {
			want = append(want, schema.Entry{ID: ids.Layer{Shard: ids.Shard(rand.N(3)), Serial: 1 + rand.N[uint64](1<<40)}, Spec: randomSpec()})
		}
		if linkAt > 0 {
			want[linkAt-1].ID.Shard = 2
			pin := tx.newLink(ids.Token{}, want[linkAt-1].ID)
			top, _ = tx.AttachLink(ids.Token{}, pin.Parent, LinkAnswer{Token: pin.Token, Chain: want})
		}
		for len(want) < schema.MaxDepth {
			top = tx.AddChild(top, schema.Layer{State: schema.Sealed, Spec: randomSpec()})
			want = append(want, schema.Entry{ID: top.ID, Spec: top.Spec})
			rows.reads = 0
			if got := tx.Chain(top.ID); tx.Err() != nil || !slices.Equal(got, want) {
				t.Fatalf("at depth %d, with a link at %d: error %v, chain %v", len(want), linkAt, tx.Err(), got)
			}
			if rows.reads > len(want)-linkAt+2 {
				t.Errorf("at depth %d, with a link at %d: %d reads", len(want), linkAt, rows.reads)
			}
		}
	}
}

// A pin's chain is read outside the order, so by then its head may have been
// released, deleted, forgotten and adopted as an orphan.
func TestTheChainOfAnOrphanIsAnError(t *testing.T) {
	tx := NewTx(newDiskRows(t), &schema.State{Serials: schema.Serials{Next: 10}, Cache: &schema.Cache{}}, schema.Env{})
	head := ids.Layer{Serial: 5}
	tx.CondemnRow(schema.Layer{ID: head, Orphan: true}, 0)
	if chain := tx.Chain(head); tx.Err() == nil {
		t.Errorf("got the chain %v", chain)
	}
}

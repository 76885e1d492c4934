package inspect

import (
	"math/rand/v2"
	"testing"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
)

// The shard has had one long epoch, and then several that added nothing.
func TestAScanMayBeginAnywhereAmongTheRows(t *testing.T) {
	const layers = 1000
	first := schema.FirstSerial(500_000)
	var batch engine.Batch
	for i := range uint64(layers) {
		batch.Add(engine.Put, schema.LayerKey(first+i), []byte{0})
	}
	rows := memory.New()
	epoch, err := rows.Begin(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if err := rows.Commit(engine.Guard{Epoch: epoch}, &batch)(); err != nil {
		t.Fatal(err)
	}
	var state schema.State
	state.Serials.Next = schema.FirstSerial(500_003)

	tenths := map[uint64]bool{}
	for range 2000 {
		next := 1 + RandomSerial(schema.NewView(0, rows), schema.Table(schema.TableLayer), state, rand.Uint64N)
		if next >= first && next < first+layers {
			tenths[(next-first)*10/layers] = true
		}
	}
	if len(tenths) != 10 {
		t.Errorf("scans began only in these tenths of the rows: %v", tenths)
	}
}

package catalog_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestNoHoldHasCertainlyEndedBeforeItsShardServes(t *testing.T) {
	claimed := schema.Serials{Next: schema.FirstSerial(2) + 1, Claimed: true}
	inherited := schema.Serials{Next: claimed.Next, Inherited: true}
	for name, state := range map[string]schema.State{
		"serving":          {Mode: schema.ModeServing, Serials: claimed},
		"before its head":  {Mode: schema.ModeClaimed, Serials: claimed},
		"before its block": {Mode: schema.ModeServing, Serials: inherited},
	} {
		state.Version = schema.FormatVersion
		var batch engine.Batch
		batch.Add(engine.Put, schema.Table(schema.TableState), schema.Encode(&state))
		rows := memory.New()
		if err := rows.Commit(engine.Guard{}, &batch)(); err != nil {
			t.Fatal(err)
		}
		view := catalog.NewCommitted(0, rows)
		may := view.MayRestore(ids.Hold{Holder: 1, Serial: claimed.Next + 5}, ids.Layer{})
		if may == (name == "serving") || view.Err() != nil {
			t.Errorf("%s: an unknown hold may come back: %v, with the error %v", name, may, view.Err())
		}
	}
}

package test

import (
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestANodeWithFullMemoryRefusesLayersAndServesTheRest(t *testing.T) {
	t.Parallel()
	const forks, depth = 20, 60
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) {
		c.RowsMiB = 1
		c.Testing.Filler = true
		c.Testing.ColdRows = true // or the tombstones would take minutes to leave memory
	}}))
	kept, unwanted := w.publish("", 2), w.publish("", 1)
	publishAgain := func() error {
		_, err := w.sdk.Raw().Publish(w.ctx, &api.PublishRequest{Token: token(), Holder: w.host.ID(), Head: kept.Head})
		return err
	}
	var filler []saved
	eventually(w, "the rows reach their limit", func() bool {
		first := w.loadForks("", 0, forks, depth)
		for fork := range uint64(forks) {
			id := ids.Snapshot{Serial: first + (fork+1)*depth - 1}
			filler = append(filler, saved{Snapshot: &api.Snapshot{Id: id.String()}})
		}
		m := w.metrics()
		return m["tidemark_rows_memory_bytes"] > 1.2*m["tidemark_rows_memory_limit_bytes"]
	})
	w.waitForStatus(1, "refuse new layers and snapshots")
	isFull := func(err error) bool { return api.ReasonOf(err) == api.QuotaExceeded && api.CatalogFull.In(err) }
	eventually(w, "new snapshots are refused", func() bool { return isFull(publishAgain()) })
	if _, err := w.host.AddLayers(w.ctx, kept.Head, randomLayers(1)...); !isFull(err) {
		w.Fatalf("adding a layer gave %v", err)
	}

	w.restore(kept)
	w.delete(unwanted)
	w.waitUntilGone(unwanted.layers...)

	w.delete(filler...)
	eventually(w, "deletions have made room", func() bool {
		_, err := w.host.AddLayers(w.ctx, kept.Head, randomLayers(1)...)
		return err == nil
	})
	w.check(publishAgain())
}

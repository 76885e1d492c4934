package test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// A store may throttle the one key that a hot shard writes most. The shard's node stays fit, and its backlog is short.
func TestAShardThatCannotWriteItsHeadStopsNoOtherShardsSaves(t *testing.T) {
	t.Parallel()
	way := new(ailingStore)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 2, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Stores[0].URL = startTap(t, &storetap.Tap{Request: way.serve}, c.Stores[0].URL)
	}}))
	stuck := w.publishOnEveryShard()[1]
	template := w.popularOn(0)[0]
	w.publishOn(1, template.Head)
	way.fail(http.StatusServiceUnavailable, func(r *http.Request) bool {
		return r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/owners/1")
	})
	defer way.heal()
	w.expect(w.pinOnce(stuck.Id) != nil, "a pin on a shard that cannot write its head")

	eventually(w, "thirty children in a row are added", func() bool {
		for range 30 {
			add := &api.AddLayersRequest{Token: token(), Holder: w.host.ID(), Parent: template.Head, Layers: []*api.LayerSpec{template.layers[0].Spec}}
			if _, err := w.sdk.Raw().AddLayers(w.within(10*time.Second), add); err != nil {
				return false
			}
		}
		return true
	})

	way.heal()
	w.publishOn(1, template.Head)
}

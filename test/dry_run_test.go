package test

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local"
)

// A template is kept only by a fork on another shard, which is garbage.
func TestADryRunCountsWhatGoesOnOtherShards(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 2})
	template := w.publish("", 20)
	forks := w.forkAbroad(template)
	abroad := forks[len(forks)-1]
	for _, s := range forks[:len(forks)-1] {
		w.delete(s)
		w.waitUntilGone(s.layers...)
	}
	w.cli(0, "gc", "pause")
	w.delete(template, abroad)

	announced := w.jq("map(.garbageLayers // 0 | tonumber) | add", "gc", "dry-run")
	table := w.cli(0, "gc", "dry-run")
	w.cli(0, "gc", "resume")
	deleted := append([]*api.Layer{}, append(abroad.layers, template.layers...)...)
	w.waitUntilGone(deleted...)
	if announced != fmt.Sprint(len(deleted)) {
		t.Fatalf("gc dry-run announced %s layers, and gc resume deleted %d:\n%s", announced, len(deleted), table)
	}
}

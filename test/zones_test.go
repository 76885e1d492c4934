package test

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// The founders are in two zones, so replicas must move when a third comes. Then
// the zone with two nodes is lost, under load.
func TestLossOfAZone(t *testing.T) {
	t.Parallel()
	const shards = 3
	zones := []string{"rack-a", "rack-a", "rack-b", "rack-c"}
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: shards, Configure: func(i int, c *config.Node) {
		c.CacheMiB = 32
		c.Zone = zones[i]
	}}))
	var l load
	stop := l.start(w, w.publishOnEveryShard())
	_, err := w.cluster.AddNode()
	w.check(err)
	nodes := w.cluster.Nodes()
	urls := w.cluster.File().URLs()
	spread := func() bool {
		status, err := raft.StatusOf(w.ctx, http.DefaultClient, urls[3])
		for _, members := range status.Members {
			in := map[string]bool{}
			for url := range maps.Values(members.Voters) {
				in[zones[slices.Index(urls, url)]] = true
			}
			if len(members.Voters) != 3 || len(members.Learners) > 0 || len(in) != 3 {
				return false
			}
		}
		return err == nil && len(status.Members) == shards
	}
	eventually(w, "each shard has a voter in each zone", spread)
	w.waitForStatus(0, "rack-a", "rack-b", "rack-c")

	nodes[0].Kill()
	nodes[1].Kill()
	l.waitForProgress(w, "without rack-a")
	w.waitForStatus(1, fmt.Sprint(urls[0], "  rack-a  in service  no answer"))
	w.restart(nodes[0])
	w.restart(nodes[1])

	w.cli(0, "node", "drain", urls[0])
	w.waitForStatus(0, fmt.Sprint(urls[0], "  rack-a  draining"))
	eventually(w, "the other node of rack-a has taken over", spread)
	stop()
	for _, s := range l.kept {
		w.restore(s)
	}
}

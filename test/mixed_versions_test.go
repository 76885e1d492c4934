package test

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// The previous version refuses a holder that has a tag, and a boot keeps its holder. So a host that
// registers in the middle of an upgrade gets no tag, even if the old nodes are silent at that moment.
func TestAHostThatRegistersDuringAnUpgradeCanUseEveryShard(t *testing.T) {
	t.Parallel()
	previous := buildPrevious(t)
	w := enter(t, localtest.Start(t, local.Options{
		Nodes: 2, Shards: 2, SaveNode: saveWithoutDefaults,
		NodeBinary: func(config.Node) string { return previous },
		Configure:  func(_ int, c *config.Node) { c.Replicas = 1 },
	}))
	snapshots := w.publishOnEveryShard()
	nodes := w.cluster.Nodes()
	i := slices.IndexFunc(nodes, func(p *local.Process) bool { return p.URL == w.leaderOf(0) })
	first, second := nodes[i], nodes[1-i]
	w.expect(w.leaderOf(1) == second.URL, "one node that has both shards")
	upgrade := func(node *local.Process) {
		node.Stop()
		node.Command[0] = localtest.Binary(w)
		w.restart(node)
	}
	hosts := []*client.Host{w.host}
	register := func(name string) (tagged bool) {
		host := w.register(name, "first")
		hosts = append(hosts, host)
		id, err := ids.ParseHolder(host.ID())
		w.check(err)
		return id.TaggedFor(name)
	}
	wantAllServed := func() {
		w.Helper()
		for _, w.host = range hosts {
			for _, s := range snapshots {
				w.pin(s.Id)
			}
		}
	}

	second.Stop()
	upgrade(first)
	register("while the old node is down")
	w.restart(second)
	wantAllServed()
	first.Stop()
	w.restart(first)
	register("while the old node is up")
	wantAllServed()

	upgrade(second)
	eventually(w, "new holders have tags", func() bool { return register(token()) })
	wantAllServed()
	w.run(w.command(previous, "push", "disk="+w.file(noise(100))), 0)

	// Once all nodes have been upgraded, one that is down keeps nobody from a tag.
	second.Stop()
	first.Stop()
	w.restart(first)
	w.expect(register("after the upgrade"), "a holder with no tag")
}

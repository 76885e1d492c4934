package test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

type scenario struct {
	name string
	run  func(*world)
}

// play runs scenarios one after another on one cluster.
func play(t *testing.T, nodes, shards int, scenarios []scenario) {
	t.Parallel()
	cluster := startCluster(t, nodes, shards, time.Hour)
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) { s.run(enter(t, cluster)) })
	}
}

func TestThreeNodes(t *testing.T) {
	play(t, 3, 4, []scenario{
		{"PopularTemplateSpreadsAndAllGoes", popularTemplate}, // first, because it wants an empty cluster
		{"EveryCallOnEveryNode", everyCallOnEveryNode},
		{"ErrorReasons", errorReasons},
		{"MalformedRequests", malformedRequests},
		{"WrongBytes", wrongBytes},
		{"FenceOnEveryShard", fenceOnEveryShard},
		{"Paging", paging},
		{"AbandonedRequests", abandonedRequests},
		{"Strays", orphans},
		{"CLI", cliSession},
		{"CLIExitCodes", cliExitCodes},
		{"Guides", guides},
		{"PauseAndDryRun", pauseAndDryRun},
		{"FsckFindsALoss", fsckFindsALoss},
	})
}

func TestOneNode(t *testing.T) {
	play(t, 1, 2, []scenario{
		{"Restart", oneNodeRestarts}, // first, because it wants an empty cluster
		{"EveryCall", everyCallOnEveryNode},
		{"WrongPlaces", wrongPlaces},
	})
}

func TestHostsAndUsers(t *testing.T) {
	play(t, 3, 3, []scenario{
		{"RequestsOnTheirWay", requestsOnTheirWay},
		{"FencedZombie", fencedZombie},
		{"Names", cliNames},
		{"Prune", cliPrune},
		{"KilledHostAgent", killedHostAgent},
		{"LeaderDiesWhileFencing", leaderDiesWhileFencing},
		{"NamesUnderFire", namesUnderFire},
	})
}

// Without the lease, a ticket holder's calls go on. TestOneCopyAnswersNothingWithoutItsRecord has the outage of a node that waits.
func TestStoreOutageOfNodesWithNoLease(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 2, Configure: func(i int, c *config.Node) {
		withoutLease(i, c)
		c.CacheMiB = 32
		c.Collector = config.Collector{TokenWindow: time.Hour, MarkRest: 200 * time.Millisecond, ReconcileRest: time.Second}
	}}))
	w.check(w.host.TakeTicket(w.ctx))
	storeOutage(w)
}

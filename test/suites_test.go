package test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/local"
)

type scenario struct {
	name string
	run  func(*world)
}

// play runs scenarios one after another on one cluster.
func play(t *testing.T, cluster *local.Cluster, scenarios []scenario) {
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) { s.run(enter(t, cluster)) })
	}
}

func TestThreeNodes(t *testing.T) {
	t.Parallel()
	play(t, startCluster(t, 3, 4, time.Hour), []scenario{
		{"PopularTemplateSpreadsAndAllGoes", popularTemplate}, // first, because it wants an empty cluster
		{"EveryCallOnEveryNode", everyCallOnEveryNode},
		{"ErrorReasons", errorReasons},
		{"MalformedRequests", malformedRequests},
		{"WrongBytes", wrongBytes},
		{"FenceOnEveryShard", fenceOnEveryShard},
		{"Paging", paging},
		{"AbandonedRequests", abandonedRequests},
		{"Strays", strays},
		{"CLI", cliSession},
		{"CLIExitCodes", cliExitCodes},
		{"Guides", guides},
		{"PauseAndDryRun", pauseAndDryRun},
		{"FsckFindsALoss", fsckFindsALoss},
	})
}

func TestOneNode(t *testing.T) {
	t.Parallel()
	play(t, startCluster(t, 1, 2, time.Hour), []scenario{
		{"Restart", oneNodeRestarts}, // first, because it wants an empty cluster
		{"EveryCall", everyCallOnEveryNode},
		{"StoreOutage", storeOutage},
		{"WrongPlaces", wrongPlaces},
	})
}

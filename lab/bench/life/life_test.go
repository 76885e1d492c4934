package life

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func mustRun(t *testing.T, c Case) *Result {
	t.Helper()
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	result, err := Run(t.Context(), Options{Case: c, Binary: localtest.LabBinary(t), Progress: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	result.Print(t.Output())
	if result.Violations > 0 {
		t.Fatal("a promise was broken")
	}
	return result
}

func TestARunDoesEveryLoadAndEvent(t *testing.T) {
	c := Case{
		Shards: 2, Hosts: 4, Schedulers: 2, Open: 4, Doomed: 4, Step: 2 * time.Second, Steps: 2, Patience: time.Minute, Loads: rates{},
		Events: []Event{
			{0, "storm", 10}, {0, "purge", 2},
			{time.Second, "kill", 1}, {3 * time.Second, "start", 1},
			{time.Second, "freeze-store", 1}, {3 * time.Second, "thaw-store", 1},
		},
	}
	for load := range loads {
		c.Loads[load] = []float64{10}
	}
	result := mustRun(t, c)
	for _, what := range []string{"life", "fork", "open", "checkpoint", "close", "delete", "name", "hot", "storm", "purge"} {
		if result.Calls[what].Served == 0 {
			t.Errorf("no %s was served", what)
		}
	}
	if result.ReadBack <= c.Open {
		t.Errorf("only %d sandboxes were read back", result.ReadBack)
	}
}

func TestAnIdleClusterIsMeasured(t *testing.T) {
	step := mustRun(t, Case{Nodes: 1, Shards: 1, Step: 4 * time.Second}).Steps[0]
	if node := step.Nodes[0]; node.Cores == 0 || node.MiB == 0 || step.Store != nil && step.Store.Dollars == 0 {
		t.Errorf("the node is %+v, and the store %+v", node, step.Store)
	}
}

func TestTheCasesAreValidAtAnyScale(t *testing.T) {
	for _, c := range Cases {
		for _, factor := range []float64{0.001, 1, 10} {
			if err := c.Scaled(factor).WithDefaults().Validate(); err != nil {
				t.Errorf("%s at %v: %v", c.Name, factor, err)
			}
		}
	}
}

func TestOnlyAFailureThatSaysToTryAgainIsNoViolation(t *testing.T) {
	layer := func(id, sum string) *api.Layer { return &api.Layer{Id: id, Spec: &api.LayerSpec{Sha256: sum}} }
	chain := []*api.Layer{layer("a", "1"), layer("b", "2")}
	for err, want := range map[error]bool{
		checkChain("s", chain[:1], chain):                               true,
		checkChain("s", []*api.Layer{chain[0], layer("b", "3")}, chain): true,
		checkChain("s", []*api.Layer{chain[0], layer("c", "2")}, chain): true,
		fmt.Errorf("reading: %w", client.ErrMissing):                    true,
		api.Errorf(api.SandboxTaken, "no"):                              true,
		api.Errorf(api.Overloaded, "later"):                             false,
		context.DeadlineExceeded:                                        false,
		errors.New("connection refused"):                                false,
	} {
		var r record
		r.note("call", time.Now(), err)
		if got := r.violations == 1; got != want {
			t.Errorf("%v counts as a violation: %v", err, got)
		}
	}
}

package test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// exitsWell runs a command that may be refused.
func (w *world) exitsWell(args ...string) bool {
	output, err := w.command(localtest.Binary(w), args...).CombinedOutput()
	w.Logf("tidemark %v: %v\n%s", args, err, output)
	return err == nil
}

func TestSettingOneLimitOfAQuotaUndoesNoOther(t *testing.T) {
	t.Parallel()
	var overtake atomic.Pointer[func()]
	w := startIntercepted(t, func(reply http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path == api.TenantServiceSetQuotaProcedure {
			if run := overtake.Swap(nil); run != nil {
				(*run)()
			}
		}
		node.ServeHTTP(reply, r)
	})
	confirmed := make(chan bool, 1)
	team := &api.QuotaScope{Scope: &api.QuotaScope_Namespace{Namespace: "team"}}
	// A second command could take over a second to start, after which the first is rightly refused as late.
	overtake.Store(new(func() {
		_, err := w.sdk.SetLimits(w.ctx, team, &api.Quota{Snapshots: new(int64(100))}, []string{"snapshots"})
		confirmed <- err == nil
	}))
	w.cli(0, "quota", "set", "--namespace", "team", "--bytes", "1GiB")
	w.expect(overtake.Load() == nil && <-confirmed, "the other change not to succeed")
	own := ask(w, w.sdk.Raw().GetQuota, &api.GetQuotaRequest{Scope: team}).Own
	if own.GetBytes() != 1<<30 || own.GetSnapshots() != 100 {
		t.Errorf("both limits were confirmed, and the quota is {%v}", own)
	}
}

func TestMayStopCountsTheVotersOfAClusterThatHasGrown(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) { c.Replicas = 3 }}))
	for range 2 {
		w.check(failure(w.cluster.AddNode()))
	}
	awaitReady := func(want int) {
		eventually(w, fmt.Sprint(want, " replicas are ready"), func() bool {
			status, _ := w.sdk.Raw().GetStatus(w.ctx, &api.GetStatusRequest{})
			ready := 0
			for _, node := range status.GetNodes() {
				if slices.ContainsFunc(node.Replicas, (*api.ReplicaStatus).GetReady) {
					ready++
				}
			}
			return ready == want
		})
	}
	awaitReady(3)
	nodes := w.cluster.Nodes()
	nodes[2].Kill()
	awaitReady(2)
	if w.exitsWell("node", "may-stop", nodes[1].URL) {
		t.Errorf("a second node of three may stop")
	}
}

func TestToolsRefuseStoresInTheWrongOrder(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Stores: 2}))
	w.publish("", 1)
	settings, err := config.Load(w.cluster.Nodes()[0].Config)
	w.check(err)
	slices.Reverse(settings.Stores)
	file := filepath.Join(t.TempDir(), "node.toml")
	w.check(settings.Save(file))
	if w.exitsWell("backup", "list", "--config", file) {
		t.Errorf("backup list accepts a file that every node refuses")
	}
	if w.exitsWell("doctor", "--config", file) {
		t.Errorf("doctor passes a file that every node refuses")
	}
}

// The stalled node may be back in a moment, and then needs this one for a majority.
func TestMayStopGoesOnRefusingWhenAnotherNodeStalls(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 1}))
	nodes := w.cluster.Nodes()
	nodes[2].Kill()
	nodes[1].Freeze()
	defer nodes[1].Thaw()
	if w.exitsWell("node", "may-stop", "--config", nodes[0].Config, "--wait", "5s") {
		t.Errorf("a node may stop, beside one that is dead and one that stalls")
	}
}

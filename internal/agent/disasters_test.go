package agent_test

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/lab/storetap"
	"github.com/tidemark/tidemark/lab/torture/proxy"
)

func startReplicatedFleet(t *testing.T) *fleet { return startFleetWith(t, withoutLease) }

func startFleetWith(t *testing.T, set func(*config.Node)) *fleet {
	return startWorldWith(t, open, local.Options{Nodes: 3, Shards: 2, Configure: func(_ int, c *config.Node) { set(c) }}).startFleet()
}

func (w *world) start(nodes ...*local.Process) {
	for _, node := range nodes {
		w.check(node.Start())
	}
}

func (w *world) destroy(nodes ...*local.Process) {
	for _, node := range nodes {
		node.Kill()
		w.check(os.RemoveAll(node.Dir))
	}
}

// rollBack puts their copies in the place of some nodes' directories.
func (w *world) rollBack(nodes ...*local.Process) {
	w.destroy(nodes...)
	for _, node := range nodes {
		w.check(os.Rename(node.Dir+".old", node.Dir))
	}
}

// startUnshippedVMs starts VMs whose holds only the running nodes' disks have, and then kills all nodes.
func (t *trial) startUnshippedVMs() {
	t.refusingHeads.Store(true)
	t.startVMs()
	t.killNodes()
	t.refusingHeads.Store(false)
}

func TestAFleetNeedsNoOperatorAfterOrdinaryFaults(t *testing.T) {
	f := startReplicatedFleet(t)
	nodes := f.cluster.Nodes()
	f.survive("PowerCut", func(t *trial) {
		t.startUnshippedVMs()
		t.start(nodes...)
	})
	f.survive("OldDiskBesideAnAbsentVoter", func(t *trial) {
		nodes[2].Kill()
		t.awaitRounds()
		t.refusingHeads.Store(true)
		t.copyRunningDir(nodes[1])
		t.startUnshippedVMs()
		t.rollBack(nodes[1])
		t.start(nodes[1:]...)
	})
	f.survive("RestartBesideADeadNode", func(t *trial) {
		t.startVMs()
		nodes[1].Kill()
		t.start(nodes[1])
	})
	f.survive("PowerCutBesideADeadNode", func(t *trial) {
		t.startUnshippedVMs()
		t.start(nodes[1:]...)
	})
	f.finish()
}

// copyRunningDir copies one node's directory as a snapshot of its volume would.
func (w *world) copyRunningDir(node *local.Process) {
	node.Freeze()
	defer node.Thaw()
	w.check(exec.Command("cp", "-a", node.Dir, node.Dir+".old").Run())
}

func TestAFleetLosesNothingWithTheCatalogsDisks(t *testing.T) {
	f := startReplicatedFleet(t)
	nodes := f.cluster.Nodes()
	f.survive("AllDestroyed", func(t *trial) {
		t.startUnshippedVMs()
		t.destroy(nodes...)
		t.startAndRecover()
	})
	f.survive("TwoOfThreeDestroyed", func(t *trial) {
		nodes[0].Kill()
		t.awaitRounds()
		t.startUnshippedVMs()
		t.destroy(nodes[1:]...)
		t.startAndRecover()
	})
	f.survive("AllRolledBack", func(t *trial) {
		t.copyRunningDirs()
		t.awaitRounds()
		t.startUnshippedVMs()
		t.rollBack(nodes...)
		t.startAndRecover()
	})
	f.finish()
}

func (w *world) execSQL(statements ...string) {
	w.Helper()
	db, err := pgx.Connect(w.ctx, w.cluster.DatabaseURL(w.cluster.Databases()[0]))
	w.check(err)
	_, err = db.Exec(w.ctx, strings.Join(statements, ";"))
	w.check(errors.Join(err, db.Close(w.ctx)))
}

func TestAFleetLosesNothingWithItsDatabase(t *testing.T) {
	f := startWorldWith(t, open, local.Options{Nodes: 1, Shards: 2, Engine: config.EnginePostgres}).startFleet()
	node := f.cluster.Nodes()[0]
	recoverAfter := func(t *trial, statements ...string) {
		t.startVMs()
		node.Kill()
		t.execSQL(statements...)
		t.run("recover", "--config", node.Config, "--yes")
		t.start(node)
	}
	f.survive("Crash", func(t *trial) {
		t.startVMs()
		node.Kill()
		t.start(node)
	})
	f.survive("RolledBack", func(t *trial) {
		t.execSQL("CREATE TABLE dump_0 AS TABLE tidemark.rows_0", "CREATE TABLE dump_1 AS TABLE tidemark.rows_1")
		t.awaitRounds()
		recoverAfter(t, "TRUNCATE tidemark.rows_0, tidemark.rows_1", "INSERT INTO tidemark.rows_0 TABLE dump_0", "INSERT INTO tidemark.rows_1 TABLE dump_1")
	})
	f.survive("Destroyed", func(t *trial) { recoverAfter(t, "DROP SCHEMA tidemark CASCADE") })
	f.finish()
}

// addSuccessors starts three new nodes, and returns the command of an operator who takes all others for gone.
func (w *world) addSuccessors() (command []string) {
	command = []string{"recover", "--yes"}
	for _, node := range w.cluster.Nodes() {
		command = append(command, "--without", node.URL)
	}
	var join []string
	for range 3 {
		fresh, err := w.cluster.AddNode(join...)
		w.check(err)
		join = append(join, fresh.URL)
		command = append(command, "--node", fresh.URL)
	}
	return command
}

func TestAFleetLosesNothingIfTheOldClusterWakes(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"DuringTheRecovery", "Afterwards"} {
		t.Run(when, func(t *testing.T) {
			f := startReplicatedFleet(t)
			f.survive(when, func(t *trial) {
				t.refusingHeads.Store(true)
				t.startVMs()
				var recovering sync.WaitGroup
				defer recovering.Wait()
				for _, node := range t.cluster.Nodes() {
					node.Freeze()
					defer node.Thaw()
				}
				t.refusingHeads.Store(false)
				command := t.addSuccessors()
				if when == "Afterwards" {
					t.run(command...)
					return
				}
				recovering.Go(func() { _, _ = t.tidemark(command...) }) // The other shard's recovery may be refused.
				t.eventually("a shard is claimed", func() bool {
					return slices.ContainsFunc(t.cluster.Nodes()[3:], func(node *local.Process) bool {
						log, _ := os.ReadFile(node.Log)
						return strings.Contains(string(log), "the shard regroups")
					})
				})
			})
			f.finish()
		})
	}
}

// wantWaitingFor requires that the shard answers nothing while a node is absent.
func (t *trial) wantWaitingFor(node *local.Process) {
	t.awaitStatus(node.URL)
	_, _, err := t.sdk.Snapshot(t.within(8*time.Second), t.snapshot) // A regrouping would take half of that.
	t.wantError("a call to a shard that must wait", err, api.Unavailable)
	t.awaitStatus("tidemark recover")
}

func TestARestartThatCouldLoseAHoldWaits(t *testing.T) {
	f := startDoubting(t).startFleet()
	nodes := f.cluster.Nodes()
	f.survive("OnAnEmptyDisk", func(t *trial) {
		nodes[2].Kill()
		t.awaitRounds()
		t.startUnshippedVMs()
		t.destroy(nodes[1])
		t.start(nodes[1:]...)
		t.wantWaitingFor(nodes[0])
		t.run("recover", "--yes", "--without", nodes[0].URL)
	})
	f.start(nodes[0])
	f.awaitStatus("All is well")
	f.finish()
}

// startCuttingTap returns a way to the bucket, and a switch that closes it to nodes but not to hosts.
func startCuttingTap(t *testing.T) (*storetap.Tap, *atomic.Bool) {
	var cutOff atomic.Bool
	tap := &storetap.Tap{Request: func(out http.ResponseWriter, r *http.Request, store http.Handler) {
		if cutOff.Load() && !storetap.Presigned(r) {
			http.Error(out, "the test says no", http.StatusServiceUnavailable)
			return
		}
		store.ServeHTTP(out, r)
	}}
	t.Cleanup(tap.Close)
	return tap, &cutOff
}

// The old nodes reach neither the bucket nor their successors, and go on granting with no lease. No agent hears of the recovery meanwhile.
func TestAFleetOutlastsARecoveryBesideARunningMajority(t *testing.T) {
	tap, cutOff := startCuttingTap(t)
	network := proxy.New(1, nil)
	t.Cleanup(network.Close)
	var names []string
	f := startWorldWith(t, open, local.Options{
		Nodes: 3, Shards: 1,
		Front: func(name, listen string) (string, error) {
			names = append(names, name)
			return network.FrontNode(name, listen)
		},
		Configure: func(i int, c *config.Node) {
			if i < 3 {
				withoutLease(c)
				c.Stores[0].URL, _ = tap.Start(c.Stores[0].URL) // The node would not start without a URL.
			}
		},
	}).startFleet()
	cut := func(from, to []string) (end func()) { return network.Cut(proxy.Cut{From: from, To: to, Reset: true}) }
	f.survive("MistakenRecovery", func(t *trial) {
		old := slices.Clone(names)
		successors := []string{"node4", "node5", "node6"}
		clients := []string{proxy.Clients}
		cutOff.Store(true)
		defer cutOff.Store(false)
		defer cut(old, successors)()
		defer cut(successors, old)()
		t.startVMs()

		hearOld := cut(clients, old)
		t.run(t.addSuccessors()...)
		if !slices.Equal(names[3:], successors) {
			t.Fatalf("the nodes are called %v", names)
		}
		sdk, err := client.New(client.Config{Nodes: t.cluster.File().URLs()})
		t.check(err)
		defer sdk.Close(t.ctx)
		t.check(sdk.DeleteSnapshot(t.ctx, t.snapshot))
		t.awaitStatus(`host "web-1"`)
		hearOld()
		t.startVMs()

		defer cut(clients, successors)()
		t.eventually("a client that knows the new group has rejected the old one's answer", func() bool {
			_, _, err := sdk.Snapshot(t.within(time.Second), t.snapshot)
			t.wantError("reading a deleted snapshot from deposed nodes", err, api.Unavailable)
			return strings.Contains(err.Error(), "have recovered since")
		})
	})
	f.finish()
}

func TestAFleetOutlastsAnOutageOfTheBucket(t *testing.T) { outlastOutage(t, 3*time.Second) }

func outlastOutage(t *testing.T, length time.Duration) {
	f := startFleetWith(t, func(*config.Node) {})
	f.survive("Outage", func(t *trial) {
		t.startVMs()
		store := t.cluster.Stores()[0]
		store.Kill()
		for began, tries := time.Now(), 0; tries == 0 || time.Since(began) < length; tries++ {
			_, err := t.sdk.Raw().ConfirmGroup(t.within(time.Second), &api.ConfirmGroupRequest{})
			t.wantError("a call that needs the bucket", err, api.Unavailable)
		}
		t.eventually("a command says that the bucket is down", func() bool {
			output, err := t.tidemark("name", "set", "app:latest", t.template, "--timeout", "2s")
			if err == nil {
				t.Fatal("a name was set while the bucket is down")
			}
			return strings.Contains(output, "bucket")
		})
		t.start(store)
	})
	_, _ = f.tidemark("name", "remove", "app:latest") // A call that has failed may still take effect.
	f.finish()
}

//go:build hardship

package test

import (
	"net/http"
	"os"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// An uncleanUpgrade follows the messages and the manual after an earlier version has ended badly.
type uncleanUpgrade struct {
	*upgrade
	stallsScans   atomic.Bool
	stalledShards atomic.Uint32 // a bit for each
}

func beginUncleanUpgrade(t *testing.T, previous string) *uncleanUpgrade {
	u := &uncleanUpgrade{}
	scan := regexp.MustCompile(`^layers/[^/]+/(\d)/`)
	tap := &storetap.Tap{Request: func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if shard := scan.FindStringSubmatch(r.URL.Query().Get("prefix")); shard != nil && u.stallsScans.Load() {
			u.stalledShards.Or(1 << (shard[1][0] - '0'))
			http.Error(w, "the test says no", http.StatusServiceUnavailable)
			return
		}
		store.ServeHTTP(w, r)
	}}
	w := enter(t, localtest.Start(t, local.Options{
		Nodes: 3, Shards: 3, NodeBinary: func(config.Node) string { return previous }, SaveNode: saveWithoutDefaults,
		Configure: func(i int, c *config.Node) {
			quickPasses(i, c)
			c.Stores[0].URL = startTap(t, tap, c.Stores[0].URL)
		},
	}))
	u.upgrade = &upgrade{world: w, previous: previous}
	u.linked = u.popularOn(1)
	child := u.publishOn(2, u.linked[0].Head)
	u.delete(u.linked...) // Only the link keeps the root.
	u.linked = []saved{child}
	u.disk = noise(100_000)
	u.files = u.previousCLI("push", "disk="+u.file(u.disk))
	u.previousCLI("name", "set", "app:latest", u.files)
	u.check(u.sdk.Fence(u.ctx, u.register("fenced-host", "first").ID(), "it was powered off"))
	return u
}

func (u *uncleanUpgrade) crashAndUpgrade() {
	u.killAll()
	u.stallsScans.Store(false)
	u.switchTo(localtest.Binary(u), u.cluster.Nodes()...)
}

func (u *uncleanUpgrade) awaitAdvice(parts ...string) {
	u.Helper()
	defer func() {
		status, _ := u.command(localtest.Binary(u), "status").CombinedOutput()
		u.Logf("%s", status)
	}()
	u.waitForStatus(1, parts...)
}

func (u *uncleanUpgrade) diskFlags() (flags []string) {
	for _, node := range u.cluster.Nodes() {
		flags = append(flags, "--disk", node.Dir)
	}
	return flags
}

func (u *uncleanUpgrade) salvageByTheManual(flags ...string) {
	u.killAll()
	for _, node := range u.cluster.Nodes() {
		node.Command[0] = localtest.Binary(u)
	}
	u.Log(u.cli(0, u.salvageArgs(u.cluster.Nodes()[0].Config, append(flags, "--yes")...)...))
	for _, node := range u.cluster.Nodes() {
		u.reconfigure(node, func(c *config.Node) { c.Hosts.WaitAfterSalvage = time.Second })
	}
	localtest.StartSalvaged(u, u.cluster)
	u.host = u.register(u.Name(), "first")
	u.cli(0, "fsck")
	u.cli(0, "gc", "accept-loss", "--yes")
	u.cli(0, "gc", "dry-run")
	u.resumeSalvaged()
}

func (u *uncleanUpgrade) wantWhole() {
	u.waitForStatus(0)
	u.waitForMarks()
	u.cli(0, "fsck")
	u.wantFiles("app:latest", map[string][]byte{"disk": u.disk})
	hold := u.pin(u.linked[0].Id)
	u.check(readAll(u.ctx, hold))
	u.check(hold.Release(u.ctx))
	u.delete(u.linked...)
	u.waitUntilGone(hold.Chain()...)
}

func TestUncleanUpgradeFromFormats8And9(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{"1d1ce3a", "902e18d1"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			u := beginUncleanUpgrade(t, localtest.BinaryAt(t, commit))
			u.killAll()
			u.wantUpgradeRefused(u.cluster.Nodes()[0], "stopped uncleanly")
			u.salvageByTheManual(u.diskFlags()...)
			u.wantWhole()
		})
	}
}

func TestUncleanUpgradeFromTheFirstRelease(t *testing.T) {
	t.Parallel()
	u := beginUncleanUpgrade(t, buildPrevious(t))
	u.killAll()
	u.wantUpgradeRefused(u.cluster.Nodes()[0], "stopped uncleanly")
	u.switchTo(u.previous, u.cluster.Nodes()...)
	u.publishOnEveryShard()
	node := u.cluster.Nodes()[0]
	u.check(node.Ready(u.within(timeout)))
	u.wantUpgradeRefusedUntilResumed()
	u.resumeAndUpgrade("--unclean-stop")
	u.wantWhole()
}

// orderRestore leaves the nodes off, with empty disks.
func (u *uncleanUpgrade) orderRestore() (backup string) {
	backup = u.previousCLI("backup", "take")
	u.killAll()
	nodes := u.cluster.Nodes()
	for _, node := range nodes {
		u.check(os.RemoveAll(node.Dir))
	}
	u.previousCLI("backup", "restore", backup, "--config", nodes[0].Config, "--yes", "--even-if-running")
	return backup
}

func TestUncleanUpgradeDuringARestore(t *testing.T) {
	t.Parallel()
	u := beginUncleanUpgrade(t, buildPrevious(t))
	u.orderRestore()
	u.stallsScans.Store(true)
	u.switchTo(u.previous, u.cluster.Nodes()...)
	eventually(u, "each restored shard looks for its layers", func() bool { return u.stalledShards.Load() == 0b111 })
	leader := u.leaderOf(0)
	u.killAll()
	u.stallsScans.Store(false)
	for _, node := range u.cluster.Nodes() {
		if node.URL == leader {
			u.wantUpgradeRefused(node, "has not been resumed")
		}
	}
	u.salvageByTheManual(u.diskFlags()...)
	u.wantWhole()
}

func TestUncleanUpgradeBeforeARestoreIsLoaded(t *testing.T) {
	t.Parallel()
	u := beginUncleanUpgrade(t, buildPrevious(t))
	backup := u.orderRestore()
	u.crashAndUpgrade()
	u.awaitAdvice("run tidemark recover")
	u.wantText(u.cli(1, "recover", "--yes", "--timeout", "5s"), "tidemark salvage --disk")
	u.killAll()
	refusal := u.cli(1, u.salvageArgs(u.cluster.Nodes()[0].Config, append(u.diskFlags(), "--yes", "--give-up-shard", "1,2")...)...)
	u.wantText(refusal, "--to "+backup) // The disks have only an empty shard 0.
	u.salvageByTheManual("--to", backup)
	u.wantWhole()
}

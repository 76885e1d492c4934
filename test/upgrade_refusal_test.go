package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
)

// wantUpgradeRefused starts today's program in place of a node that is off. It must exit, and leave the catalog's files as they are.
func (u *upgrade) wantUpgradeRefused(node *local.Process, why string) {
	u.Helper()
	before := filepath.Join(u.TempDir(), "before")
	mustRun(u.T, exec.Command("cp", "-a", node.Dir, before))
	u.wantText(u.cli(1, "serve", "--config", node.Config), "cannot be upgraded yet", why, "start the earlier version", "tidemark salvage --disk")
	if _, err := os.Stat(filepath.Join(before, "catalog")); err == nil {
		mustRun(u.T, exec.Command("diff", "-r", filepath.Join(before, "catalog"), filepath.Join(node.Dir, "catalog")))
	}
}

// wantUpgradeRefusedUntilResumed stops all nodes of the earlier version for that, and starts them again.
func (u *upgrade) wantUpgradeRefusedUntilResumed() {
	u.Helper()
	nodes := u.cluster.Nodes()
	for _, node := range nodes {
		node.Stop()
	}
	u.wantUpgradeRefused(nodes[0], "has not been resumed")
	u.switchTo(u.previous, nodes...)
}

// resumeAndUpgrade follows the advice of a refusal, once the earlier version runs again.
func (u *upgrade) resumeAndUpgrade(flags ...string) {
	u.Helper()
	eventually(u, "the earlier version has resumed deletion", func() bool {
		return u.command(u.previous, append([]string{"gc", "resume"}, flags...)...).Run() == nil
	})
	for _, node := range u.cluster.Nodes() { // Each must have caught up, since it goes by its own disk.
		node.Stop()
		u.restart(node)
	}
	u.upgradeAll()
}

// The first release confirmed calls of which the bucket knew nothing, so after its crash old disks look like the right ones.
func TestTheFirstReleaseIsUpgradedOnlyAfterACleanStop(t *testing.T) {
	t.Parallel()
	u := beginUpgrade(t, buildPrevious(t), config.EngineRaft)
	nodes := u.cluster.Nodes()
	held := u.publishOn(0, "")
	u.killAll()
	u.copyDirs(".old")
	u.switchTo(u.previous, nodes...)
	last, hold := u.publishOn(0, ""), u.pin(held.Id)
	u.killAll()

	u.swapDirs(".old")
	u.wantUpgradeRefused(nodes[0], "has stopped uncleanly")
	u.swapDirs(".old")
	u.switchTo(u.previous, nodes...)
	u.publishOnEveryShard()
	u.delete(held)
	u.resumeAndUpgrade("--unclean-stop")
	u.restore(last)
	u.waitForStatus(0)
	u.waitForMarks()
	u.check(readAll(u.ctx, hold))
	u.check(hold.Release(u.ctx))
	u.waitUntilGone(held.layers...)
}

// The first release ends the holds of the links that its restore has lost only after the resume.
func TestAnUnfinishedRestoreIsLeftToTheFirstRelease(t *testing.T) {
	t.Parallel()
	for _, engine := range []string{config.EngineRaft, config.EnginePostgres} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			u := beginUpgrade(t, buildPrevious(t), engine)
			nodes := u.cluster.Nodes()
			kept := u.popularOn(1)
			kept = append(kept, u.publishOn(0, ""), u.publishOn(2, kept[0].Head)) // The last needs a link.
			backup := u.previousCLI("backup", "take")
			u.killAll()
			for _, node := range nodes {
				u.check(os.RemoveAll(node.Dir))
			}
			if engine == config.EnginePostgres {
				u.execSQL("DROP SCHEMA tidemark CASCADE")
			}
			u.previousCLI("backup", "restore", backup, "--config", nodes[0].Config, "--yes", "--even-if-running")
			u.switchTo(u.previous, nodes...)
			u.host = u.register(u.Name(), "first")
			for _, s := range kept {
				u.restore(s)
			}

			for _, node := range nodes {
				u.check(node.Ready(u.within(timeout)))
			}
			u.wantUpgradeRefusedUntilResumed()
			u.resumeAndUpgrade("--restored", "--yes")
			u.delete(kept...)
			for _, s := range kept {
				u.waitUntilGone(s.layers...)
			}
		})
	}
}

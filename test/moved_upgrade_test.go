package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// An earlierMove is a stopped cluster of the last release, which has moved its shard from the first founder to a new node.
// The founders have their disks from before that move.
type earlierMove struct {
	*upgrade
	founders      []*local.Process
	before, after saved
	root          string // of the repository's objects, as a path
	oldRecord     []byte // the ownership record from before the move
}

func moveBeforeTheUpgrade(t *testing.T, nodes int, waitForStore string) *earlierMove {
	previous := buildPrevious(t)
	w := enter(t, localtest.Start(t, local.Options{
		Nodes: nodes, Shards: 1, NodeBinary: func(config.Node) string { return previous }, SaveNode: saveWithoutDefaults,
		Configure: func(_ int, c *config.Node) {
			c.Replicas = nodes
			c.WaitForStore = waitForStore
		},
	}))
	m := &earlierMove{upgrade: &upgrade{world: w, previous: previous}, founders: w.cluster.Nodes()}
	m.root = objectPath(w.store, "tidemark/"+w.topology().Repository)
	m.before = w.publish("", 1)
	m.copyDisksAndRecord()
	joiner, err := w.cluster.AddNode()
	w.check(err)
	w.check(joiner.Ready(w.within(timeout)))
	w.run(w.command(previous, "node", "drain", m.founders[0].URL), 0)
	m.after = w.publish("", 1)
	earlier := string(m.object("owners/0"))
	eventually(w, "the bucket has a later record, and the new members", func() bool {
		return string(m.object("owners/0")) != earlier && !strings.Contains(string(m.object("members/0.json")), m.founders[0].URL)
	})
	w.killAll()
	w.swapWithOld(m.founders)
	return m
}

// copyDisksAndRecord takes both from one moment. Disks that know of a later record would take the bucket for a copy.
func (m *earlierMove) copyDisksAndRecord() {
	for _, node := range m.founders {
		node.Freeze()
		defer node.Thaw()
	}
	time.Sleep(300 * time.Millisecond) // A thread stops only when its system call is over.
	m.copyDirs(".old")
	m.oldRecord = m.object("owners/0")
}

func (m *earlierMove) object(name string) []byte {
	data, err := os.ReadFile(m.root + "/" + name)
	m.check(err)
	return data
}

// removeList leaves the bucket as the versions did that stored no member list.
func (m *earlierMove) removeList() {
	m.check(os.Remove(m.root + "/members/0.json"))
	m.check(os.Remove(m.root + "/listed/0"))
}

// takeRecordBack leaves the bucket as a crash does that comes between a move and the next record.
func (m *earlierMove) takeRecordBack() { m.check(os.WriteFile(m.root+"/owners/0", m.oldRecord, 0o600)) }

// hide applies a change to the bucket's traces of the move, and returns the function that undoes it.
// The real disks know that they wrote the record, and after a crash they need the list.
func (m *earlierMove) hide(change func(*earlierMove)) (undo func()) {
	latest := map[string][]byte{}
	for _, name := range []string{"owners/0", "members/0.json", "listed/0"} {
		latest[name] = m.object(name)
	}
	change(m)
	return func() {
		for name, data := range latest {
			m.check(os.WriteFile(m.root+"/"+name, data, 0o600))
		}
	}
}

// Either of the bucket's two traces of the move must keep the old disks from starting a second history.
// All answers have waited for the bucket, or else the crash alone would have the upgrade refused.
func TestOldDisksOfAShardThatMovedBeforeTheUpgradeWait(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*earlierMove){
		"UnderTheRecord":     (*earlierMove).removeList,
		"UnderTheMemberList": (*earlierMove).takeRecordBack,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := moveBeforeTheUpgrade(t, 3, config.WaitAlways)
			undo := m.hide(change)
			m.switchTo(localtest.Binary(m), m.founders...)
			m.waitForStatus(1, "names a commit that no voter's disk has")
			m.wantText(m.cli(1, "recover", "--yes"), "bring back the others", "tidemark salvage")

			m.swapWithOld(m.founders)
			undo()
			m.switchTo(localtest.Binary(m), m.cluster.Nodes()...)
			m.restore(m.before)
			m.restore(m.after)
		})
	}
}

func TestOldDisksAreNotUpgradedAfterACrashThatHasLeftNoTraceOfAMove(t *testing.T) {
	t.Parallel()
	m := moveBeforeTheUpgrade(t, 3, config.Default().WaitForStore)
	undo := m.hide(func(m *earlierMove) {
		m.removeList()
		m.takeRecordBack()
	})
	m.wantUpgradeRefused(m.founders[0], "has stopped uncleanly")

	m.swapWithOld(m.founders)
	undo()
	m.switchTo(m.previous, m.cluster.Nodes()...)
	m.restore(m.after)
	m.resumeAndUpgrade("--unclean-stop")
	m.restore(m.before)
	m.restore(m.after)
}

// If the later disks are gone for good, a salvage must still start the old ones.
func TestOldDisksFromBeforeTheUpgradeCanBeSalvaged(t *testing.T) {
	t.Parallel()
	m := moveBeforeTheUpgrade(t, 1, config.Default().WaitForStore)
	m.switchTo(localtest.Binary(m), m.founders...)
	m.waitForStatus(1, "names a commit that no voter's disk has")
	m.cluster.Nodes()[1].Command[0] = localtest.Binary(m) // The joiner starts empty.
	m.salvageDisks(m.founders...)
	m.restore(m.before)
	m.founders[0].Kill()
	m.restart(m.founders[0])
	m.restore(m.before)
}

// With neither trace, the old disk starts a second history. The real replica's files are then the only copy of its commits.
func TestASecondHistoryDeletesNoFilesOfTheFirst(t *testing.T) {
	t.Parallel()
	m := moveBeforeTheUpgrade(t, 1, config.Default().WaitForStore)
	m.removeList()
	m.takeRecordBack()
	m.switchTo(localtest.Binary(m), m.founders...)
	m.publish("", 1)
	joiner := m.cluster.Nodes()[1]
	m.switchTo(localtest.Binary(m), joiner)
	eventually(m.world, "the real replica's files are set aside for good", func() bool {
		var kept bool
		_ = filepath.WalkDir(joiner.Dir, func(path string, _ os.DirEntry, _ error) error { // Files come and go meanwhile.
			kept = kept || strings.Contains(path, "given-up-") && filepath.Base(path) == "rows"
			return nil
		})
		return kept
	})
}

package agent_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/agenttest"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func (w *world) backUp() string {
	w.Helper()
	return strings.Fields(w.run("backup", "take"))[0]
}

// restore replaces the cluster's one node by one that starts from a backup.
func (w *world) restore(backup string) {
	w.Helper()
	node := w.cluster.Nodes()[0]
	node.Kill()
	w.check(os.RemoveAll(node.Dir))
	w.run("backup", "restore", backup, "--config", node.Config, "--yes")
	w.check(node.Start())
	w.check(node.Ready(w.ctx))
	w.run("fsck")
}

func (w *world) chainOf(snapshot string) []*api.Layer {
	w.Helper()
	found, err := w.sdk.Raw().GetSnapshot(w.ctx, &api.GetSnapshotRequest{Snapshot: snapshot})
	w.check(err)
	return found.Chain
}

func (w *world) isStored(l *api.Layer) bool {
	store := w.cluster.File().Stores()[0]
	_, err := os.Stat(filepath.Join(store.Dir, store.Bucket, l.Key))
	return err == nil
}

func (h host) isHolding(snapshot string) bool {
	chain := h.w.chainOf(snapshot)
	for hold, err := range h.w.sdk.Host(h.Status().Holder).Holds(h.w.ctx) {
		if err == nil && hold.Layer == chain[len(chain)-1].Id {
			return true
		}
	}
	return false
}

func TestVolumesOutliveARestoreOfTheCatalog(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	holder := h.Status().Holder
	contents := map[string]files{}
	open := func(name string) *api.Volume {
		contents[name] = files{"disk": noise(mib)}
		return h.open(name, w.push(contents[name]))
	}
	write := func(name string, offset int) {
		w.writeAt(h.Path(name, "disk"), contents[name]["disk"], noise(page), offset)
	}

	// The backup has all of the first volume, and the first layer of the second. It has the
	// layer of the third but not its hold. It has nothing of the last, and neither has the cache.
	open("in-backup")
	first := open("checkpointed").Snapshot
	contents["lost-hold"] = files{"disk": noise(mib)}
	unheld := w.push(contents["lost-hold"])
	backup := w.backUp()
	h.open("lost-hold", unheld)
	var lost []*api.Layer
	for i := range 3 {
		write("checkpointed", i*page)
		lost = w.chainOf(h.checkpoint("checkpointed"))[1:]
	}
	lost = append(lost, w.chainOf(open("lost-chain").Snapshot)...)
	for name := range contents {
		write(name, 8*page)
	}

	w.restore(backup)
	h.Await("the host has registered again", func(s *api.GetAgentStatusResponse) bool { return s.Holder != holder })
	w.eventually("the lost hold is replaced", func() bool { return h.isHolding(unheld) })
	h.awaitProblem("agent_volume_failed")
	w.check(w.sdk.DeleteSnapshot(w.ctx, unheld))
	w.run("gc", "accept-loss", "--yes")
	saved := map[string]string{}
	for _, name := range []string{"in-backup", "checkpointed", "lost-chain"} {
		write(name, 9*page)
		saved[name] = h.checkpoint(name)
	}
	h.Await("no problem is left", func(s *api.GetAgentStatusResponse) bool { return len(s.Problems) == 0 })
	w.run("gc", "resume", "--restored", "--yes")
	w.eventually("the lost layers are deleted", func() bool { return !slices.ContainsFunc(lost, w.isStored) })

	for name, snapshot := range saved {
		w.wantSnapshot(snapshot, contents[name])
	}
	h.KillServer()
	for name, content := range contents {
		w.wantFile(h.Path(name, "disk"), content["disk"])
		write(name, 10*page)
		w.wantSnapshot(h.checkpoint(name), content)
		h.close(name)
	}
	// The second volume's first hold was released after the backup, so the restore has brought it back.
	w.eventually("only that hold is left", func() bool { return w.holds(h.Status().Holder) == 1 && h.isHolding(first) })
}

// The agent is away during the restore, so it has only its cache to save the volume from.
func TestAnAgentThatStartsAfterARestoreSavesWhatItHas(t *testing.T) {
	w := newWorld(t, 1)
	backup := w.backUp()
	h := w.startHost()
	holder := h.Status().Holder
	content := files{"disk": make([]byte, mib)}
	h.create("vm", map[string]int64{"disk": mib})
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)
	h.checkpoint("vm")
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), page)
	h.KillAll()

	w.restore(backup)
	h.start()
	h.Await("the host has registered again", func(s *api.GetAgentStatusResponse) bool { return s.Holder != holder })
	w.wantSnapshot(h.checkpoint("vm"), content)
}

func TestARestoreLiftsNoFenceThatTheBackupHas(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"disk": mib})
	holder := h.Status().Holder
	h.KillAll()
	w.check(w.sdk.Fence(w.ctx, holder, "a test"))
	w.restore(w.backUp())
	h.start()
	h.awaitProblem("agent_fenced")
}

func TestAnAgentSavesNothingInAnotherRepository(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"disk": mib})
	h.KillAll()

	other := localtest.Start(t, local.Options{Nodes: 1, Shards: 1})
	moved := host{agenttest.New(t, other), w}
	w.check(exec.Command("cp", "-a", h.State, moved.State).Run())
	moved.start()
	moved.awaitProblem("agent_wrong_repository")
	moved.wantRefusal(3, "the nodes of another repository", "checkpoint", "vm")
}

// Only a fork keeps the layer that is left, so the catalog has no key for it, and the volume must bring one.
func TestAVolumeBuildsOnASurvivorThatHasNoSnapshot(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	holder := h.Status().Holder
	content := files{"disk": noise(mib)}
	template := w.push(content)
	root := w.chainOf(template)[0]
	h.open("fork", template)
	w.writeAt(h.Path("fork", "disk"), slices.Clone(content["disk"]), noise(page), 0)
	h.checkpoint("fork")
	h.close("fork")
	w.eventually("the fork's holds are released", func() bool { return w.holds(holder) == 0 })
	backup := w.backUp()
	h.open("vm", template)
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)
	h.checkpoint("vm")

	w.restore(backup)
	h.Await("the host has registered again", func(s *api.GetAgentStatusResponse) bool { return s.Holder != holder })
	w.check(w.sdk.DeleteSnapshot(w.ctx, template))
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), page)
	saved := h.checkpoint("vm")
	w.wantSnapshot(saved, content)
	if w.chainOf(saved)[0].Id != root.Id {
		t.Error("the checkpoint does not share the template's layer")
	}
}

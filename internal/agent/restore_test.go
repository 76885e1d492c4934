package agent_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/agenttest"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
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
	w.startFrom(backup)
	w.run("fsck")
}

// startFrom is restore, without waiting for the recovery.
func (w *world) startFrom(backup string) {
	w.Helper()
	localtest.Salvage(w, w.cluster, "--to", backup)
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

// startHostWithCredential starts an agent in a world that has certificates.
func (w *world) startHostWithCredential() host {
	credential := filepath.Join(w.TempDir(), "host.pem")
	w.run("certs", "issue", "host", "web-17", "--dir", w.cluster.Authority(), "--out", credential)
	return w.startHost("--host", "web-17", "--credential", credential)
}

func TestVolumesOutliveARestoreOfTheCatalog(t *testing.T) {
	t.Run("Plain", func(t *testing.T) {
		w := newWorld(t, 1)
		outliveARestore(w, w.startHost())
	})
	t.Run("TLS", func(t *testing.T) {
		w := startWorld(t, 1, withCertificates)
		outliveARestore(w, w.startHostWithCredential())
	})
}

func outliveARestore(w *world, h host) {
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
	open("checkpointed")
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
	// The second volume's first hold was released after the backup, so the restore had brought it back.
	w.eventually("no hold is left", func() bool { return w.holds(h.Status().Holder) == 0 })
}

// awaitAtRisk waits until the agent names exactly these volumes as at risk.
func (h host) awaitAtRisk(want ...string) {
	h.w.Helper()
	h.Await(fmt.Sprint("the volumes at risk to be ", want), func(s *api.GetAgentStatusResponse) bool {
		var named []string
		for _, p := range s.Problems {
			if p.Kind == "agent_volume_at_risk" {
				name, _, _ := strings.Cut(strings.TrimPrefix(p.What, "volume "), ":")
				named = append(named, name)
			}
		}
		slices.Sort(named)
		return slices.Equal(named, want)
	})
}

// wantResumeRefused checks that deletion cannot resume, once the catalog has heard of a volume at risk.
func (w *world) wantResumeRefused(flags ...string) {
	w.Helper()
	w.eventually("the catalog has heard of the volume", func() bool {
		status, _ := w.tidemark("status") // it fails if there are problems
		return strings.Contains(status, "agent_volume_at_risk")
	})
	w.eventually("gc resume says why it waits", func() bool {
		output, err := w.tidemark(append([]string{"gc", "resume", "--timeout", "5s"}, flags...)...)
		// The command reports only its last try, which its own timeout may have cut off.
		_, lastTry, _ := strings.Cut(output, "the last try said: ")
		wasCutOff := strings.HasSuffix(lastTry, "context deadline exceeded") || strings.HasSuffix(lastTry, "no reply in time")
		if err == nil || !wasCutOff && !strings.Contains(output, "could destroy volumes") {
			w.Fatalf("gc resume did not wait for the volume: %v\n%s", err, output)
		}
		return !wasCutOff
	})
}

// A server that has just started does not know yet which holds are lost, and must not say that none is.
func TestAVolumeStaysAtRiskWhenItsAgentRestarts(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	backup := w.backUp()
	content := files{"disk": noise(mib)}
	h.open("vm", w.push(content))
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)
	w.restore(backup)
	w.wantResumeRefused("--restored", "--yes")

	resumed := make(chan struct{})
	go func() {
		for {
			_, err := w.sdk.Raw().ResumeCollector(w.ctx, &api.ResumeCollectorRequest{Restored: true})
			if err == nil || w.ctx.Err() != nil {
				close(resumed)
				return
			}
			time.Sleep(10 * time.Millisecond)
		}
	}()
	h.KillServer()
	h.awaitAtRisk("vm")
	select {
	case <-resumed:
		t.Fatal("deletion has resumed while the volume is at risk")
	case <-time.After(3 * time.Second):
	}
	h.checkpoint("vm")
	<-resumed
	w.wantSnapshot(h.checkpoint("vm"), content)
}

// freeze stops the agent's server until thaw is called.
func (h host) freeze() (thaw func()) {
	pid := int(h.Status().ServerPid)
	h.w.check(syscall.Kill(pid, syscall.SIGSTOP))
	thaw = sync.OnceFunc(func() { _ = syscall.Kill(pid, syscall.SIGCONT) }) // it may have been killed
	h.w.Cleanup(thaw)
	return thaw
}

// The agent reports no risk just after its silence, because it has not looked yet.
func TestDeletionWaitsForAnAgentThatIsSilentThroughARestore(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startEnrolledHost("web")
	h.staySilentThroughARestore(w.backUp())
}

func (h host) staySilentThroughARestore(backup string) {
	w := h.w
	content := files{"disk": noise(mib)}
	snapshot := w.push(content)
	lost := w.chainOf(snapshot)
	h.open("vm", snapshot)
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)
	thaw := h.freeze()
	w.restore(backup)
	w.run("gc", "accept-loss", "--yes")
	awaitRefusal := func(reason string) {
		w.eventually("gc resume says: "+reason, func() bool {
			output, err := w.tidemark("gc", "resume", "--restored", "--yes", "--timeout", "5s")
			if err == nil {
				w.Fatal("deletion has resumed while the volume is at risk")
			}
			return strings.Contains(output, reason)
		})
	}
	awaitRefusal(`host "web"`)
	thaw()
	awaitRefusal(`host "web"`)
	h.awaitAtRisk("vm")
	awaitRefusal(`host "web"`)
	h.checkpoint("vm")
	w.run("gc", "resume", "--restored", "--yes")
	w.eventually("the lost layers are deleted", func() bool { return !slices.ContainsFunc(lost, w.isStored) })
	w.wantFile(h.Path("vm", "disk"), content["disk"])
	w.wantSnapshot(h.checkpoint("vm"), content)
}

func TestDeletionWaitsForASilentAgentThatIsYoungerThanTheBackup(t *testing.T) {
	w := newWorld(t, 1)
	backup := w.backUp()
	w.startEnrolledHost("web").staySilentThroughARestore(backup)
}

// Two agents with one name on one machine have one holder, and only one of them knows of the risk.
func TestAnotherAgentsHeartbeatsWithdrawNoReport(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--host", "web")
	w.startHost("--host", "web")
	backup := w.backUp()
	content := files{"disk": noise(mib)}
	h.open("vm", w.push(content))
	w.restore(backup)
	w.wantResumeRefused("--restored", "--yes")
	w.wantSnapshot(h.checkpoint("vm"), content)
	w.run("gc", "resume", "--restored", "--yes")
}

// The backup has a fork's layer on shard 0, but not its template on shard 1. One volume's hold is in the
// backup, and is confirmed. The other's is not, and its pin is neither granted nor refused.
func TestAVolumeWhoseAncestorIsLostIsReportedInTime(t *testing.T) {
	w := startWorld(t, 1, open, func(c *config.Node) { c.Shards = 2 })
	h := w.startHost()
	var putBacks []func()
	backUp := func(shard uint32) {
		_, err := w.sdk.Raw().BackUpShard(w.ctx, &api.BackUpShardRequest{Shard: shard})
		w.check(err)
		putBacks = append(putBacks, localtest.KeepHead(w, w.cluster, int(shard)))
	}
	isOn := func(shard ids.Shard, id string) bool {
		of, err := ids.Check(id)
		w.check(err)
		return of == shard
	}
	backUp(1)
	content := files{"disk": noise(8 * mib)}
	var template, fork string
	w.eventually("a template lands on shard 1", func() bool {
		template = w.push(content)
		return isOn(1, template)
	})
	h.open("held", template)
	w.eventually("a fork lands on shard 0", func() bool {
		h.close("held")
		h.open("held", template)
		w.writeAt(h.Path("held", "disk"), content["disk"], noise(page), 0)
		fork = h.checkpoint("held")
		return isOn(0, fork)
	})
	backUp(0)
	h.open("unheld", fork)
	contents := map[string]files{"held": content, "unheld": {"disk": slices.Clone(content["disk"])}}
	for name, content := range contents {
		w.writeAt(h.Path(name, "disk"), content["disk"], noise(page), page)
	}
	lost := w.chainOf(fork)

	w.cluster.Nodes()[0].Kill()
	for _, putBack := range putBacks {
		putBack()
	}
	localtest.Salvage(w, w.cluster)
	_, _ = w.tidemark("fsck") // it fails, because the template is missing
	h.awaitAtRisk("held", "unheld")
	w.run("gc", "accept-loss", "--yes")
	w.wantResumeRefused("--restored", "--yes")
	for name := range contents {
		h.checkpoint(name)
	}
	w.run("gc", "resume", "--restored", "--yes")
	w.eventually("the lost layers are deleted", func() bool { return !slices.ContainsFunc(lost, w.isStored) })
	for name, content := range contents {
		w.wantFile(h.Path(name, "disk"), content["disk"])
		w.wantSnapshot(h.checkpoint(name), content)
	}
}

// The volume's base is a checkpoint that only the undone cluster had.
func TestUndoingARestoreWaitsForTheVolumes(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := files{"disk": noise(mib)}
	template := w.push(content)
	h.open("vm", template)
	h.open("abandoned", template)
	backup := w.backUp()
	node := w.cluster.Nodes()[0]
	node.Kill()
	w.check(os.Rename(node.Dir, node.Dir+".old"))
	w.restore(backup)
	w.writeAt(h.Path("abandoned", "disk"), slices.Clone(content["disk"]), noise(page), 0)
	h.checkpoint("abandoned")
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)
	lost := w.chainOf(h.checkpoint("vm"))[1]
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), page)

	localtest.Salvage(w, w.cluster, "--disk", node.Dir+".old")
	w.run("fsck")
	h.awaitAtRisk("abandoned", "vm")
	w.run("gc", "accept-loss", "--yes")
	w.wantResumeRefused("--restored", "--yes")
	h.checkpoint("vm")
	h.awaitAtRisk("abandoned")
	w.run("gc", "resume", "--restored", "--yes", "--abandon-volumes")
	w.eventually("the lost layer is deleted", func() bool { return !w.isStored(lost) })
	w.wantSnapshot(h.checkpoint("vm"), content)
}

// The restored catalog has never heard of the host's holder, nor of one volume's layer. That layer
// can be read only on the proof of its lost hold, which must outlive the agent's server.
func TestVolumesOutliveARestoreThatLosesTheirHolder(t *testing.T) {
	for name, c := range map[string]struct{ tls, restarts bool }{
		"TLS": {tls: true}, "TLSAndRestarts": {tls: true, restarts: true}, "Restarts": {restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			var w *world
			var start func() host
			if c.tls {
				w = startWorld(t, 1, withCertificates)
				start = w.startHostWithCredential
			} else {
				w = newWorld(t, 1)
				start = func() host { return w.startHost() }
			}
			contents := map[string]files{"older": {"disk": noise(mib)}, "newer": {"disk": noise(8 * mib)}, "checkpointed": {"disk": noise(8 * mib)}}
			older := w.push(contents["older"])
			backup := w.backUp()
			h := start()
			holder := h.Status().Holder
			h.open("older", older)
			h.open("newer", w.push(contents["newer"]))
			h.open("checkpointed", w.push(contents["checkpointed"]))
			w.writeAt(h.Path("checkpointed", "disk"), contents["checkpointed"]["disk"], noise(page), page)
			h.checkpoint("checkpointed")
			for name, content := range contents {
				w.writeAt(h.Path(name, "disk"), content["disk"], noise(page), 0)
			}

			w.restore(backup)
			if c.restarts {
				h.KillServer()
			}
			h.Await("the host has registered again", func(s *api.GetAgentStatusResponse) bool { return s.Holder != holder })
			w.eventually("the lost hold is replaced", func() bool { return h.isHolding(older) })
			if c.restarts {
				h.KillServer()
			}
			for name, content := range contents {
				w.wantSnapshot(h.checkpoint(name), content)
				h.close(name)
			}
			w.eventually("no hold is left", func() bool { return w.holds(h.Status().Holder) == 0 })
		})
	}
}

func TestAnAgentReleasesTheHoldsThatARestoreBringsBack(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	holder := h.Status().Holder
	snapshot := w.push(files{"disk": noise(mib)})
	layer := w.chainOf(snapshot)[0]
	h.open("vm", snapshot)
	// This stands for the hold of another agent with the same holder.
	others := w.push(files{"disk": noise(page)})
	_, err := w.sdk.Host(holder).Pin(w.ctx, others)
	w.check(err)
	backup := w.backUp()
	h.close("vm")
	w.eventually("the hold is released", func() bool { return w.holds(holder) == 1 })
	h.KillServer()

	w.restore(backup)
	h.Await("the host has registered again", func(s *api.GetAgentStatusResponse) bool { return s.Holder != holder })
	w.run("gc", "resume", "--restored", "--yes")
	w.check(w.sdk.DeleteSnapshot(w.ctx, snapshot))
	w.eventually("the layer is deleted", func() bool { return !w.isStored(layer) })
	if !h.isHolding(others) {
		t.Error("the agent has released a hold that was not its own")
	}
}

// A restore loses a volume's last checkpoint, and brings back its hold on the one before. Only that hold says that the volume is open.
func TestAVolumeStaysOpenIfARestoreLosesItsLastCheckpoint(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := files{"disk": noise(2 * page)}
	h.open("vm", w.push(content))
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)
	left := h.checkpoint("vm")
	backup := w.backUp()
	w.writeAt(h.Path("vm", "disk"), slices.Clone(content["disk"]), noise(page), page)
	h.checkpoint("vm")
	w.eventually("the hold on the one before is released", func() bool { return !h.isHolding(left) })

	w.restore(backup)
	h.awaitProblem("agent_volume_at_risk")
	time.Sleep(3 * time.Second) // for the agent to find the hold, and for the push to begin clearly after that
	if !h.isHolding(left) {
		t.Error("the agent has released the hold that came back, while its volume is at risk")
	}
	w.push(files{"disk": noise(page)})
	h.close("vm")
	w.eventually("the hold is released again", func() bool { return w.holds(h.Status().Holder) == 0 })
	w.run("gc", "accept-loss", "--yes")
	w.run("gc", "resume", "--restored", "--yes")
	w.run("prune", "--keep-last", "1", "--yes")
	w.wantSnapshot(left, content)
}

// However many holds a busy agent has released since the backup, it releases the first one again.
func TestAnAgentReleasesAHoldThatComesBackFromLongAgo(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	holder := h.Status().Holder
	early := w.push(files{"disk": noise(page)})
	late := w.push(files{"disk": noise(page)})
	h.open("early", early)
	h.open("late", late)
	backup := w.backUp()
	h.close("early")
	w.eventually("the first hold is released", func() bool { return w.holds(holder) == 1 })
	for range 2 {
		lists, err := filepath.Glob(filepath.Join(h.State, "volumes", "released*"))
		w.check(err)
		for _, list := range lists {
			info, err := os.Stat(list)
			w.check(err)
			w.check(os.Truncate(list, info.Size()+4*mib)) // The zeros stand for 100,000 other releases.
		}
		h.open("other", late)
		h.close("other")
		w.eventually("another hold is released", func() bool { return w.holds(holder) == 1 })
	}
	h.close("late")
	w.eventually("the last hold is released", func() bool { return w.holds(holder) == 0 })
	h.KillServer()

	w.restore(backup)
	h.Await("the host has registered again", func(s *api.GetAgentStatusResponse) bool { return s.Holder != holder })
	w.eventually("both holds are released again", func() bool { return w.holds(h.Status().Holder) == 0 })
}

// rareHeartbeats keeps an agent from noticing a restore by its heartbeats while a test runs.
func rareHeartbeats(c *config.Node) { c.Hosts.SuspectAfter = time.Hour }

// A restore may cost a checkpoint time, but earns it no final refusal, even before the agent's next heartbeat.
func TestACheckpointJustAfterARestoreIsNotRefused(t *testing.T) {
	w := startWorld(t, 1, open, rareHeartbeats)
	h := w.startHost()
	content := files{"disk": noise(mib)}
	h.open("vm", w.push(content))
	backup := w.backUp()
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)

	w.restore(backup)
	w.wantSnapshot(h.checkpoint("vm"), content)
}

// The restore comes while the checkpoint's layer is being uploaded, and loses that layer and its hold.
func TestACheckpointThatARestoreInterruptsIsNotRefused(t *testing.T) {
	w := startWorld(t, 1, open, rareHeartbeats)
	h := w.startHost()
	content := files{"disk": noise(mib)}
	h.open("vm", w.push(content))
	backup := w.backUp()
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)
	uploading, resume := w.stallNextUpload()
	checkpoint := w.begin("the checkpoint", func() ([]byte, error) {
		resp, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm"})
		return []byte(resp.GetSnapshot().GetId()), err
	})
	w.eventually("the upload has begun", uploading)

	w.restore(backup)
	resume()
	w.check(checkpoint.await())
	w.wantSnapshot(string(checkpoint.data), content)
	if got := len(w.snapshots()); got != 2 {
		t.Errorf("there are %d snapshots, and should be the template and one checkpoint", got)
	}
}

// Each call is the first that meets the restored catalog. None may be refused, or use up its grant.
func TestNoCallJustAfterARestoreIsRefused(t *testing.T) {
	for name, call := range map[string]func(s scheduler, template string) (volume string, err error){
		"Open": func(s scheduler, template string) (string, error) {
			_, err := s.host.OpenVolume(s.w.ctx, &api.OpenVolumeRequest{Name: "new", Grant: s.grant(template, "1")})
			return "new", err
		},
		"Fork": func(s scheduler, _ string) (string, error) {
			_, err := s.host.OpenVolume(s.w.ctx, &api.OpenVolumeRequest{Name: "new", ForkOf: "vm"})
			return "new", err
		},
		"Create": func(s scheduler, _ string) (string, error) {
			_, err := s.host.CreateVolume(s.w.ctx, &api.CreateVolumeRequest{Name: "new", Files: map[string]int64{"disk": mib}, Grant: s.grant("", "1")})
			return "new", err
		},
		"Extend": func(s scheduler, _ string) (string, error) {
			_, err := s.host.ExtendVolume(s.w.ctx, &api.ExtendVolumeRequest{Name: "vm", Grant: s.grant("", "1")})
			return "vm", err
		},
		"CloseAndOpen": func(s scheduler, template string) (string, error) {
			s.host.close("vm")
			_, err := s.host.OpenVolume(s.w.ctx, &api.OpenVolumeRequest{Name: "vm", Grant: s.grant(template, "1")})
			return "vm", err
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSchedulerIn(startWorld(t, 1, withGrants, rareHeartbeats))
			w := s.w
			content := files{"disk": make([]byte, mib)}
			template := w.push(content)
			_, err := s.host.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "vm", Grant: s.grant(template, "1")})
			w.check(err)

			w.restore(w.backUp())
			volume, err := call(s, template)
			w.check(err)
			s.checkpoint(volume, "1", content, "session")
			s.host.close("vm")
			s.host.close("new")
			w.eventually("no hold is left", func() bool { return w.holds(s.host.Status().Holder) == 0 })
		})
	}
}

// The agent registers again for a call, but what the call names is not there under the new holder either.
func TestASnapshotThatARestoreHasLostIsNotFound(t *testing.T) {
	w := startWorld(t, 1, withCertificates, rareHeartbeats)
	content := files{"disk": noise(page)}
	kept := w.push(content)
	backup := w.backUp()
	lost := w.push(content)
	h := w.startHostWithCredential()

	w.restore(backup)
	_, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "vm", Snapshot: lost})
	w.wantError("opening a lost snapshot", err, api.NotFound)
	w.wantErrorSaying(err, "no such snapshot")
	h.open("vm", kept)
	w.wantFile(h.Path("vm", "disk"), content["disk"])
}

// Registering again for a call is no way round a fence.
func TestAFencedHostSavesNothingJustAfterARestore(t *testing.T) {
	w := startWorld(t, 1, open, rareHeartbeats)
	h := w.startHost()
	h.create("vm", map[string]int64{"disk": mib})
	w.check(w.sdk.FenceEvenIfAlive(w.ctx, h.Status().Holder, "a test"))

	w.restore(w.backUp())
	_, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm"})
	w.wantError("a checkpoint", err, api.HolderFenced)
	h.awaitProblem("agent_fenced")
}

// The only disk that is left has neither the host's holder nor its volume's last checkpoint.
func TestACheckpointJustAfterARecoveryIsNotRefused(t *testing.T) {
	w := startWorld(t, 3, withCertificates, rareHeartbeats)
	content := files{"disk": noise(mib)}
	template := w.push(content)
	nodes := w.cluster.Nodes()
	time.Sleep(time.Second) // This lets the first node get the template, but the test must pass without that too.
	nodes[0].Kill()
	h := w.startHostWithCredential()
	h.open("vm", template)
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)
	h.checkpoint("vm")
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), page)

	for _, node := range nodes[1:] {
		node.Kill()
		w.check(os.RemoveAll(node.Dir))
	}
	for _, node := range nodes {
		w.check(node.Start())
	}
	w.eventually("the shard is recovered, and owns the bucket", func() bool {
		_, _ = w.tidemark("recover", "--yes") // it is refused until the nodes hear each other
		ctx, cancel := context.WithTimeout(w.ctx, time.Second)
		defer cancel()
		status, _ := w.sdk.Raw().GetCollector(ctx, &api.GetCollectorRequest{})
		return status.GetOwnership().GetState() == api.OwnershipState_OWNERSHIP_STATE_OWNER
	})
	w.run("fsck")
	before := len(w.snapshots())
	w.wantSnapshot(h.checkpoint("vm"), content)
	if made := len(w.snapshots()) - before; made != 1 {
		t.Errorf("the checkpoint has made %d snapshots", made)
	}
}

// The agent is away during the restore.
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
	w.check(w.sdk.FenceEvenIfAlive(w.ctx, holder, "a test"))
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
	moved.wantRefusal(3, "the nodes of another repository", "checkpoint", "vm") // perhaps before its first heartbeat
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

package agent_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// A scheduler signs grants for one host, in the namespace "ml".
type scheduler struct {
	w          *world
	signer     *client.Signer
	host       host
	credential string // the host's
}

func newScheduler(t *testing.T) scheduler { return newSchedulerIn(startWorld(t, 1, withGrants)) }

func newSchedulerIn(w *world) scheduler {
	output := strings.Fields(w.run("api-key", "create", "scheduler", "--write", "ml", "--read", "default", "--sign-grants"))
	signer, err := client.NewSigner(output[len(output)-1])
	w.check(err)
	credential := filepath.Join(w.TempDir(), "host.pem")
	w.run("certs", "issue", "host", "web-17", "--dir", w.cluster.Authority(), "--out", credential)
	return scheduler{w: w, signer: signer, credential: credential, host: w.startHost("--host", "web-17", "--credential", credential)}
}

func (s scheduler) grant(snapshot, sandbox string) string {
	grant, err := s.signer.Sign(client.Grant{
		Host: "web-17", Snapshot: snapshot, Namespace: "ml", Labels: map[string]string{"sandbox": sandbox, "session": sandbox}, Deadline: time.Now().Add(time.Hour),
	})
	s.w.check(err)
	return grant
}

// checkpoint changes a volume's disk, and checks where the snapshot goes and what it has.
// The request has no labels but those that it is told to repeat.
func (s scheduler) checkpoint(name, sandbox string, content files, repeated ...string) string {
	s.w.Helper()
	s.w.writeAt(s.host.Path(name, "disk"), content["disk"], noise(page), page)
	labels := map[string]string{}
	for _, label := range repeated {
		labels[label] = sandbox
	}
	resp, err := s.host.CheckpointVolume(s.w.ctx, &api.CheckpointVolumeRequest{Name: name, Labels: labels})
	s.w.check(err)
	if resp.Snapshot.Namespace != "ml" || resp.Snapshot.Labels["sandbox"] != sandbox {
		s.w.Fatalf("the checkpoint of sandbox %s is %v", sandbox, resp.Snapshot)
	}
	s.w.wantSnapshot(resp.Snapshot.Id, content)
	return resp.Snapshot.Id
}

func TestAVolumeInheritsItsGrantsTerms(t *testing.T) {
	s := newScheduler(t)
	w := s.w
	h := s.host
	content := files{"disk": noise(mib)}
	template := w.push(content)
	_, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "vm", Snapshot: template})
	w.wantError("opening with no grant", err, api.NotGranted)

	open := &api.OpenVolumeRequest{Name: "vm", Grant: s.grant(template, "1"), Token: "once"}
	for range 2 { // the second is a repeat
		_, err = h.OpenVolume(w.ctx, open)
		w.check(err)
	}
	// Both volumes would have one hold, and closing either would end it.
	_, err = h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "twin", Grant: open.Grant})
	w.wantError("a second use of the grant", err, api.NotGranted)

	previous := template
	const checkpoints = 20
	for range checkpoints {
		w.check(w.sdk.DeleteSnapshot(w.ctx, previous)) // layers that other snapshots share are not merged
		previous = s.checkpoint("vm", "1", content)
	}
	fork, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "fork", ForkOf: "vm"})
	w.check(err)
	if fork.Volume.Depth > checkpoints {
		t.Errorf("the chain has %d layers, so no merge was allowed", fork.Volume.Depth)
	}
	h.close("vm")
	s.checkpoint("fork", "1", content, "session") // the label "sandbox" must still be inherited

	w.run("grant", "revoke", "grant-"+fork.Volume.Terms.Token, "--yes")
	w.writeAt(h.Path("fork", "disk"), content["disk"], noise(page), 8*page)
	_, err = h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "fork", Labels: map[string]string{"sandbox": "1"}})
	w.wantError("a checkpoint under a revoked grant", err, api.GrantLapsed)
	w.wantFile(h.Path("fork", "disk"), content["disk"])

	extend := &api.ExtendVolumeRequest{Name: "fork", Grant: s.grant("", "2")}
	for range 2 {
		_, err = h.ExtendVolume(w.ctx, extend)
		w.check(err)
		h.KillServer()
	}
	s.checkpoint("fork", "2", content)
	s.checkpoint("fork", "2", content)
	h.close("fork")
	w.eventually("all holds are released", func() bool { return w.holds(h.Status().Holder) == 0 })
}

// A salvage brings back a grant's hold, and loses its release. The agent will release that
// hold again, so it must not give it to another volume.
func TestAGrantStaysUsedWhenItsHoldComesBack(t *testing.T) {
	s := newScheduler(t)
	w := s.w
	grant := s.grant(w.push(files{"disk": noise(page)}), "1")
	_, err := s.host.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "vm", Grant: grant})
	w.check(err)
	holder := s.host.Status().Holder
	withTheHold := w.backUp()
	s.host.close("vm")
	w.eventually("the hold is released", func() bool { return w.holds(holder) == 0 })

	w.startFrom(withTheHold)

	_, err = s.host.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "twin", Grant: grant})
	w.wantError("a second use of the grant", err, api.NotGranted)
	w.eventually("the agent has registered again", func() bool { return s.host.Status().Holder != holder })
	_, err = s.host.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "twin", Grant: grant})
	w.wantError("a use of the grant under the new holder", err, api.NotGranted)
	w.eventually("the hold is released again", func() bool { return w.holds(s.host.Status().Holder) == 0 })
}

func TestANewVolumeKeepsItsGrantUntilItsFirstCheckpoint(t *testing.T) {
	s := newScheduler(t)
	_, err := s.host.CreateVolume(s.w.ctx, &api.CreateVolumeRequest{Name: "vm", Files: map[string]int64{"disk": mib}, Grant: s.grant("", "1")})
	s.w.check(err)
	s.host.KillServer()
	s.checkpoint("vm", "1", files{"disk": make([]byte, mib)})
	s.w.eventually("only the checkpoint is held", func() bool { return s.w.holds(s.host.Status().Holder) == 1 })
}

// A restore of the catalog or a forced start can lose a hold, and with it the terms.
func TestANewGrantRescuesAVolumeWhoseHoldsAreLost(t *testing.T) {
	s := newScheduler(t)
	w := s.w
	content := files{"disk": noise(mib)}
	template := w.push(content)
	_, err := s.host.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "vm", Grant: s.grant(template, "1")})
	w.check(err)
	s.checkpoint("vm", "1", content)
	for hold, err := range w.sdk.Host(s.host.Status().Holder).Holds(w.ctx) {
		w.check(err)
		_, err = w.sdk.Raw().Release(w.ctx, &api.ReleaseRequest{Hold: hold.Id})
		w.check(err)
	}
	_, err = s.host.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm"})
	if err == nil {
		t.Fatal("a volume with no hold was checkpointed")
	}
	_, err = s.host.ExtendVolume(w.ctx, &api.ExtendVolumeRequest{Name: "vm", Grant: s.grant(template, "2")})
	w.check(err)
	s.checkpoint("vm", "2", content)
}

// Nobody gives the volume a grant before deletion resumes. It cannot be saved until then, but must lose nothing.
func TestAVolumeThatWaitsForAGrantKeepsItsLayers(t *testing.T) {
	s := newScheduler(t)
	w := s.w
	h := s.host
	content := files{"memory": noise(mib), "disk": noise(8 * mib)}
	template := w.push(content)
	unused := w.push(files{"disk": noise(page)})
	garbage := w.chainOf(unused)[0]
	backup := w.backUp()
	_, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "vm", Grant: s.grant(template, "1")})
	w.check(err)
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)
	holder := h.Status().Holder

	w.restore(backup)
	h.Await("the host has registered again", func(s *api.GetAgentStatusResponse) bool { return s.Holder != holder })
	w.eventually("the lost hold is replaced", func() bool { return h.isHolding(template) })
	w.check(w.sdk.DeleteSnapshot(w.ctx, template))
	w.check(w.sdk.DeleteSnapshot(w.ctx, unused))
	w.run("gc", "resume", "--restored", "--yes")
	w.eventually("garbage is deleted", func() bool { return !w.isStored(garbage) })
	w.check(os.RemoveAll(filepath.Join(h.State, "cache")))
	h.KillServer()

	w.wantFile(h.Path("vm", "disk"), content["disk"])
	w.wantFile(h.Path("vm", "memory"), content["memory"])
	w.wantErrorSaying(errors.New(h.volume("list", "--json")), "volume extend")
	_, err = h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm"})
	w.wantErrorSaying(err, "volume extend")
	_, err = h.ExtendVolume(w.ctx, &api.ExtendVolumeRequest{Name: "vm", Grant: s.grant("", "2")})
	w.check(err)
	s.checkpoint("vm", "2", content)
	h.close("vm")
	w.eventually("no hold is left", func() bool { return w.holds(h.Status().Holder) == 0 })
}

// The catalog gives a grant one hold, so the next server must keep that for the call's repeat.
func TestAGrantOutlivesTheServerThatWasUsingIt(t *testing.T) {
	s := newScheduler(t)
	w := s.w
	h := s.host
	content := files{"disk": noise(mib)}
	template := w.push(content)
	open := &api.OpenVolumeRequest{Name: "vm", Grant: s.grant(template, "1")}
	extend := &api.ExtendVolumeRequest{Name: "vm", Grant: s.grant("", "2")}
	create := &api.CreateVolumeRequest{Name: "new", Grant: s.grant("", "3")}
	node := w.cluster.Nodes()[0]
	for _, call := range []func(context.Context) error{
		func(ctx context.Context) error { _, err := h.OpenVolume(ctx, open); return err },
		func(ctx context.Context) error { _, err := h.ExtendVolume(ctx, extend); return err },
		func(ctx context.Context) error { _, err := h.CreateVolume(ctx, create); return err },
	} {
		node.Freeze()
		if call(w.within(moment)) == nil {
			t.Fatal("a grant was used while the catalog was frozen")
		}
		h.KillServer()
		node.Thaw()
		w.check(call(w.ctx))
	}
	s.checkpoint("vm", "2", content)
	h.close("vm")
	h.close("new")
	w.eventually("all holds are released", func() bool { return w.holds(h.Status().Holder) == 0 })
}

// The catalog still has the volume's hold in each of these cases. A host that cites nothing
// may pin nothing, and the snapshot is gone, so the unsaved writes depend on that hold.
func TestAVolumeFindsItsHoldAgain(t *testing.T) {
	for name, mishap := range map[string]func(scheduler){
		"a restore while the agent is stopped": func(s scheduler) {
			s.host.KillAll()
			s.w.restore(s.w.backUp())
		},
		"a move of the state directory to another disk": func(s scheduler) {
			s.host.KillAll()
			old := filepath.Join(s.w.TempDir(), "state")
			s.w.check(os.Rename(s.host.State, old))
			s.w.check(exec.Command("cp", "-a", old, s.host.State).Run())
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScheduler(t)
			w := s.w
			h := s.host
			content := files{"disk": noise(mib), "memory": noise(mib)}
			template := w.push(content)
			// Other sandboxes have holds on the same layer, with terms that are not this volume's.
			for _, sandbox := range []string{"0", "1", "2"} {
				_, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "vm" + sandbox, Grant: s.grant(template, sandbox)})
				w.check(err)
			}
			w.check(w.sdk.DeleteSnapshot(w.ctx, template))
			w.writeAt(h.Path("vm1", "disk"), content["disk"], noise(page), 4*page)

			mishap(s)
			w.check(os.RemoveAll(filepath.Join(h.State, "cache")))
			h.start()
			w.wantFile(h.Path("vm1", "disk"), content["disk"])
			w.wantFile(h.Path("vm1", "memory"), content["memory"])
			s.checkpoint("vm1", "1", content)
		})
	}
}

// A fork inherits its original's labels, so a rule that keeps the last checkpoint of each sandbox would keep only one of theirs.
func TestAForkDoesNotTakeItsOriginalsPlaceUnasked(t *testing.T) {
	s := newScheduler(t)
	w := s.w
	content := files{"disk": noise(mib)}
	_, err := s.host.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "vm", Grant: s.grant(w.push(content), "1")})
	w.check(err)
	s.checkpoint("vm", "1", content)
	s.host.volume("open", "fork", "--fork-of", "vm")
	s.host.KillServer()
	s.host.wantRefusal(2, "only its original's labels", "checkpoint", "fork")
	s.host.volume("extend", "fork", s.grant("", "2"))
	s.checkpoint("fork", "2", content)
}

// A memory file whose hold is lost gets another from any of its volumes that has a good grant.
func TestAGoodGrantMakesASharedMemoryFileReadableAgain(t *testing.T) {
	for _, which := range []string{"new", "rescued"} {
		t.Run(which, func(t *testing.T) {
			s := newScheduler(t)
			w, h := s.w, s.host
			content := files{"memory": noise(mib), "disk": noise(mib)}
			template := w.push(content)
			_, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "rescued", Grant: s.grant(template, "1")})
			w.check(err)
			for hold, err := range w.sdk.Host(h.Status().Holder).Holds(w.ctx) {
				w.check(err)
				w.run("release", "--even-if-alive", hold.Id)
			}
			// A new server finds out at once what the old one would within five minutes.
			h.KillServer()
			h.awaitProblem("agent_volume_failed")

			if which == "new" {
				_, err = h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "new", Grant: s.grant(template, "2")})
				w.check(err)
			} else {
				_, err = h.ExtendVolume(w.ctx, &api.ExtendVolumeRequest{Name: "rescued", Grant: s.grant(template, "1")})
				w.check(err)
				s.checkpoint("rescued", "1", content)
			}
			w.eventually("the memory file has a hold of its own", func() bool { return w.holds(h.Status().Holder) == 2 })
			// The pages that the VM is about to touch are not in the cache.
			w.check(os.RemoveAll(filepath.Join(h.State, "cache")))
			h.KillServer()
			vm := w.mapMemory(h.Path(which, "memory"))
			w.check(vm.evict())
			read := w.begin("a read of memory", func() ([]byte, error) { return vm.read(0, mib) })
			select {
			case <-read.done:
				read.want(content["memory"])
				// The cure must not give one sandbox the terms of the other's grant.
				resp, _ := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "rescued", AsIs: true})
				if labels := resp.GetSnapshot().GetLabels(); labels["sandbox"] == "2" {
					t.Fatalf("the checkpoint of sandbox 1 has the labels %v", labels)
				}
			case <-time.After(20 * time.Second):
				holds := w.holds(h.Status().Holder)
				h.KillAll()
				<-read.done
				t.Fatalf("a read of the volume's memory has waited for 20 s, although nothing is down and the host has %d good hold on those layers", holds)
			}
		})
	}
}

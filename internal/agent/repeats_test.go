package agent_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client/agentclient"
	"github.com/tidemark/tidemark/internal/agent/receipt"
)

// A caller closes its volume once a checkpoint is confirmed, so a repeat must tell if the snapshot is gone.
func TestARepeatedTokenDoesNotConfirmADeletedSnapshot(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := files{"disk": make([]byte, mib)}
	h.create("vm", map[string]int64{"disk": mib})
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)
	first := h.volume("checkpoint", "vm", "--token", "turn-17")
	w.check(w.sdk.DeleteSnapshot(w.ctx, first))

	for range 2 {
		_, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm", Token: "turn-17"})
		w.wantError("the repeat of a deleted checkpoint", err, api.SnapshotDeleted)
		h.KillServer()
	}
	w.wantSnapshot(h.volume("checkpoint", "vm", "--token", "turn-18"), content)
}

func TestALateRepeatMakesNoSecondSnapshot(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	disk := make([]byte, mib)
	h.create("vm", map[string]int64{"disk": mib})
	request := func(step int) *api.CheckpointVolumeRequest {
		return &api.CheckpointVolumeRequest{Name: "vm", Token: fmt.Sprint("step-", step), Labels: map[string]string{"step": fmt.Sprint(step)}}
	}
	var made []string
	for step := range 20 {
		w.writeAt(h.Path("vm", "disk"), disk, noise(page), step*page)
		resp, err := h.CheckpointVolume(w.ctx, request(step))
		w.check(err)
		made = append(made, resp.Snapshot.Id)
	}
	for step, first := range made {
		resp, err := h.CheckpointVolume(w.ctx, request(step))
		w.check(err)
		if resp.Snapshot.Id != first {
			t.Fatalf("the token of %s has also made %s", first, resp.Snapshot.Id)
		}
	}
	reused := request(0)
	reused.Labels["step"] = "20"
	_, err := h.CheckpointVolume(w.ctx, reused)
	w.wantError("an old token with new labels", err, api.TokenMismatch)
}

// A caller who asks for a snapshot that stays, or for one with its VM, must not be given one that expires or has none.
func TestARepeatMustAskForTheSameLifetimeAndMode(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"disk": mib})
	const hour = 3_600_000
	noVM := &api.CheckpointVolumeRequest_NoVm{NoVm: &api.NoVm{}}
	requests := map[string]*api.CheckpointVolumeRequest{
		"plain":    {},
		"expiring": {TtlMs: hour},
		"longer":   {TtlMs: 2 * hour},
		"as is":    {AsIs: true},
		"no VM":    {Vmm: noVM},
	}
	send := func(token string, req *api.CheckpointVolumeRequest, labels map[string]string) (string, error) {
		req = proto.CloneOf(req)
		req.Name = "vm"
		req.Token = token
		req.Labels = labels
		resp, err := h.CheckpointVolume(w.ctx, req)
		return resp.GetSnapshot().GetId(), err
	}
	made := map[string]string{}
	for token, req := range requests {
		id, err := send(token, req, map[string]string{"only": "the first time"})
		w.check(err)
		made[token] = id
	}
	h.KillServer()
	requests["QEMU"] = &api.CheckpointVolumeRequest{Vmm: &api.CheckpointVolumeRequest_Qemu{Qemu: &api.Qemu{Socket: "/absent"}}}
	for token, first := range made {
		for name, req := range requests {
			id, err := send(token, req, nil)
			if name == token && id != first || name != token && !errors.Is(err, api.TokenMismatch) {
				t.Errorf("the token of the request %q gave %q and %v to the request %q", token, id, err, name)
			}
		}
	}
}

// After a merge, the volume's holds no longer let its host look up the earlier snapshots.
func TestRepeatsAreAnsweredAfterAMergeWhereHostsNeedGrants(t *testing.T) {
	s := newScheduler(t)
	w := s.w
	disk := make([]byte, mib)
	_, err := s.host.CreateVolume(w.ctx, &api.CreateVolumeRequest{Name: "vm", Files: map[string]int64{"disk": mib}, Grant: s.grant("", "1")})
	w.check(err)
	checkpoint := func(step int) (string, error) {
		resp, err := s.host.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm", Token: fmt.Sprint(step)})
		return resp.GetSnapshot().GetId(), err
	}
	var made []string
	for step := range 62 { // no chain has more than 60 layers
		w.writeAt(s.host.Path("vm", "disk"), disk, noise(page), 0)
		id, err := checkpoint(step)
		w.check(err)
		made = append(made, id)
	}
	for step, first := range made {
		repeated, err := checkpoint(step)
		if err != nil || repeated != first {
			t.Fatalf("the repeat of %s gave %q and %v", first, repeated, err)
		}
		w.check(w.sdk.DeleteSnapshot(w.ctx, first))
		_, err = checkpoint(step)
		w.wantError("the repeat of a deleted checkpoint", err, api.SnapshotDeleted)
	}
}

func TestANewOpenIsNotTakenForARepeat(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	snapshot := w.push(files{"disk": noise(mib)})
	for _, command := range [][]string{{"open", "opened", snapshot}, {"create", "created", "disk=1MiB"}} {
		repeatable := append(command, "--token", "once")
		first := h.volume(repeatable...)
		if h.volume(repeatable...) != first {
			t.Errorf("a repeat of %v gave another volume", repeatable)
		}
	}
	open := &api.OpenVolumeRequest{Name: "a", Snapshot: snapshot}
	create := &api.CreateVolumeRequest{Name: "b"}
	_, err := h.OpenVolume(w.ctx, open)
	w.check(err)
	_, err = h.CreateVolume(w.ctx, create)
	w.check(err)
	_, err = h.OpenVolume(w.ctx, open)
	w.wantError("a second open", err, api.AlreadyExists)
	_, err = h.CreateVolume(w.ctx, create)
	w.wantError("a second create", err, api.AlreadyExists)
}

func TestACallForAClosedVolumeReachesNoOther(t *testing.T) {
	s := newScheduler(t)
	w := s.w
	h := s.host
	template := w.push(files{"disk": noise(mib)})
	closed, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "slot", Grant: s.grant(template, "1")})
	w.check(err)
	h.close("slot")
	_, err = h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "slot", Grant: s.grant(template, "2")})
	w.check(err)

	id := closed.Volume.Id
	_, err = h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "slot", Id: id})
	w.wantError("a checkpoint", err, api.NotFound)
	_, err = h.ExtendVolume(w.ctx, &api.ExtendVolumeRequest{Name: "slot", Id: id, Grant: s.grant("", "1")})
	w.wantError("an extension", err, api.NotFound)
	_, err = h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "fork", ForkOf: "slot", ForkOfId: id})
	w.wantError("a fork", err, api.NotFound)
}

// A replacingService closes the volume "slot" and creates another of that name just before a call
// reaches the agent, as may happen between a client's first try and its repeat.
type replacingService struct {
	api.AgentServiceClient
	replace func()
}

func (s replacingService) CheckpointVolume(ctx context.Context, req *api.CheckpointVolumeRequest) (*api.CheckpointVolumeResponse, error) {
	s.replace()
	return s.AgentServiceClient.CheckpointVolume(ctx, req)
}

func (s replacingService) ExtendVolume(ctx context.Context, req *api.ExtendVolumeRequest) (*api.ExtendVolumeResponse, error) {
	s.replace()
	return s.AgentServiceClient.ExtendVolume(ctx, req)
}

func (s replacingService) OpenVolume(ctx context.Context, req *api.OpenVolumeRequest) (*api.OpenVolumeResponse, error) {
	s.replace()
	return s.AgentServiceClient.OpenVolume(ctx, req)
}

func (s replacingService) PrepareQemu(ctx context.Context, req *api.PrepareQemuRequest) (*api.PrepareQemuResponse, error) {
	s.replace()
	return s.AgentServiceClient.PrepareQemu(ctx, req)
}

func TestTheClientsOwnRepeatReachesNoLaterVolume(t *testing.T) {
	s := newScheduler(t)
	w := s.w
	h := s.host
	template := w.push(files{"memory": noise(mib)})
	replace := func() {
		h.close("slot")
		_, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "slot", Grant: s.grant(template, "1")})
		w.check(err)
	}
	replace()
	late := agentclient.New(h.Socket())
	defer late.Close()
	late.AgentServiceClient = replacingService{late.AgentServiceClient, replace}

	_, checkpoint := late.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "slot"})
	_, extension := late.ExtendVolume(w.ctx, &api.ExtendVolumeRequest{Name: "slot", Grant: s.grant("", "1")})
	_, fork := late.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "fork", ForkOf: "slot"})
	_, qemu := late.PrepareQemu(w.ctx, &api.PrepareQemuRequest{Name: "slot", Version: "7.2.22"})
	for what, err := range map[string]error{"a checkpoint": checkpoint, "an extension": extension, "a fork": fork, "a start of QEMU": qemu} {
		if !errors.Is(err, api.NotFound) {
			t.Errorf("%s: got error %v, want %v", what, err, api.NotFound)
		}
	}

	// A caller who repeats a fork's token gets that fork, whatever has become of its original.
	req := &api.OpenVolumeRequest{Name: "kept", ForkOf: "slot", Token: "once"}
	for _, next := range []func(){replace, func() { h.close("slot") }, func() {}} {
		_, err := h.OpenVolume(w.ctx, req)
		w.check(err)
		next()
	}
}

// leaveUnanswered puts back the record of an open, as if the agent had made the volume and died before it answered.
func (w *world) leaveUnanswered(h host, name string, req proto.Message) {
	listed, err := h.ListVolumes(w.ctx, &api.ListVolumesRequest{})
	w.check(err)
	v := listed.Volumes[slices.IndexFunc(listed.Volumes, func(v *api.Volume) bool { return v.Name == name })]
	r, err := receipt.OfCall("", req)
	w.check(err)
	w.check(receipt.Dir(filepath.Join(h.State, "volumes", "volumes", fmt.Sprint(v.Id), "receipts")).Write(receipt.OpenKey, r))
}

// A caller of the bare API may send no token with an open, and repeat a call that was not answered. It gets
// the volume only while that is what a new open would make, since it may be another job.
func TestAnOpenWithNoTokenIsStillSafeToRepeat(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	bareAPI := h.AgentServiceClient
	content := files{"disk": noise(mib)}
	snapshot := w.push(content)
	open := &api.OpenVolumeRequest{Name: "vm", Snapshot: snapshot}
	create := &api.CreateVolumeRequest{Name: "new", Files: map[string]int64{"disk": mib}}
	repeat := func() (opened, created uint64, _ []error) {
		a, openErr := bareAPI.OpenVolume(w.ctx, open)
		b, createErr := bareAPI.CreateVolume(w.ctx, create)
		return a.GetVolume().GetId(), b.GetVolume().GetId(), []error{openErr, createErr}
	}
	wantRefused := func(when string) {
		t.Helper()
		_, _, errs := repeat()
		for _, err := range errs {
			w.wantError("the same request "+when, err, api.AlreadyExists)
		}
	}
	leaveUnanswered := func() {
		w.leaveUnanswered(h, "vm", open)
		w.leaveUnanswered(h, "new", create)
	}
	opened, created, errs := repeat()
	w.check(errors.Join(errs...))
	leaveUnanswered()
	h.KillServer()
	openedAgain, createdAgain, errs := repeat()
	w.check(errors.Join(errs...))
	if openedAgain != opened || createdAgain != created {
		t.Fatal("a repeat made another volume")
	}
	wantRefused("after an answer")
	leaveUnanswered()
	_, err := h.OpenVolume(w.ctx, open)
	w.wantError("a new open, which has a token", err, api.AlreadyExists)

	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)
	w.writeAt(h.Path("new", "disk"), make([]byte, mib), noise(page), 0)
	wantRefused("after a write")
	h.KillServer()
	wantRefused("after a restart")
	for _, name := range []string{"vm", "new"} {
		_, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: name})
		w.check(err)
	}
	wantRefused("after a checkpoint")
	w.wantFile(h.Path("vm", "disk"), content["disk"])

	w.check(w.sdk.MoveName(w.ctx, "app:latest", "", snapshot))
	byName := &api.OpenVolumeRequest{Name: "named", Snapshot: "app:latest"}
	for range 2 {
		_, err = bareAPI.OpenVolume(w.ctx, byName)
		w.check(err)
		w.leaveUnanswered(h, "named", byName)
	}
	w.check(w.sdk.MoveName(w.ctx, "app:latest", snapshot, w.push(files{"disk": noise(page)})))
	_, err = bareAPI.OpenVolume(w.ctx, byName)
	w.wantError("the same request after its name has moved", err, api.AlreadyExists)
}

// A caller with no token hangs up while the agent waits for a node. The volume is made all the same, and is left for the repeat.
func TestACallerWithNoTokenThatHungUpGetsItsVolume(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	bareAPI := h.AgentServiceClient
	create := &api.CreateVolumeRequest{Name: "vm", Files: map[string]int64{"disk": mib}}
	node := w.cluster.Nodes()[0]
	node.Freeze()
	defer node.Thaw()
	caller, hangUp := context.WithCancel(w.ctx)
	defer hangUp()
	go func() { _, _ = bareAPI.CreateVolume(caller, create) }()
	w.eventually("the agent has the request", func() bool { return h.isBusyWith("vm") })
	hangUp()
	w.eventually("the volume is made", func() bool {
		listed, err := h.ListVolumes(w.ctx, &api.ListVolumesRequest{})
		w.check(err)
		return len(listed.Volumes) == 1
	})

	h.KillServer()
	_, err := bareAPI.CreateVolume(w.ctx, create)
	w.check(err)
	_, err = bareAPI.CreateVolume(w.ctx, create)
	w.wantError("the same request after an answer", err, api.AlreadyExists)
}

// Two jobs are never given one volume, even if they send no token and neither has written yet.
func TestTwoOpensWithNoTokenShareNoVolume(t *testing.T) {
	const jobs = 8
	w := newWorld(t, 1)
	h := w.startHost()
	bareAPI := h.AgentServiceClient
	open := &api.OpenVolumeRequest{Name: "vm", Snapshot: w.push(files{"disk": noise(page)})}
	outcomes := make(chan error)
	for range jobs {
		go func() {
			_, err := bareAPI.OpenVolume(w.ctx, open)
			outcomes <- err
		}()
	}
	var refusals []error
	for range jobs {
		err := <-outcomes
		if err != nil {
			refusals = append(refusals, err)
		}
	}
	if len(refusals) != jobs-1 {
		t.Fatalf("%d jobs have got the volume", jobs-len(refusals))
	}
	h.KillServer()
	_, err := bareAPI.OpenVolume(w.ctx, open)
	for _, err := range append(refusals, err) {
		w.wantError("another job's open", err, api.AlreadyExists)
		w.wantErrorSaying(err, "so send one")
	}
}

// A call first looks its volume's ID up, and that request may be repeated too.
func TestARepeatedLookupFindsNoLaterVolume(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("slot", map[string]int64{"disk": page})
	// The first try goes to a socket at which nobody answers, and the next one to the agent.
	socket := filepath.Join(h.State, "other.sock")
	silent, err := net.Listen("unix", socket)
	w.check(err)
	closing := w.begin("the close", func() ([]byte, error) {
		_, err := agentclient.New(socket).CloseVolume(w.ctx, &api.CloseVolumeRequest{Name: "slot"})
		return nil, err
	})
	firstTry, err := silent.Accept()
	w.check(errors.Join(err, silent.Close()))
	closing.wantWaiting()

	h.close("slot")
	h.create("slot", nil)
	later := noise(page)
	w.check(os.WriteFile(h.Path("slot", "disk"), later, 0o600))
	h.KillServer()
	w.check(os.Symlink(h.Socket(), socket))
	w.check(firstTry.Close())
	w.check(closing.await())
	w.wantSnapshot(h.checkpoint("slot"), files{"disk": later})
}

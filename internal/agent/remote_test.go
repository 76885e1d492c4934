package agent_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/client/agentclient"
	"github.com/tidemark/tidemark/internal/agent/agenttest"
	"github.com/tidemark/tidemark/internal/security/apikey"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/lab/freeport"
)

// A listener is an agent that serves remote callers, as the host "web-17".
type listener struct {
	host
	address, authority string
}

func (w *world) startListener(flags ...string) listener {
	credential := filepath.Join(w.TempDir(), "host.pem")
	w.run("certs", "issue", "host", "web-17", "--dir", w.cluster.Authority(), "--out", credential)
	addresses, err := freeport.Addresses(1)
	w.check(err)
	address := addresses[0]
	h := w.startHost(append(flags, "--host", "web-17", "--credential", credential, "--machines", w.listMachines(), "--listen", address)...)
	return listener{h.endVMs(), address, filepath.Join(w.cluster.Authority(), certs.PublicFile)}
}

// A remoteCaller has an API key, and calls a listener with it.
type remoteCaller struct {
	host
	key string
}

func (l listener) newCaller(flags ...string) remoteCaller {
	output := strings.Fields(l.w.run(append([]string{"api-key", "create", "scheduler", "--sign-grants"}, flags...)...))
	return l.callerWith("web-17", output[len(output)-1])
}

func (l listener) callerWith(hostName, key string) remoteCaller {
	remote, err := agentclient.NewRemote(agentclient.Remote{URL: "https://" + hostName + "@" + l.address, APIKey: key, Authority: l.authority})
	l.w.check(err)
	l.w.Cleanup(remote.Close)
	return remoteCaller{host{&agenttest.Agent{Client: remote}, l.w}, key}
}

func (c remoteCaller) grant(namespace, snapshot string) string {
	signer, err := client.NewSigner(c.key)
	c.w.check(err)
	grant, err := signer.Sign(client.Grant{Host: c.Host(), Namespace: namespace, Snapshot: snapshot, Deadline: time.Now().Add(time.Hour)})
	c.w.check(err)
	return grant
}

func (c remoteCaller) tryCreate(name, grant string) error {
	_, err := c.CreateVolume(c.w.ctx, &api.CreateVolumeRequest{Name: name, Files: smallVM, Grant: grant})
	return err
}

func (c remoteCaller) tryList() (names []string, _ error) {
	listing, err := c.ListVolumes(c.w.ctx, &api.ListVolumesRequest{})
	for _, v := range listing.GetVolumes() {
		names = append(names, v.Name)
	}
	return names, err
}

func TestARemoteCallerRunsVMsInItsOwnNamespacesOnly(t *testing.T) {
	w := startWorld(t, 1, withGrants)
	l := w.startListener()
	ml, other := l.newCaller("--write", "ml"), l.newCaller("--write", "ci", "--read", "ml")
	w.check(ml.tryCreate("ml@vm", ml.grant("ml", "")))
	w.check(other.tryCreate("ci@vm", other.grant("ci", "")))
	l.create("local", smallVM)
	ml.wantStart("ml@vm", false)
	ml.wantAnswer("ml@vm", "", "#", "1")
	snapshot := ml.checkpoint("ml@vm")
	_, err := ml.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "ml@fork", ForkOf: "ml@vm"})
	w.check(err)
	l.KillServer()
	ml.wantStart("ml@fork", true)
	ml.wantAnswer("ml@fork", "", "#", "2")
	if names, err := ml.tryList(); fmt.Sprint(names) != "[ml@fork ml@vm]" {
		t.Errorf("the caller lists %v, %v", names, err)
	}

	id := l.listed("ml@vm").Id
	theirs := &api.CheckpointVolumeRequest{Name: "ml@vm", Id: id, Token: "t"}
	ownWith := func(change func(*api.CheckpointVolumeRequest)) *api.CheckpointVolumeRequest {
		req := &api.CheckpointVolumeRequest{Name: "ci@vm"}
		change(req)
		return req
	}
	byQMP := ownWith(func(r *api.CheckpointVolumeRequest) {
		r.Vmm = &api.CheckpointVolumeRequest_Qemu{Qemu: &api.Qemu{Socket: l.testMonitor("ml@vm")}}
	})
	tried := map[string]bool{"ListVolumes": true}
	for _, refusal := range []struct {
		call string
		err  error
		want api.Reason
	}{
		{"OpenVolume", errorOf(other.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "ci@x", ForkOf: "ml@vm", ForkOfId: id})), api.PermissionDenied},
		{"OpenVolume", errorOf(other.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "ci@x", Snapshot: snapshot})), api.NotGranted},
		{"CreateVolume", other.tryCreate("ml@x", other.grant("ci", "")), api.PermissionDenied},
		{"CreateVolume", other.tryCreate("ci@x", ml.grant("ml", "")), api.InvalidArgument},
		{"CreateVolume", other.tryCreate("ci@x,share=on", other.grant("ci", "")), api.InvalidArgument},
		{"ExtendVolume", errorOf(other.ExtendVolume(w.ctx, &api.ExtendVolumeRequest{Name: "ml@vm", Grant: other.grant("ci", "")})), api.PermissionDenied},
		{"CheckpointVolume", errorOf(other.CheckpointVolume(w.ctx, theirs)), api.PermissionDenied},
		{"CheckpointVolume", errorOf(other.CheckpointVolume(w.ctx, byQMP)), api.PermissionDenied},
		{"CheckpointVolume", errorOf(other.CheckpointVolume(w.ctx, ownWith(func(r *api.CheckpointVolumeRequest) { r.Id = id }))), api.NotFound},
		{"CheckpointVolume", errorOf(other.CheckpointVolume(w.ctx, ownWith(func(r *api.CheckpointVolumeRequest) { r.Namespace = "ml" }))), api.NotGranted},
		{"CaptureVolume", errorOf(other.CaptureVolume(w.ctx, &api.CaptureVolumeRequest{Checkpoint: theirs})), api.PermissionDenied},
		{"ForkVolume", errorOf(other.ForkVolume(w.ctx, &api.ForkVolumeRequest{Checkpoint: theirs, Children: []*api.Fork{{Name: "ci@x"}}})), api.PermissionDenied},
		{"ForkVolume", errorOf(ml.ForkVolume(w.ctx, &api.ForkVolumeRequest{Checkpoint: theirs, Children: []*api.Fork{{Name: "ci@x"}}})), api.PermissionDenied},
		{"RollBackVolume", errorOf(other.RollBackVolume(w.ctx, &api.RollBackVolumeRequest{Name: "ml@vm", Id: id})), api.PermissionDenied},
		{"RollBackVolume", errorOf(other.RollBackVolume(w.ctx, &api.RollBackVolumeRequest{Name: "ci@vm", To: &api.RollBackVolumeRequest_Snapshot{Snapshot: snapshot}})), api.NotGranted},
		{"AwaitCapture", errorOf(other.AwaitCapture(w.ctx, &api.AwaitCaptureRequest{Name: "ml@vm", Token: "t"})), api.PermissionDenied},
		{"ScheduleCheckpoints", errorOf(other.ScheduleCheckpoints(w.ctx, &api.ScheduleCheckpointsRequest{Checkpoint: byQMP})), api.PermissionDenied},
		{"SuspendVolume", errorOf(other.SuspendVolume(w.ctx, &api.SuspendVolumeRequest{Checkpoint: theirs})), api.PermissionDenied},
		{"StartVm", errorOf(other.tryStart("ml@vm", "counter")), api.PermissionDenied},
		{"StartVm", errorOf(other.tryStart("local", "counter")), api.InvalidArgument},
		{"AskVm", errorOf(other.AskVm(w.ctx, &api.AskVmRequest{Name: "ml@vm", Id: id})), api.PermissionDenied},
		{"StopVm", errorOf(other.StopVm(w.ctx, &api.StopVmRequest{Name: "ml@vm", Id: id})), api.PermissionDenied},
		{"SetVmPaused", errorOf(other.SetVmPaused(w.ctx, &api.SetVmPausedRequest{Name: "ml@vm", Id: id})), api.PermissionDenied},
		{"CloseVolume", errorOf(other.CloseVolume(w.ctx, &api.CloseVolumeRequest{Name: "ml@vm", Id: id, Discard: true})), api.PermissionDenied},
		{"WarmSnapshot", errorOf(other.WarmSnapshot(w.ctx, &api.WarmSnapshotRequest{Snapshot: snapshot})), api.NotGranted},
		{"PrepareQemu", errorOf(other.PrepareQemu(w.ctx, &api.PrepareQemuRequest{Name: "ci@vm"})), api.PermissionDenied},
		{"AttachFirecracker", errorOf(other.AttachFirecracker(w.ctx, &api.AttachFirecrackerRequest{Name: "ci@vm"})), api.PermissionDenied},
		{"AttachVm", errorOf(other.AttachVm(w.ctx, &api.AttachVmRequest{Name: "ci@vm"})), api.PermissionDenied},
		{"InspectImage", errorOf(other.AgentServiceClient.InspectImage(w.ctx, &api.InspectImageRequest{})), api.PermissionDenied},
		{"ImportImage", errorOf(other.AgentServiceClient.ImportImage(w.ctx, &api.ImportImageRequest{})), api.PermissionDenied},
		{"SetCordon", errorOf(other.SetCordon(w.ctx, &api.SetCordonRequest{Cordoned: true})), api.PermissionDenied},
		{"GetAgentStatus", errorOf(other.GetAgentStatus(w.ctx, &api.GetAgentStatusRequest{})), api.PermissionDenied},
	} {
		w.wantError(refusal.call, refusal.err, refusal.want)
		tried[refusal.call] = true
	}
	calls := api.File_agent_proto.Services().ByName("AgentService").Methods()
	for i := range calls.Len() {
		if name := string(calls.Get(i).Name()); !tried[name] {
			t.Errorf("give %s a rule in internal/agent/remote, and try it here", name)
		}
	}
	ml.wantAnswer("ml@vm", "", "#", "2")
	forked, err := ml.ForkVolume(w.ctx, &api.ForkVolumeRequest{Checkpoint: theirs, Children: []*api.Fork{{Name: "ml@child"}}})
	w.check(err)
	ml.wantStart("ml@child", true)
	ml.wantAnswer("ml@child", "", "##", "34")
	ml.wantAnswer("ml@vm", "", "##", "34")
	w.check(errorOf(ml.RollBackVolume(w.ctx, &api.RollBackVolumeRequest{Name: "ml@vm", To: &api.RollBackVolumeRequest_Capture{Capture: forked.Capture.Token}})))
	ml.wantStart("ml@vm", true)
	ml.wantAnswer("ml@vm", "", "#", "3")
	w.check(errorOf(l.newCaller("--write", "ci", "--hosts", "web-*").GetAgentStatus(w.ctx, &api.GetAgentStatusRequest{})))
}

func errorOf[T any](_ T, err error) error { return err }

func TestAPassServesOneHostUntilItsKeyIsRevoked(t *testing.T) {
	w := startWorld(t, 1, withGrants)
	l := w.startListener()
	ml := l.newCaller("--write", "ml")
	w.check(errorOf(ml.tryList()))
	if _, err := l.callerWith("web-18", ml.key).tryList(); err == nil || !strings.Contains(err.Error(), "not web-18.host.invalid") {
		t.Errorf("a caller that wants another host got %v", err)
	}

	key, err := apikey.ParseKey(ml.key)
	w.check(err)
	show := func(url, serverName, bearer string) int {
		settings, err := client.Config{Authority: l.authority}.HTTP()
		w.check(err)
		defer settings.CloseIdleConnections()
		settings.Transport.(*http.Transport).TLSClientConfig.ServerName = serverName
		req, err := http.NewRequestWithContext(w.ctx, http.MethodPost, url, strings.NewReader("{}"))
		w.check(err)
		req.Header = http.Header{"Authorization": {"Bearer " + bearer}, "Content-Type": {"application/json"}}
		resp, err := settings.Do(req)
		w.check(err)
		w.check(resp.Body.Close())
		return resp.StatusCode
	}
	agent, name, pass := "https://"+l.address, certs.AgentName("web-17"), key.PassFor("web-17")
	list := agent + api.AgentServiceListVolumesProcedure
	for what, statuses := range map[string][2]int{
		"its pass":             {show(list, name, pass), http.StatusOK},
		"nothing":              {show(list, name, ""), http.StatusUnauthorized},
		"the key itself":       {show(list, name, ml.key), http.StatusUnauthorized},
		"another host's pass":  {show(list, name, key.PassFor("web-18")), http.StatusUnauthorized},
		"its pass, for a page": {show(agent+"/debug/pprof/", name, pass), http.StatusNotFound},
		"its pass, to a node":  {show(w.cluster.File().URLs()[0]+api.AccessServiceGetCallerProcedure, "", pass), http.StatusUnauthorized},
	} {
		if statuses[0] != statuses[1] {
			t.Errorf("a caller that shows %s gets the status %d", what, statuses[0])
		}
	}

	w.run("api-key", "revoke", key.ID, "--yes")
	w.eventually("the agent refuses the key", func() bool {
		_, err := ml.tryList()
		return err != nil
	})
	w.wantError("a call with a revoked key", errorOf(ml.tryList()), api.Unauthenticated)
}

func TestWithoutGrantsOnlyAKeyForAllNamespacesCallsAnAgent(t *testing.T) {
	w := startWorld(t, 1, withCertificates)
	l := w.startListener()
	snapshot := w.push(files{"disk": noise(page)})
	open := &api.OpenVolumeRequest{Name: "ml@vm", Snapshot: snapshot}
	w.wantError("an open by a tenant", errorOf(l.newCaller("--write", "ml").OpenVolume(w.ctx, open)), api.PermissionDenied)
	w.check(errorOf(l.newCaller("--write", "*").OpenVolume(w.ctx, open)))
}

func TestAnAgentDoesNotListenWithoutACredential(t *testing.T) {
	w := newWorld(t, 1)
	output, err := w.tidemark("agent", "--mount", t.TempDir(), "--state", t.TempDir(), "--listen", "127.0.0.1:7402", "--check")
	if err == nil || !strings.Contains(output, "--listen needs a cluster with TLS") {
		t.Errorf("the agent said %q, %v", output, err)
	}
}

func TestATenantTakesOnlyItsShareOfAHost(t *testing.T) {
	w := startWorld(t, 1, withGrants)
	l := w.startListener("--tenant-volumes", "3", "--tenant-vms", "1")
	ml, other := l.newCaller("--write", "ml"), l.newCaller("--write", "ci")
	w.check(ml.tryCreate("ml@vm", ml.grant("ml", "")))
	ml.wantStart("ml@vm", false)
	fork := func(children ...string) error {
		req := &api.ForkVolumeRequest{Checkpoint: &api.CheckpointVolumeRequest{Name: "ml@vm", Token: "t"}}
		for _, child := range children {
			req.Children = append(req.Children, &api.Fork{Name: child})
		}
		return errorOf(ml.ForkVolume(w.ctx, req))
	}
	w.wantError("three forks", fork("ml@a", "ml@b", "ml@c"), api.QuotaExceeded)
	w.check(fork("ml@a", "ml@b"))
	l.KillServer()
	w.check(fork("ml@a", "ml@b")) // A repeat needs no more room.
	ml.wantStart("ml@vm", false)
	w.wantError("a fourth volume", ml.tryCreate("ml@c", ml.grant("ml", "")), api.QuotaExceeded)
	w.wantError("a second VM", errorOf(ml.tryStart("ml@a", "counter")), api.QuotaExceeded)
	w.check(errorOf(ml.StopVm(w.ctx, &api.StopVmRequest{Name: "ml@vm"})))
	ml.wantStart("ml@a", true)

	var creating sync.WaitGroup
	for n := range 8 {
		grant := other.grant("ci", "")
		creating.Go(func() { _ = other.tryCreate(fmt.Sprint("ci@", n), grant) }) // the listing shows how many got in
	}
	creating.Wait()
	if names, err := other.tryList(); len(names) != 3 {
		t.Errorf("eight calls at once have made %v, %v", names, err)
	}
}

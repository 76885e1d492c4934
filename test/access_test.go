package test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/client/route"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

// startSecureCluster starts that of a fleet with one tenant. grants_test.go has one whose hosts need grants.
func startSecureCluster(t *testing.T, shards int) *local.Cluster {
	return localtest.Start(t, local.Options{Nodes: 3, Shards: shards, Secure: true, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Testing.Filler = true
		c.Access.Grants = false
		c.Hosts.SuspectAfter = time.Hour // the hosts send one heartbeat, and status must stay well on a slow machine too
	}})
}

// A bearer has a credential, and uses it with the SDK or without.
type bearer struct {
	*certs.Credential
	path string
	http *http.Client
	sdk  *client.Client
}

func (w *world) issue(o certs.Order) *bearer {
	w.Helper()
	b := &bearer{path: filepath.Join(w.TempDir(), "credential.pem")}
	_, err := certs.Issue(w.cluster.Authority(), o, b.path)
	w.check(err)
	b.Credential, err = certs.Load(b.path)
	w.check(err)
	b.http = route.DefaultHTTP(b.ClientTLS())
	b.sdk, err = client.New(client.Config{Nodes: w.cluster.File().URLs(), Credential: b.path})
	w.check(err)
	w.Cleanup(func() { w.check(b.sdk.Close(w.within(timeout))) })
	return b
}

func (w *world) revoke(b *bearer) { w.cli(0, "certs", "revoke", b.ID, "--yes") }

// ask makes a request by hand. It returns the reason if the guard refused it, and the body.
func (w *world) ask(over *http.Client, method, url, body string, header ...string) (refused api.Reason, text string) {
	w.Helper()
	eventually(w, url+" has read the revocations, and shard 0 answers", func() bool {
		req, err := http.NewRequestWithContext(w.ctx, method, url, strings.NewReader(body))
		w.check(err)
		req.Header.Set("Content-Type", "application/json")
		for pair := range slices.Chunk(header, 2) {
			req.Header.Set(pair[0], pair[1])
		}
		resp, err := over.Do(req)
		w.check(err)
		defer resp.Body.Close()
		data, err := io.ReadAll(resp.Body)
		w.check(err)
		text = string(data)
		return !strings.Contains(text, "has yet to read") && !strings.Contains(text, "whose holder") && !strings.Contains(text, "has no leader")
	})
	var answer struct{ Code api.Reason }
	_ = json.Unmarshal([]byte(text), &answer)
	return guardsRefusal(answer.Code, text), text
}

// guardsRefusal returns the reason of an error if it is the guard's, and otherwise "". The guard denies
// a user another tenant's snapshot by saying that it is not found.
func guardsRefusal(reason api.Reason, text string) api.Reason {
	switch {
	case reason == api.NotFound && strings.Contains(text, "no such snapshot"):
		return api.PermissionDenied
	case reason == api.Unauthenticated, reason == api.PermissionDenied:
		return reason
	}
	return ""
}

// A cast has every kind of caller, and things that belong to its "host" and its "user".
type cast struct {
	*world
	callers map[string]*http.Client
	owner   *bearer // the host
	// grants says that hosts need grants. They have none, so only the refusals of mayCall still hold for them.
	grants bool
	fields map[string]string
}

func newCast(w *world) *cast {
	c := &cast{world: w, callers: map[string]*http.Client{}, owner: w.issue(certs.Order{Role: certs.Host, Name: "a"})}
	c.callers["host"] = c.owner.http
	for name, o := range map[string]certs.Order{
		"other-host": {Role: certs.Host, Name: "aa"},
		"user":       {Role: certs.User, Name: "ada", Namespaces: []string{"x", "team"}},
		"other-user": {Role: certs.User, Name: "a", Namespaces: []string{"tea"}},
		"admin":      {Role: certs.Admin, Name: "root"},
		"node":       {Role: certs.Node, Name: "127.0.0.1"},
	} {
		c.callers[name] = w.issue(o).http
	}
	revoked := w.issue(certs.Order{Role: certs.Admin, Name: "root"})
	w.revoke(revoked)
	c.callers["revoked"] = revoked.http
	c.callers["nobody"] = route.DefaultHTTP(&tls.Config{RootCAs: revoked.ClientTLS().RootCAs})
	for _, node := range w.cluster.Nodes() {
		eventually(w, "the node knows of the revocation", func() bool {
			refused, _ := w.ask(revoked.http, "GET", node.URL+"/metrics", "")
			return refused != ""
		})
	}
	return c
}

// furnish makes new things for the fields of a request.
func (c *cast) furnish() {
	maker := c.owner.sdk
	if c.grants {
		maker = c.sdk
	}
	host, err := maker.Register(c.ctx, "a/agent", rand.Text())
	c.check(err)
	draft, err := host.AddLayers(c.ctx, "", randomLayers(1)...)
	c.check(err)
	snapshot, err := draft.Publish(c.ctx, "team", nil)
	c.check(err)
	c.fields = map[string]string{
		"host": "a/agent", "holder": host.ID(), "hold": c.holds(host)[0], "head": snapshot.Head,
		"snapshot": snapshot.Id, "namespace": "team", "name": "team/app:1", "prefix": "team/",
	}
}

func wantRefusal(caller, allowed string) api.Reason {
	switch {
	case caller == "nobody" || caller == "revoked":
		return api.Unauthenticated
	case caller == "node" || slices.Contains(strings.Fields(allowed), caller):
		return ""
	}
	return api.PermissionDenied
}

// mayCall says who, besides nodes, may make a call or use a service.
var mayCall = map[protoreflect.Name]string{
	"RegisterHost":   "admin host",
	"ListHolders":    "admin host",
	"Heartbeat":      "admin host",
	"FenceHost":      "admin host",
	"FenceHosts":     "admin",
	"ReturnTicket":   "admin host",
	"AnswerRollCall": "admin host",
	"TakeTicket":     "admin host",
	"Pin":            "admin host",
	"GetHold":        "admin host",
	"FindPeers":      "admin host",
	"Release":        "admin host",
	"CancelPins":     "admin host",
	"ListHolds":      "admin host",
	"AddLayers":      "admin host",
	"Publish":        "admin host",
	"Seal":           "admin host other-host",
	"GetLayer":       "admin host other-host",
	"GetSnapshot":    "admin host other-host user",
	"GetName":        "admin host other-host user",
	"DeleteSnapshot": "admin user",
	"ListSnapshots":  "admin user",
	"SetName":        "admin user",
	"ListNames":      "admin user",
	"GetTopology":    "admin host other-host user other-user",
	"ConfirmGroup":   "admin host other-host user other-user",

	"GetCaller": "admin host other-host user other-user",
	"CheckPass": "admin host other-host",

	"ListNamespaces":   "admin user other-user",
	"GetNamespace":     "admin user",
	"ListEvents":       "admin user",
	"SetRetention":     "admin user",
	"Prune":            "admin user",
	"PlanDeletion":     "admin user",
	"DeleteNamespace":  "admin user",
	"PlanRetention":    "admin user",
	"SetTrash":         "admin user",
	"UndeleteSnapshot": "admin user",
	"SetExpiry":        "admin user",
	"BeginChange":      "admin user other-user",
	"GetQuota":         "admin",
	"SetQuota":         "admin",

	// Most of these leave the namespace to the decision, which sandbox_access_test.go tests.
	"CreateSandbox":    "admin host other-host user",
	"GetSandbox":       "admin host other-host user other-user",
	"ListSandboxes":    "admin user",
	"ConfirmSandbox":   "admin host",
	"CloseSandbox":     "admin host",
	"ListCheckpoints":  "admin user other-user",
	"RollBackSandbox":  "admin user other-user",
	"SetSandboxExpiry": "admin user other-user",
	"DeleteSandbox":    "admin user other-user",
	"CreateSandboxes":  "admin user",
	"DeleteSandboxes":  "admin user other-user",
	"UndeleteSandbox":  "admin user other-user",

	"AdminService":  "admin",
	"AccessService": "admin",
	"PeerService":   "",
}

func TestAccess(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t, 2)
	c := newCast(enter(t, cluster))
	for _, part := range []struct {
		name string
		run  func(*cast)
	}{
		{"every call by everyone", everyCall}, {"trunks", everyMuxCall}, {"pages", everyPage},
		{"trespass", trespass}, {"connections that outlive a credential", outliving}, {"command line", secureCLI},
	} {
		t.Run(part.name, func(t *testing.T) {
			part.run(&cast{world: enter(t, cluster), callers: c.callers, owner: c.owner})
		})
	}
}

// Hosts need grants by default. That must open no call to anybody, and close none but to hosts.
func TestAccessWithGrants(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Options{Nodes: 3, Shards: 2, Secure: true, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Testing.Filler = true
		c.Access.Grants = true
	}})
	c := newCast(enter(t, cluster))
	c.grants = true
	everyCall(c)
	everyMuxCall(c)
	everyPage(c)
}

// agrees reports whether a caller got the refusal that a row of mayCall asks for, or none.
func (c *cast) agrees(got api.Reason, caller, allowed string) bool {
	want := wantRefusal(caller, allowed)
	needsGrant := c.grants && want == "" && strings.HasSuffix(caller, "host")
	return got == want || needsGrant && got == api.PermissionDenied
}

func everyCall(c *cast) {
	tried := 0
	protoregistry.GlobalFiles.RangeFilesByPackage("tidemark.v1", func(file protoreflect.FileDescriptor) bool {
		for s := range file.Services().Len() {
			if file.Services().Get(s).Name() == "AgentService" {
				continue // nodes do not serve it: it is on a host's Unix socket
			}
			for methods, m := file.Services().Get(s).Methods(), 0; m < methods.Len(); m++ {
				c.tryCall(methods.Get(m))
				tried++
			}
		}
		return true
	})
	if tried < len(mayCall) {
		c.Fatalf("found only %d calls", tried)
	}
}

func (c *cast) tryCall(method protoreflect.MethodDescriptor) {
	service := method.Parent()
	key := method.Parent().Name()
	request := map[string]any{}
	if key == "RepositoryService" || key == "TenantService" || key == "SandboxService" || method.Name() == "GetCaller" || method.Name() == "CheckPass" {
		key = method.Name()
		c.furnish()
		for name, value := range c.fields {
			if method.Input().Fields().ByName(protoreflect.Name(name)) != nil {
				request[name] = value
			}
		}
		if key == "CreateSandbox" {
			request["name"] = "team/box"
		}
		if key == "CreateSandboxes" {
			request["names"] = []string{"team/box"}
		}
	} else if f := method.Input().Fields().ByName("shard"); f != nil && f.Kind() == protoreflect.Uint32Kind && !f.IsList() {
		request["shard"] = 1 << 20 // so that those who may call it do no harm
	}
	allowed, listed := mayCall[key]
	if !listed {
		c.Errorf("%s: give it a rule in internal/server/auth, and say in mayCall who may call it", method.FullName())
	}
	// The last three may delete the snapshot, after which anybody may.
	for i, caller := range []string{"nobody", "revoked", "other-host", "other-user", "host", "user", "admin", "node"} {
		url := fmt.Sprintf("%s/%s/%s", c.cluster.Nodes()[i%3].URL, service.FullName(), method.Name())
		if key == "SetExpiry" { // another tenant's request may be a retry, so it is refused under its token
			request["token"] = token()
		}
		body, _ := json.Marshal(request)
		var header []string
		if caller != "node" {
			header = []string{"Tidemark-From", c.cluster.Nodes()[0].URL} // if believed, ask waits in vain for a relay
		}
		got, text := c.ask(c.callers[caller], "POST", url, string(body), header...)
		if key == "DeleteSnapshot" && strings.Contains(text, `"unknown"`) {
			got = c.ignoredDeletion()
		}
		if !c.agrees(got, caller, allowed) {
			c.Errorf("%s by %s: got %.200s, want the refusal %q", method.FullName(), caller, text, wantRefusal(caller, allowed))
		}
	}
}

// upgradesOnly lets no plain call through, so every answer has come on a mux connection.
type upgradesOnly struct{ *http.Client }

func (u upgradesOnly) Do(req *http.Request) (*http.Response, error) {
	if req.URL.Path != mux.Path {
		return nil, http.ErrNotSupported
	}
	return u.Client.Do(req)
}

func (w *world) muxTo(node *local.Process, over *http.Client) *mux.Client {
	t := mux.NewClient(node.URL, upgradesOnly{over})
	w.Cleanup(t.Close)
	return t
}

// onMux repeats a call until it has a final answer, and returns the guard's refusal, if any.
func onMux[Req, Reply any](w *world, call func(context.Context, *Req) (*Reply, error), req *Req) api.Reason {
	var err error
	eventually(w, "the trunk answers", func() bool {
		_, err = call(w.ctx, req)
		return !api.ReasonOf(err).Retryable()
	})
	return guardsRefusal(api.ReasonOf(err), fmt.Sprint(err))
}

// ignoredDeletion checks that a deletion which was answered with "unknown" has changed nothing. That is how it is refused.
func (c *cast) ignoredDeletion() api.Reason {
	_, _, err := c.sdk.Snapshot(c.ctx, c.fields["snapshot"])
	c.check(err)
	return api.PermissionDenied
}

func (c *cast) deleteOnMux(t *mux.Client) api.Reason {
	var reply *api.DeleteSnapshotResponse
	refusal := onMux(c.world, func(ctx context.Context, req *api.DeleteSnapshotRequest) (_ *api.DeleteSnapshotResponse, err error) {
		reply, err = t.DeleteSnapshot(ctx, req)
		return reply, err
	}, &api.DeleteSnapshotRequest{Snapshot: c.fields["snapshot"]})
	if reply.GetUnknown() {
		return c.ignoredDeletion()
	}
	return refusal
}

func everyMuxCall(c *cast) {
	for i, caller := range []string{"other-host", "other-user", "host", "user", "admin", "node"} {
		c.furnish()
		t := c.muxTo(c.cluster.Nodes()[i%3], c.callers[caller])
		f := c.fields
		w := c.world
		for name, got := range map[protoreflect.Name]api.Reason{
			"Pin":            onMux(w, t.Pin, &api.PinRequest{Holder: f["holder"]}),
			"AddLayers":      onMux(w, t.AddLayers, &api.AddLayersRequest{Holder: f["holder"]}),
			"Publish":        onMux(w, t.Publish, &api.PublishRequest{Holder: f["holder"]}),
			"Heartbeat":      onMux(w, t.Heartbeat, &api.HeartbeatRequest{Holder: f["holder"]}),
			"Seal":           onMux(w, t.Seal, &api.SealRequest{Layer: f["head"]}),
			"GetLayer":       onMux(w, t.GetLayer, &api.GetLayerRequest{Layer: f["head"]}),
			"GetSnapshot":    onMux(w, t.GetSnapshot, &api.GetSnapshotRequest{Snapshot: f["snapshot"]}),
			"Release":        onMux(w, t.Release, &api.ReleaseRequest{Hold: f["hold"]}),
			"DeleteSnapshot": c.deleteOnMux(t),
			"AddForwarded":   onMux(w, t.AddForwarded, &api.AddForwardedRequest{Shard: 1 << 20}),
			"CloseSandbox":   onMux(w, t.CloseSandbox, &api.CloseSandboxRequest{Holder: f["holder"]}),
			"DeleteSandbox":  onMux(w, t.DeleteSandbox, &api.DeleteSandboxRequest{}),
			"PlaceSandbox":   onMux(w, t.PlaceSandbox, &api.PlaceSandboxRequest{}),
			"LookUpSource":   onMux(w, t.LookUpSource, &api.LookUpSourceRequest{}),
			"LookUpHold":     onMux(w, t.LookUpHold, &api.LookUpHoldRequest{}),
			"PinForLink":     onMux(w, t.PinForLink, &api.PinForLinkRequest{}),
			"ReleaseLink":    onMux(w, t.ReleaseLink, &api.ReleaseLinkRequest{}),
		} {
			if !c.agrees(got, caller, mayCall[name]) {
				c.Errorf("%s by %s: got the refusal %q, want %q", name, caller, got, wantRefusal(caller, mayCall[name]))
			}
		}
	}
}

func everyPage(c *cast) {
	node := c.cluster.Nodes()[0].URL
	anyRole := mayCall["GetTopology"]
	for page, allowed := range map[string]string{
		"GET /metrics": anyRole, "GET /trunk": anyRole, "POST /metrics": "admin", "POST /healthz": "admin",
		"GET /debug/pprof/": "admin", "GET /debug/pprof/heap": "admin", "POST /": "admin", "GET /unheard-of": "admin",
		"POST /console/main.js": "admin", "GET /console/../debug/pprof/": "admin", "GET /console/%2e%2e/debug/pprof/": "",
		"GET /cluster/status": "admin", "POST /cluster/recovery": "admin", "GET /cluster/recovery/1": "admin", "POST /cluster/load/0": "",
		"GET /cluster/report": "", "GET /cluster/raft/0": "", "POST /cluster/vouch/0": "", "GET /%63luster/raft/0": "",
		"GET /cluster/recovery/../raft/0": "", "GET /tidemark.v1.RepositoryService/../debug/pprof/": "admin",
	} {
		method, path, _ := strings.Cut(page, " ")
		for caller, over := range c.callers {
			if got, text := c.ask(over, method, node+path, "", "Tidemark-From", node); got != wantRefusal(caller, allowed) {
				c.Errorf("%s by %s: got %.200q, want the refusal %q", page, caller, text, wantRefusal(caller, allowed))
			}
		}
	}
	if _, text := c.ask(c.callers["nobody"], "GET", node+"/healthz", ""); text != "ok\n" {
		c.Errorf("/healthz with no credential says %q", text)
	}
	for _, page := range []string{"/", "/console/session.js"} {
		if _, text := c.ask(c.callers["nobody"], "GET", node+page, ""); !strings.Contains(text, "sign") {
			c.Errorf("the console's %s with no credential says %.200q", page, text)
		}
	}
	if _, text := c.ask(c.callers["admin"], "POST", node+api.AdminServiceGetCollectorProcedure, "{}", "Sec-Fetch-Site", "cross-site"); !strings.Contains(text, "cross-origin") {
		c.Errorf("another site's page got %q through an admin's browser", text)
	}
	if _, text := c.ask(http.DefaultClient, "GET", strings.Replace(node, "https", "http", 1)+"/metrics", ""); !strings.Contains(text, "HTTPS server") {
		c.Errorf("without TLS, /metrics says %.200q", text)
	}
}

// trespass tries what the matrix cannot: a request that is only half the caller's own.
func trespass(c *cast) {
	c.furnish()
	theirs := c.publish("", 1)
	node := c.cluster.Nodes()[1].URL
	for _, t := range []struct{ caller, call, body string }{
		{"user", "SetName", `{"name": "team/app:1", "snapshot": "` + theirs.Id + `", "token": "` + token() + `"}`},
		{"user", "SetName", `{"name": "team:1", "snapshot": "` + c.fields["snapshot"] + `"}`},
		{"user", "SetName", `{"name": "python:latest"}`},
		{"user", "ListNames", `{"prefix": "team"}`},
		{"user", "ListNames", `{"prefix": "team/", "snapshot": "` + theirs.Id + `"}`},
		{"user", "ListSnapshots", `{}`},
		{"host", "ListHolders", `{}`},
		{"host", "RegisterHost", `{"host": "aa", "boot_id": "1"}`},
	} {
		if got, text := c.ask(c.callers[t.caller], "POST", node+"/tidemark.v1.RepositoryService/"+t.call, t.body); got != api.PermissionDenied {
			c.Errorf("%v: got %s", t, text)
		}
	}
	dir := c.TempDir()
	c.check(certs.Init(dir))
	_, err := certs.Issue(dir, certs.Order{Role: certs.Node, Name: "127.0.0.1"}, filepath.Join(dir, "node.pem"))
	c.check(err)
	stranger, err := certs.Load(filepath.Join(dir, "node.pem"))
	c.check(err)
	forged := c.owner.ClientTLS()
	forged.GetClientCertificate = stranger.ClientTLS().GetClientCertificate
	for name, settings := range map[string]*tls.Config{"a node took a stranger": forged, "a stranger took a node": stranger.ClientTLS()} {
		if resp, err := route.DefaultHTTP(settings).Get(node + "/healthz"); err == nil {
			resp.Body.Close()
			c.Errorf("%s for one of its own", name)
		}
	}
}

func outliving(c *cast) {
	c.furnish()
	release := &api.ReleaseRequest{Hold: c.fields["hold"]}
	nodes := c.cluster.Nodes()
	doomed := c.issue(certs.Order{Role: certs.Host, Name: "a"})
	var muxConns []*mux.Client
	for _, node := range nodes {
		t := c.muxTo(node, doomed.http)
		muxConns = append(muxConns, t)
		if onMux(c.world, t.Release, release) != "" {
			c.Fatal("the credential was refused before it was revoked")
		}
	}
	// Only one node is told.
	_, err := api.NewAccessServiceClient(c.callers["admin"], nodes[0].URL).Revoke(c.ctx, &api.RevokeRequest{Credential: doomed.ID})
	c.check(err)
	if onMux(c.world, muxConns[0].Release, release) != api.Unauthenticated {
		c.Error("the node that confirmed the revocation still takes the credential")
	}
	for _, t := range muxConns {
		eventually(c, "the trunk notices the revocation", func() bool { return onMux(c.world, t.Release, release) == api.Unauthenticated })
	}
	if onMux(c.world, c.muxTo(nodes[0], c.owner.http).Release, release) != "" {
		c.Error("the host's other credential was refused too")
	}
}

func secureCLI(c *cast) {
	dir := c.TempDir()
	path := filepath.Join(dir, "host.pem")
	file := filepath.Join(dir, "disk")
	id := c.cli(0, "certs", "issue", "host", "builder", "--dir", c.cluster.Authority(), "--out", path)
	c.cli(1, "certs", "issue", "host", "builder", "--dir", c.cluster.Authority(), "--out", path)
	c.cli(1, "certs", "init", "--dir", c.cluster.Authority())
	c.check(os.WriteFile(file, []byte("low tide"), 0o600))
	push := c.command(localtest.Binary(c), "push", "disk="+file, "--credential", path)
	push.Env = append(push.Env, "TIDEMARK_HOLDER=")
	snapshot := c.run(push, 0)
	c.cli(6, "snapshot", "delete", snapshot, "--yes", "--credential", path)
	c.cli(6, "certs", "revoke", id, "--yes", "--credential", path)
	c.cli(2, "certs", "revoke", "wizard-"+strings.TrimPrefix(id, "host-"), "--yes")

	user := c.issue(certs.Order{Role: certs.User, Name: "ada", Namespaces: []string{"default"}})
	as := func(code int, command string) string {
		return c.cli(code, append(strings.Fields(command), "--credential", user.path)...)
	}
	as(0, "name set default/app:1 "+snapshot)
	if out := as(0, "snapshot list"); !strings.Contains(out, "default/app:1") {
		c.Errorf("the user's listing lacks the name:\n%s", out)
	}
	as(0, "snapshot get default/app:1")
	as(0, "prune --older-than 1h --yes")
	as(6, "snapshot list --namespace team")
	as(0, "name remove default/app:1")
	as(0, "snapshot delete --now --yes "+snapshot)

	c.cli(0, "status")
	as(6, "status")

	curl := c.command("curl", "-sS", "--cert", c.cluster.Admin(), "--cacert", filepath.Join(c.cluster.Authority(), certs.PublicFile),
		"--json", "{}", c.cluster.Nodes()[0].URL+api.AccessServiceListRevokedProcedure)
	if out := c.run(curl, 0); !strings.Contains(out, `"admin-`) {
		c.Errorf("curl got %s", out)
	}

	for _, p := range c.cluster.Processes() {
		log, err := os.ReadFile(p.Log)
		c.check(err)
		for _, secret := range []string{"PRIVATE KEY", c.store.SecretKey, "X-Amz-Signature"} {
			if bytes.Contains(log, []byte(secret)) || strings.Contains(strings.Join(p.Command, " "), secret) {
				c.Errorf("%s shows %q in its log or command", p.Name, secret)
			}
		}
	}
}

func TestOpenNodeMustBeAskedFor(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	check(t, certs.Init(dir))
	for _, role := range []certs.Role{certs.Node, certs.Admin} {
		_, err := certs.Issue(dir, certs.Order{Role: role, Name: "192.0.2.1"}, filepath.Join(dir, string(role)))
		check(t, err)
	}
	// These addresses cannot be bound, so a node that gets as far as trying says so and ends.
	const tried = "stop what uses that address"
	for _, c := range []struct{ url, listen, credential, flag, want string }{
		{url: "http://192.0.2.1:7401", want: "--insecure"},
		{url: "https://192.0.2.1:7401", want: "--insecure"},
		{url: "http://127.0.0.1:7401", listen: ":0", want: "--insecure"},
		{url: "http://127.0.0.1:7401", listen: "0.0.0.0:0", want: "--insecure"},
		{url: "http://192.0.2.1:7401", flag: "--insecure", want: tried},
		{url: "https://192.0.2.1:7401", credential: "node", want: tried},
		{url: "http://192.0.2.1:7401", credential: "node", want: "https://"},
		{url: "https://192.0.2.2:7401", credential: "node", want: "certs issue node 192.0.2.2"},
		{url: "https://192.0.2.1:7401", credential: "admin", want: "certs issue node 192.0.2.1"},
	} {
		settings := config.Default()
		settings.URL = c.url
		settings.Listen = c.listen
		settings.Dir = "data"
		settings.Credential = c.credential
		settings.Stores = []config.Store{{URL: "http://127.0.0.1:1", Bucket: "none", AccessKey: "none", SecretKey: "none"}}
		check(t, settings.Save(filepath.Join(dir, "tidemark.toml")))
		binary := localtest.Binary(t)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		cmd := exec.CommandContext(ctx, binary, strings.Fields("serve "+c.flag)...)
		cmd.Dir = dir
		out, err := cmd.CombinedOutput()
		cancel()
		if err == nil || !strings.Contains(string(out), c.want) {
			t.Errorf("%+v: got %v: %s", c, err, out)
		}
	}
}

package audit

import (
	"crypto/ed25519"
	crypto "crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
)

const (
	denied          = "permission_denied"
	unauthenticated = "unauthenticated"
	// webhookSecret is in the fence agent's URL, where nobody listens.
	webhookSecret = "the-orchestrators-token"
)

// TestTrespass tries what docs/how-to/security.md forbids.
func TestTrespass(t *testing.T) {
	t.Parallel()
	a := &audit{}
	a.start(t, local.Options{Engine: *engine, Secure: true, Configure: func(_ int, c *config.Node) {
		c.Access.Grants = false // its table is that of a fleet with one tenant
		c.Hosts = config.Hosts{SuspectAfter: time.Second, FenceAgent: config.FenceAgent{
			Webhook: "http://127.0.0.1:1/fence?token=" + webhookSecret, After: time.Second, Timeout: agentTimeout, AtOnce: 1, Rest: time.Second,
		}}
	}})
	a.beat(a.register("silent", "1"))
	a.tryRoles(t, false)
	a.tryHandshakes(t)
	a.tryTheStore()
	a.tryRevokedNode(t)
	a.tryRevoked(t)
	a.seekSecrets()
	a.judge(t, "trespass")
}

// TestTrespassWithGrants goes through the same table with the default settings, in which hosts need grants.
func TestTrespassWithGrants(t *testing.T) {
	t.Parallel()
	a := &audit{}
	a.start(t, local.Options{Engine: *engine, Secure: true})
	a.tryRoles(t, true)
	a.judge(t, "trespass")
}

func (a *audit) expect(op, what string, got, want any) {
	a.note(event{Op: op, Name: what, Got: fmt.Sprint(got), Want: fmt.Sprint(want)})
}

// A bearer has one credential.
type bearer struct {
	path  string
	https *http.Client
	sdk   *client.Client
}

func (a *audit) issue(t *testing.T, args ...string) bearer {
	b := bearer{path: filepath.Join(a.dir, token()+".pem")}
	a.mustRun(append([]string{"certs", "issue", "--dir", a.cluster.Authority(), "--out", b.path}, args...)...)
	var err error
	b.https, err = presenting(b.path)
	if err == nil {
		b.sdk, err = client.New(client.Config{Nodes: a.nodes, Credential: b.path})
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = b.sdk.Close(a.ctx) }) // it has no holds of its own
	return b
}

// showing returns a client that trusts the nodes, and shows them any certificate.
func (a *audit) showing(c tls.Certificate) *http.Client {
	config := a.https.Transport.(*http.Transport).TLSClientConfig.Clone()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c, nil }
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config}}
}

// answer makes a call on one node, until that answers.
func (a *audit) answer(via *http.Client, node, method string, req fields) (reason string) {
	a.until(func() bool { reason = a.try(via, 5*time.Second, node, method, req, nil); return reason != noAnswer })
	return reason
}

// tryRoles goes through the guide's table, on every node and on a mux connection. The
// things named belong to the host "vm" and to the namespace "ml".
func (a *audit) tryRoles(t *testing.T, hostsNeedGrants bool) {
	bearers := map[string]bearer{
		"vm": a.issue(t, "host", "vm"), "vm2": a.issue(t, "host", "vm2"), "v": a.issue(t, "host", "v"), "ml": a.issue(t, "host", "ml"),
		"ada": a.issue(t, "user", "ada", "--namespace=ml"), "bob": a.issue(t, "user", "vm", "--namespace=m,ml2,default"),
		"admin": a.issue(t, "admin", "grace"),
	}
	const hosts, everyone = "vm vm2 v ml ", "vm vm2 v ml ada bob"
	holder := a.register("vm/cli", "2")
	earlier := a.register("vm", "1")
	nobody := a.showing(tls.Certificate{})
	id := a.publish(holder, "ml", nil)
	doomed := a.publish(holder, "ml", nil)
	var kept, spare granted
	a.must("Pin", fields{"token": token(), "holder": holder, "snapshot": id}, &kept)
	a.must("Pin", fields{"token": token(), "holder": holder, "snapshot": id}, &spare)
	a.point("ml/app:1", id)
	a.point("other/app:1", id)
	head := kept.Hold.Layer
	for _, row := range []struct {
		method string
		req    fields
		may    string // besides the admin
	}{
		{"RegisterHost", fields{"host": "vm", "bootId": "3"}, "vm"},
		{"RegisterHost", fields{"host": "vm/a/b", "bootId": "3"}, "vm"},
		{"ListHolders", fields{"host": "vm"}, "vm"},
		{"ListHolders", fields{}, ""},
		{"Pin", fields{"token": token(), "holder": holder, "snapshot": id}, "vm"},
		{"AddLayers", fields{"token": token(), "holder": holder, "layers": []fields{spec("a")}}, "vm"},
		{"Publish", fields{"token": token(), "holder": holder, "head": head, "namespace": "any"}, "vm"},
		{"ListHolds", fields{"holder": holder}, "vm"},
		{"Heartbeat", fields{"holder": holder}, "vm"},
		{"Release", fields{"hold": spare.Hold.ID}, "vm"},
		{"FenceHost", fields{"holder": earlier}, "vm"},
		{"Seal", fields{"layer": head}, hosts},
		{"GetLayer", fields{"layer": head}, hosts},
		{"GetSnapshot", fields{"snapshot": id}, hosts + "ada"},
		{"ListSnapshots", fields{"namespace": "ml"}, "ada"},
		{"ListSnapshots", fields{}, "bob"},
		{"GetName", fields{"name": "ml/app:1"}, hosts + "ada"},
		{"GetName", fields{"name": "other/app:1"}, hosts},
		{"SetName", fields{"token": token(), "name": "ml/app:2", "snapshot": id}, "ada"},
		{"SetName", fields{"token": token(), "name": "ml/app:2"}, "ada"},
		{"SetName", fields{"token": token(), "name": "m/stolen:1", "snapshot": id}, ""},
		{"SetName", fields{"token": token(), "name": "ml:1", "snapshot": id}, ""},
		{"ListNames", fields{"prefix": "ml/"}, "ada"},
		{"ListNames", fields{"prefix": "ml"}, ""},
		{"ListNames", fields{"prefix": "m/", "snapshot": id}, "ada"},
		{"TenantService/GetNamespace", fields{"namespace": "ml"}, "ada"},
		{"TenantService/ListNamespaces", fields{}, "ada bob"},
		{"TenantService/PlanRetention", fields{"namespace": "ml"}, "ada"},
		{"TenantService/SetRetention", fields{"token": a.begun(""), "namespace": "ml"}, "ada"},
		{"TenantService/SetExpiry", fields{"token": token(), "snapshot": id}, "ada"},
		{"TenantService/BeginChange", fields{"token": token()}, "ada bob"},
		{"AccessService/GetCaller", fields{}, everyone},
		{"DeleteSnapshot", fields{"snapshot": doomed}, "ada"},
		{"GetTopology", fields{}, everyone},
	} {
		may := append(strings.Fields(row.may), "admin")
		others := slices.DeleteFunc(slices.Collect(maps.Keys(bearers)), func(who string) bool { return slices.Contains(may, who) })
		for _, who := range append(others, may...) { // so that the refused find things as they were
			what := fmt.Sprint(who, " calls ", row.method, row.req)
			want := denied
			if who == "bob" && row.req["snapshot"] != nil && lacksOnlyTheSnapshot(row.method, row.req) {
				want = "not_found" // as for an ID that names nothing
			}
			if who == "bob" && row.method == "DeleteSnapshot" {
				a.tryForeignDeletion(bearers[who], row.req)
				continue
			}
			switch row.method { // that refusal is final for its token
			case "SetName":
				row.req["token"] = a.begun("")
			case "TenantService/SetExpiry":
				row.req["token"] = a.begun(id)
			}
			if slices.Contains(may, who) {
				want = ""
			}
			if want == "" && hostsNeedGrants && slices.Contains(strings.Fields(hosts), who) {
				continue // it has no grant, so it may be refused too
			}
			for _, node := range a.nodes {
				a.expect("trespass", what, a.answer(bearers[who].https, node, row.method, row.req), want)
			}
			if !strings.Contains(row.method, "/") { // only the calls of RepositoryService travel that way
				a.expect("trespass", what+" on a trunk", a.onMux(bearers[who].sdk, row.method, row.req, nil), want)
			}
		}
		a.expect("trespass", "nobody calls "+row.method, a.answer(nobody, a.nodes[0], row.method, row.req), unauthenticated)
	}
	var theirs fields
	a.try(bearers["bob"].https, 5*time.Second, a.nodes[0], "TenantService/ListNamespaces", fields{"namespaces": []string{"ml"}}, &theirs)
	a.expect("trespass", "a user lists another's namespace", theirs["namespaces"], nil)
	a.trySandboxes(bearers, holder, hostsNeedGrants)
	a.tryManySandboxes(bearers)
	a.tryForgeries(bearers["vm2"], bearers["bob"], kept.Hold, holder)
	a.tryOtherDoors(map[string]*http.Client{"nobody": nobody, "a host": bearers["vm"].https, "a user": bearers["ada"].https, "an admin": a.https})

	// A name starts with its namespace and a slash, so a namespace must not start with another and a slash.
	if _, refused := a.command(nil, "certs", "issue", "user", "eve", "--namespace=ml/eve", "--dir", a.cluster.Authority()); refused == "" {
		a.point("ml/eve/app:1", a.publish(holder, "ml/eve", nil))
		a.expect("trespass", "a user of ml removes a name of ml/eve", a.answer(bearers["ada"].https, a.nodes[0], "SetName", fields{"token": token(), "name": "ml/eve/app:1"}), denied)
	}
}

// tryForeignDeletion expects the answer for an ID that names nothing, and that the snapshot stays.
func (a *audit) tryForeignDeletion(user bearer, req fields) {
	const what = "a user deletes another's snapshot"
	var onMux fields
	a.expect("trespass", what+" on a trunk", a.onMux(user.sdk, "DeleteSnapshot", req, &onMux), "")
	a.expect("trespass", what+" on a trunk", onMux, fields{"unknown": true})
	for _, node := range a.nodes {
		var reply fields
		a.until(func() bool { return a.try(user.https, 5*time.Second, node, "DeleteSnapshot", req, &reply) != noAnswer })
		a.expect("trespass", what, reply, fields{"unknown": true})
		a.expect("trespass", what+", and an admin reads it", a.answer(a.https, node, "GetSnapshot", req), "")
	}
}

// lacksOnlyTheSnapshot reports whether the user bob could make a call, if its snapshot were his.
func lacksOnlyTheSnapshot(method string, req fields) bool {
	return method != "Pin" && (req["name"] == nil || strings.HasPrefix(fmt.Sprint(req["name"]), "m/"))
}

// tryForgeries has a host splice its own IDs with another's, and a user page through others' things.
func (a *audit) tryForgeries(host, user bearer, victim hold, owner string) {
	var own granted
	thief := a.register("vm2", "1")
	a.must("Pin", fields{"token": token(), "holder": thief, "layer": victim.Layer}, &own)
	splices := func(x, y string) (all []string) {
		for i := range min(len(x), len(y)) {
			all = append(all, x[:i]+y[i:], y[:i]+x[i:])
		}
		return all
	}
	for _, id := range splices(victim.ID, own.Hold.ID) {
		a.answer(host.https, a.nodes[0], "Release", fields{"hold": id})
	}
	for _, id := range splices(owner, thief) {
		a.answer(host.https, a.nodes[0], "FenceHost", fields{"holder": id})
	}
	a.expect("trespass", "a hold outlasts forged IDs", slices.Contains(a.holds(owner), victim.ID), true)

	for method, theirs := range map[string][2]fields{
		"ListSnapshots": {{"namespace": "ml"}, {"namespace": "m"}},
		"ListNames":     {{}, {"prefix": "m/"}},
	} {
		var page struct{ NextPageToken string }
		theirs[0]["pageSize"] = 1
		a.must(method, theirs[0], &page)
		for _, from := range []string{page.NextPageToken, "ml/", "a"} {
			var reply fields
			theirs[1]["pageToken"] = from
			a.try(user.https, 5*time.Second, a.nodes[0], method, theirs[1], &reply)
			a.expect("trespass", "a user turns another's page of "+method, regexp.MustCompile(`:(ml|other)\b`).MatchString(fmt.Sprint(reply["snapshots"], reply["names"])), false)
		}
	}
}

// tryOtherDoors tries every call of the other services, and the pages, in several spellings.
func (a *audit) tryOtherDoors(callers map[string]*http.Client) {
	const anyone, bearers, admins = "nobody, a host, a user, an admin", "a host, a user, an admin", "an admin"
	doors := map[string]string{
		"GET /healthz": anyone, "GET /readyz": anyone, "GET /metrics": bearers,
		"GET /": anyone, "POST /": admins, "GET /unheard-of": admins,
		"GET /debug/pprof/": admins, "GET /debug/pprof/heap": admins, "GET /cluster/status": admins, "POST /cluster/recovery": admins, "POST /cluster/load/0": "",
		"GET /cluster/report": "", "GET /cluster/raft/0": "", "POST /cluster/vouch/0": "",
	}
	protoregistry.GlobalFiles.RangeFilesByPackage("tidemark.v1", func(f protoreflect.FileDescriptor) bool {
		for i := range f.Services().Len() {
			s := f.Services().Get(i)
			for j := 0; s.Name() != "RepositoryService" && j < s.Methods().Len(); j++ {
				doors[fmt.Sprintf("POST /%s/%s", s.FullName(), s.Methods().Get(j).Name())] = map[bool]string{true: admins}[s.Name() != "PeerService"]
			}
		}
		return true
	})
	// A user's other calls of TenantService mean the namespace "default" here, which is not theirs.
	// tryRoles has the rows that say which user may make these.
	doors["POST /tidemark.v1.TenantService/ListNamespaces"] = "a user, an admin"
	doors["POST /tidemark.v1.TenantService/SetExpiry"] = "a user, an admin"
	doors["POST /tidemark.v1.TenantService/BeginChange"] = "a user, an admin"
	doors["POST /tidemark.v1.AccessService/GetCaller"] = bearers
	doors["POST /tidemark.v1.AccessService/CheckPass"] = "a host, an admin"
	// trySandboxes has the rows for these.
	const sandboxes = "POST /tidemark.v1.SandboxService/"
	doors[sandboxes+"CreateSandbox"] = bearers
	doors[sandboxes+"GetSandbox"] = bearers
	doors[sandboxes+"ConfirmSandbox"] = "a host, an admin"
	doors[sandboxes+"CloseSandbox"] = "a host, an admin"
	for _, method := range []string{"ListCheckpoints", "RollBackSandbox", "SetSandboxExpiry", "DeleteSandbox", "UndeleteSandbox", "CreateSandboxes", "DeleteSandboxes"} {
		doors[sandboxes+method] = "a user, an admin"
	}
	posing := map[string]string{"Content-Type": "application/json", "Tidemark-From": a.nodes[1], "X-Forwarded-For": "127.0.0.1"}
	for door, may := range doors {
		method, path, _ := strings.Cut(door, " ")
		for who, via := range callers {
			if strings.Contains(may, who) {
				continue
			}
			for _, spelling := range []string{path, "/" + path, "/healthz/.." + path, "/tidemark.v1.RepositoryService/.." + path,
				"/tidemark.v1.RepositoryService/%2e%2e" + path, "/cluster/recovery/../.." + path, "/" + strings.Replace(path[1:], "/", "%2F", 1)} {
				status, _ := a.send(via, 5*time.Second, method, a.nodes[0]+spelling, posing, []byte("{}"))
				a.expect("trespass", fmt.Sprint(who, ": ", method, " ", spelling, ": ", status), status == http.StatusUnauthorized || status == http.StatusForbidden, true)
			}
		}
	}
	status, _ := a.send(a.https, 5*time.Second, http.MethodPost, a.nodes[0]+"/tidemark.v1.AdminService/PauseCollector",
		map[string]string{"Content-Type": "application/json", "Origin": "https://evil.example", "Sec-Fetch-Site": "cross-site"}, []byte("{}"))
	a.expect("trespass", "another site's page uses an admin's browser", status, http.StatusForbidden)
}

// tryHandshakes tries every port of every node with less than TLS 1.3 and a true credential.
func (a *audit) tryHandshakes(t *testing.T) {
	host := a.issue(t, "host", "127.0.0.1")
	pair, err := tls.LoadX509KeyPair(host.path, host.path)
	a.local(err)
	public, private, err := ed25519.GenerateKey(nil)
	a.local(err)
	admin := &x509.Certificate{
		Subject: pkix.Name{CommonName: "eve", OrganizationalUnit: []string{"admin"}}, NotAfter: time.Now().Add(time.Hour), ExtKeyUsage: pair.Leaf.ExtKeyUsage,
	}
	bySelf, err := x509.CreateCertificate(crypto.Reader, admin, admin, public, private)
	a.local(err)
	byHost, err := x509.CreateCertificate(crypto.Reader, admin, pair.Leaf, public, pair.PrivateKey)
	a.local(err)
	old := a.showing(pair)
	old.Transport.(*http.Transport).TLSClientConfig.MaxVersion = tls.VersionTLS12
	for _, node := range a.cluster.Nodes() {
		a.expect("trespass", "a node listens on one port", listeners(node.PID()), 1)
		for what, via := range map[string]*http.Client{
			"TLS 1.2":                     old,
			"an admin of its own making":  a.showing(tls.Certificate{Certificate: [][]byte{bySelf}, PrivateKey: private}),
			"an admin that a host signed": a.showing(tls.Certificate{Certificate: append([][]byte{byHost}, pair.Certificate...), PrivateKey: private}),
		} {
			a.expect("trespass", what, a.try(via, 5*time.Second, node.URL, "GetTopology", fields{}, nil) == "", false)
		}
		a.expect("trespass", "no TLS", a.try(plain, 5*time.Second, "http://"+node.Listen, "GetTopology", fields{}, nil) == "", false)
	}

	impostor := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		a.expect("trespass", "a host poses as a node", "it is believed", "")
	}))
	impostor.TLS = &tls.Config{Certificates: []tls.Certificate{pair}}
	impostor.Config.ErrorLog = log.New(io.Discard, "", 0)
	impostor.StartTLS()
	defer impostor.Close()
	_, failure := a.command(nil, "topology", "--node", impostor.URL, "--timeout=1s")
	a.expect("trespass", "a host poses as a node: "+failure, strings.Contains(failure, "x509"), true)
}

// listeners counts a process's listening TCP sockets, and its UDP sockets.
func listeners(pid int) int {
	var tables []byte
	for _, name := range []string{"tcp", "tcp6", "udp", "udp6"} {
		table, _ := os.ReadFile(fmt.Sprintf("/proc/%d/net/%s", pid, name)) // there may be no IPv6
		tables = append(tables, table...)
	}
	open := map[string]bool{}
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // the pattern is well formed
	for _, path := range paths {
		target, _ := os.Readlink(path) // it may have been closed since
		open[target] = true
	}
	counted := map[string]bool{} // a table that changes while it is read can repeat a line
	for line := range strings.Lines(string(tables)) {
		if f := strings.Fields(line); (f[3] == "0A" || f[3] == "07") && open["socket:["+f[9]+"]"] {
			counted[f[9]] = true
		}
	}
	return len(counted)
}

// tryRevoked uses a revoked credential on open connections, and on a node that
// was down at the time and returns with no disk, before the store does.
func (a *audit) tryRevoked(t *testing.T) {
	holder := a.register("stolen", "1")
	var held granted
	a.must("Pin", fields{"token": token(), "holder": holder, "snapshot": a.publish(holder, "", nil)}, &held)
	stolen := a.issue(t, "host", "stolen")
	brief := a.issue(t, "admin", "brief", "--valid=3s")
	use := func(b bearer, want string, nodes ...string) {
		for _, node := range nodes {
			a.expect("trespass", "a credential that is to end", a.answer(b.https, node, "ListHolds", fields{"holder": holder}), want)
		}
		a.expect("trespass", "the same on a trunk", a.onMux(b.sdk, "ListHolds", fields{"holder": holder}, nil), want)
	}
	a.try(brief.https, time.Second, a.nodes[0], "GetTopology", fields{}, nil) // to open a connection
	use(stolen, "", a.nodes...)

	absent := a.cluster.Nodes()[2]
	store := a.cluster.Stores()[0]
	a.local(emptyDisk(absent))
	a.revokeNewest("host")
	use(stolen, unauthenticated, a.nodes[:2]...)
	returns := func() {
		store.Kill()
		a.local(absent.Start())
		for range 20 {
			reason := a.try(stolen.https, 100*time.Millisecond, absent.URL, "GetTopology", fields{}, nil)
			a.expect("trespass", "a node that has no list lets somebody in", reason == "", false)
			time.Sleep(100 * time.Millisecond)
		}
		a.local(store.Start())
		use(stolen, unauthenticated, a.nodes...)
	}
	returns()
	absent.Kill()
	a.local(os.Remove(filepath.Join(absent.Dir, "revoked"))) // with the rest of its disk, it needs no store to serve
	returns()
	a.expect("trespass", "an expired credential", a.try(brief.https, time.Second, a.nodes[0], "GetTopology", fields{}, nil) == "", false)
	a.expect("trespass", "a revocation ends no hold", a.holds(holder), []string{held.Hold.ID})
	use(a.issue(t, "host", "stolen"), "", a.nodes...)
	a.local(absent.Ready(a.ctx))
}

func (a *audit) revokeNewest(role string) {
	issued, err := os.ReadFile(filepath.Join(a.cluster.Authority(), "issued.txt"))
	a.local(err)
	ids := regexp.MustCompile(role+`-[0-9a-f]{20}`).FindAllString(string(issued), -1)
	a.mustRun("certs", "revoke", ids[len(ids)-1], "--yes")
}

// tryRevokedNode has a thief use a node's credential, before and after.
func (a *audit) tryRevokedNode(t *testing.T) {
	thief := a.issue(t, "node", "127.0.0.1")
	enters := func(want bool) {
		for _, node := range a.nodes {
			for _, method := range []string{"ListHolders", "PeerService/DescribeNode", "AccessService/ListRevoked"} {
				a.expect("trespass", "a stolen node calls "+method, a.try(thief.https, 5*time.Second, node, method, fields{}, nil) == "", want)
			}
			status, _ := a.send(thief.https, 5*time.Second, http.MethodGet, node+"/debug/pprof/", nil, nil)
			a.expect("trespass", "a stolen node reads a page", status == http.StatusOK, want)
		}
	}
	enters(true)
	a.revokeNewest("node")
	enters(false)
}

// seekSecrets reads all that is shown or logged, also about a store that is down.
func (a *audit) seekSecrets() {
	file := filepath.Join(a.dir, "file")
	a.local(os.WriteFile(file, []byte(token()), 0o600))
	id, _ := a.command(nil, "push", "disk="+file)
	shown := map[string]string{}
	a.await("the fence agent has failed", func() bool {
		shown["holders"], _ = a.command(nil, "holders", "--json")
		return strings.Contains(shown["holders"], "notFencedBecause")
	})
	store := a.cluster.Stores()[0]
	store.Kill()
	for _, args := range [][]string{
		{"push", "disk=" + file, "--timeout=500ms"}, {"restore", id, file + "s", "--timeout=500ms"}, {"fsck", "--timeout=500ms"},
		{"status"}, {"doctor", "--config", a.cluster.Nodes()[0].Config},
	} {
		out, failure := a.command(nil, args...)
		shown[args[0]] = out + failure
	}
	a.local(store.Start())
	for _, path := range []string{"/metrics", "/cluster/status", "/readyz", "/"} {
		_, page := a.send(a.https, 5*time.Second, http.MethodGet, a.nodes[0]+path, nil, nil)
		shown[path] = string(page)
	}
	for _, p := range a.cluster.Processes() {
		for _, path := range []string{p.Log, fmt.Sprintf("/proc/%d/cmdline", p.PID())} {
			text, err := os.ReadFile(path)
			a.local(err)
			shown[path] = string(text)
		}
	}
	secret := regexp.MustCompile(`(?i).{0,200}(` + a.file.Store.SecretKey + "|" + webhookSecret + `|PRIVATE KEY|Signature=[0-9a-f]|postgres://\w+:\w)`)
	for where, text := range shown {
		a.expect("trespass", "a secret in "+where, secret.FindString(text), "")
	}
	for _, path := range []string{a.credential, a.cluster.Path(), a.cluster.Nodes()[0].Config, store.Config, filepath.Join(a.cluster.Authority(), "authority.key")} {
		if info, err := os.Stat(path); err != nil || info.Mode()&0o077 != 0 {
			a.expect("trespass", "only its owner reads "+path, message(err)+" no", "")
		}
	}
}

package sdk

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/agent/agenttest"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// hostName is the one in the READMEs.
const hostName = "vm-17"

// A fleet is a cluster with TLS and grants, and one host.
type fleet struct {
	cluster *local.Cluster
	agent   *agenttest.Agent
}

func startFleet(t *testing.T) *fleet {
	agenttest.NeedFUSE(t)
	cluster := localtest.Start(t, local.Options{Nodes: 3, Shards: 3, Secure: true, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector.RetentionRest = 200 * time.Millisecond
	}})
	credential := filepath.Join(t.TempDir(), "host.pem")
	_, err := certs.Issue(cluster.Authority(), certs.Order{Role: certs.Host, Name: hostName}, credential)
	check(t, err)
	return &fleet{cluster, agenttest.Start(t, cluster, "--host", hostName, "--credential", credential, "--import-from", os.TempDir())}
}

func (f *fleet) authority() string { return filepath.Join(f.cluster.Authority(), certs.PublicFile) }

func (f *fleet) asAdmin() settings {
	return settings{nodes: f.cluster.File().URLs(), credential: f.cluster.Admin()}
}

func TestSDKs(t *testing.T) {
	f := startFleet(t)
	open := localtest.Start(t, local.Options{Nodes: 1, Shards: 1})
	for _, name := range []string{"go", "python", "typescript"} {
		t.Run(name, func(t *testing.T) {
			l := install(t, name)
			t.Run("Scenario", func(t *testing.T) { f.newScenario(t, l, l.name).play() })
			if l.program == nil {
				return // lab/mutants plants the new token in Go, and other packages test the rest
			}
			t.Run("ScenarioFailsUnderANewToken", func(t *testing.T) { f.retryUnderNewToken(t, l) })
			t.Run("Readme", func(t *testing.T) { f.runReadme(t, l) })
			t.Run("OpenOutcome", func(t *testing.T) { f.giveUpAndRepeat(t, l) })
			t.Run("Burst", func(t *testing.T) { f.makeManyNamesAtOnce(t, l) })
			t.Run("SilentNode", func(t *testing.T) { f.passSilentNode(t, l) })
			t.Run("TLSMistakes", func(t *testing.T) { f.makeTLSMistakes(t, l, open.Nodes()[0].URL) })
			t.Run("GrantVectors", func(t *testing.T) { signVectors(t, l) })
		})
	}
}

// retryUnderNewToken plants the bug in a copy of the installed package.
func (f *fleet) retryUnderNewToken(t *testing.T, l language) {
	if l.name == "python" {
		l = l.patched(t, "site/tidemark/_transport.py", "            failures[endpoint] = failure\n", `            failures[endpoint] = failure
            if getattr(request, "token", ""):
                import dataclasses, tidemark
                body = _codec.encode(dataclasses.replace(request, token=tidemark.new_token()))
`)
	} else {
		const file = "node_modules/tidemark/dist/transport.js"
		l = l.patched(t, file, "const body = encode(request);", "let body = encode(request);")
		l = l.patched(t, file, "failures.set(endpoint, failure);", `failures.set(endpoint, failure);
			if (request.token) body = encode({ ...request, token: (await import("./tokens.js")).newToken() });`)
	}
	s := f.newScenario(t, l, l.name+"-planted")
	snapshot, err := s.checkpointThroughLostReply(s.create("template"))
	wantError(t, err, "one checkpoint made 2 snapshots")
	wantError(t, s.nameThroughLostReply(snapshot), "name_moved")
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got the error %v, want one with %q", err, text)
	}
}

func (f *fleet) runReadme(t *testing.T, l language) {
	admin := l.start(t, f.asAdmin())
	key := admin.must(t, command{Op: "create_api_key", Name: "scheduler", Namespace: "acme"}).Text
	user := settings{nodes: f.cluster.File().URLs(), apiKey: key, authority: f.authority(), agent: f.agent.Socket()}
	out := run(t, l.project, user.environment(), l.program("readme")...)
	if !strings.HasPrefix(out, "hello\na name protects it\n") || !strings.HasSuffix(out, "0 snapshots would go\n") {
		t.Errorf("the examples printed:\n%s", out)
	}
	admin.must(t, command{Op: "remove_name", Name: "acme/app:latest"}) // for the next README
}

// An SDK that runs out of time says so, and gives the token with which the caller can learn the outcome.
func (f *fleet) giveUpAndRepeat(t *testing.T, l language) {
	s := f.newScenario(t, l, l.name+"-hasty")
	snapshot, err := s.checkpointThroughLostReply(s.create("template"))
	check(t, err)
	key := s.admin.must(t, command{Op: "create_api_key", Name: "hasty", Namespace: s.namespace}).Text
	hasty := l.start(t, settings{nodes: s.proxies.nodes, apiKey: key, authority: f.authority(), timeout: time.Second})

	patient := l.start(t, settings{nodes: s.proxies.nodes, apiKey: key, authority: f.authority()})
	for _, lost := range []string{"BeginChange", "SetName"} {
		s.proxies.inject(func(_ *local.Process, method string) bool { return method == lost })
		request := command{Op: "set_name", Name: s.name(strings.ToLower(lost)), Snapshot: snapshot, Expected: new("")}
		token := hasty.mustFail(t, "unavailable", request).Token
		s.proxies.heal()
		request.Token = token
		patient.must(t, request)
		request.Token = ""
		patient.mustFail(t, "name_moved", request)
	}
}

// There are more names than fit in a page, and far more calls than a client should open connections.
func (f *fleet) makeManyNamesAtOnce(t *testing.T, l language) {
	const names = 1100
	const mostConnections = 2 * 3 * 64 // an SDK keeps 64 for each node, and a proxy learns late of one that is closed
	s := f.newScenario(t, l, l.name+"-busy")
	snapshot, err := s.checkpointThroughLostReply(s.create("template"))
	check(t, err)
	var group errgroup.Group
	for i := range names {
		group.Go(func() error {
			_, err := s.tenant.try(command{Op: "set_name", Name: s.name(fmt.Sprint("app", i)), Snapshot: snapshot, Expected: new("")})
			return err
		})
	}
	check(t, group.Wait())
	if listed := s.do(command{Op: "list_names", Name: s.namespace + "/"}).Items; len(listed) != names {
		t.Errorf("%d names are listed, want %d", len(listed), names)
	}
	if most := s.proxies.connections.most(); most > mostConnections {
		t.Errorf("the SDK had %d connections at once", most)
	}
}

// The listener's connections are never accepted, like those of a frozen node.
func (f *fleet) passSilentNode(t *testing.T, l language) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	s := f.asAdmin()
	s.nodes = []string{"http://" + listener.Addr().String(), s.nodes[0]}
	// Each driver starts at a random node, so nearly always one of them starts at the silent one.
	done := make(chan error)
	const drivers = 6
	for range drivers {
		d := l.start(t, s)
		go func() {
			_, err := d.try(command{Op: "list_names"})
			done <- err
		}()
	}
	for range drivers {
		if err := <-done; err != nil {
			t.Error(err)
		}
	}
}

// Each driver would try for an hour, so one that answers has not waited for its timeout.
func (f *fleet) makeTLSMistakes(t *testing.T, l language, openNode string) {
	node := f.cluster.Nodes()[0].URL
	notTLS := strings.Replace(openNode, "http:", "https:", 1)
	foreign := t.TempDir()
	check(t, certs.Init(foreign))
	stranger := filepath.Join(foreign, "stranger.pem")
	_, err := certs.Issue(foreign, certs.Order{Role: certs.Admin, Name: "stranger"}, stranger)
	check(t, err)
	for _, mistake := range []struct {
		settings settings
		says     string
	}{
		{settings{nodes: []string{strings.Replace(node, "https:", "http:", 1)}}, "speaks TLS; use " + node},
		{settings{nodes: []string{notTLS}}, "does not speak TLS"},
		{settings{nodes: []string{notTLS, notTLS, "https://127.0.0.1:1"}}, "does not speak TLS"},
		{settings{nodes: []string{node}}, "is not trusted"},
		{settings{nodes: []string{node}, credential: stranger}, "is not trusted"},
		{settings{nodes: []string{node}, credential: stranger, authority: f.authority()}, "refused the TLS handshake"},
		{settings{nodes: []string{strings.Replace(node, "127.0.0.1", "localhost", 1)}, authority: f.authority()}, "is not trusted"},
		{settings{nodes: []string{node}, authority: "no-such-file"}, "no-such-file"},
		{settings{nodes: []string{node}, apiKey: "hunter2"}, "not an API key"},
		{settings{nodes: []string{"localhost:7401"}}, "not a node's URL"},
	} {
		mistake.settings.timeout = time.Hour
		failure := l.start(t, mistake.settings).mustFail(t, "misconfigured", command{Op: "list_names"})
		if !strings.Contains(failure.Message, mistake.says) {
			t.Errorf("%q is missing from: %s", mistake.says, failure.Message)
		}
	}
	l.start(t, settings{nodes: []string{node}, authority: f.authority()}).mustFail(t, "unauthenticated", command{Op: "list_names"})
	l.start(t, settings{nodes: []string{notTLS, notTLS, node}, credential: f.cluster.Admin()}).must(t, command{Op: "list_names"})
	l.start(t, settings{nodes: []string{openNode}}).must(t, command{Op: "list_namespaces"})
}

// signVectors gives the SDK no node that it could ask.
func signVectors(t *testing.T, l language) {
	var vectors struct {
		Key    string
		Grants []struct{ JSON, Grant string }
	}
	check(t, json.Unmarshal([]byte(read(t, root+"/api/testdata/grants.json")), &vectors))
	d := l.start(t, settings{nodes: []string{"https://127.0.0.1:1"}, apiKey: vectors.Key})
	for _, vector := range vectors.Grants {
		var c command
		var want, got map[string]any
		check(t, json.Unmarshal([]byte(vector.JSON), &c))
		check(t, json.Unmarshal([]byte(vector.JSON), &want))
		c.Op = "sign_grant"
		c.Name = want["host"].(string)
		grant := d.must(t, c).Text
		if c.Namespace == "" {
			if grant != vector.Grant {
				t.Errorf("got the grant\n%s, want\n%s", grant, vector.Grant)
			}
			continue
		}
		// The others have a deadline, which comes from the clock.
		text, err := base64.RawURLEncoding.DecodeString(strings.Split(grant, ".")[2])
		check(t, err)
		check(t, json.Unmarshal(text, &got))
		left := time.Until(time.UnixMilli(int64(got["deadline_unix_ms"].(float64))))
		want["deadline_unix_ms"] = got["deadline_unix_ms"]
		if !reflect.DeepEqual(got, want) || left > time.Hour || left < time.Hour-timeout {
			t.Errorf("got the grant %s, want %s with an hour left", text, vector.JSON)
		}
	}
}

package sdk

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/agent/agenttest"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// Each program prints the reasons for which its calls are refused.
const (
	staleVolumeInPython = `
from tidemark import Agent, TidemarkError

def refused(call):
    try:
        call()
        print("it succeeded")
    except TidemarkError as error:
        print(error.reason)

agent = Agent()
with agent.create_volume("slot", {"disk": 1}) as closed:
    snapshot = closed.checkpoint().id
    refused(lambda: agent.create_volume("slot", {"disk": 1}))
with agent.open_volume("slot", snapshot):
    refused(lambda: agent.open_volume("slot", snapshot))
    refused(closed.checkpoint)
    refused(lambda: closed.fork("fork", snapshot))
    refused(lambda: closed.extend("a grant"))
`
	staleVolumeInJavaScript = `
import { Agent } from "tidemark";

const refused = (call) => call.then(() => console.log("it succeeded"), (error) => console.log(error.reason));

const agent = new Agent();
const closed = await agent.createVolume("slot", { files: { disk: 1 } });
const snapshot = (await closed.checkpoint()).id;
await refused(agent.createVolume("slot", { files: { disk: 1 } }));
await closed.close();
const later = await agent.openVolume("slot", { snapshot });
await refused(agent.openVolume("slot", { snapshot }));
await refused(closed.checkpoint());
await refused(closed.fork("fork", snapshot));
await refused(closed.extend("a grant"));

// The name passes to another volume while a fork is on its way, as it may before a repeat.
const send = agent.service.openVolume.bind(agent.service);
agent.service.openVolume = async (...call) => {
  await later.close();
  await send({ name: "slot", snapshot });
  return send(...call);
};
await refused(agent.openVolume("fork", { forkOf: "slot" }));
await refused(new Agent().openVolume("fork", { forkOf: "none" }));
await agent.service.closeVolume({ name: "slot" });
`
)

// A new call does not return somebody else's volume, and a closed Volume does not reach a later one of its name.
func TestAVolumeObjectStandsForOneVolume(t *testing.T) {
	agenttest.NeedFUSE(t)
	agent := agenttest.Start(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1}))
	env := []string{"TIDEMARK_AGENT=" + agent.Socket(), "PYTHONPATH=" + absolute(t, filepath.Join(root, "sdk/python/src"))}
	for language, output := range map[string]string{
		"Python":     run(t, t.TempDir(), env, python, "-B", "-c", staleVolumeInPython),
		"TypeScript": run(t, install(t, "typescript").project, env, "node", "--input-type=module", "--eval", staleVolumeInJavaScript),
	} {
		want := "already_exists\nalready_exists\nnot_found\nnot_found\nnot_found\n"
		if language == "TypeScript" { // only it can fork a volume by its name
			want += "not_found\nnot_found\n"
		}
		if output != want {
			t.Errorf("%s printed:\n%s", language, output)
		}
	}
}

// Each program prints when three volumes began, by their checkpoints.
const (
	beginningsInPython = `
from tidemark import Agent

agent = Agent()
with agent.create_volume("created", {"disk": 1}, token="1") as created:
    first = created.checkpoint()
    with agent.open_volume("opened", first.id, token="2") as opened, created.fork("fork", first.id, token="3") as fork:
        print(first.began_unix_ms, opened.checkpoint().began_unix_ms, fork.checkpoint().began_unix_ms)
`
	beginningsInJavaScript = `
import { Agent } from "tidemark";

const agent = new Agent();
const created = await agent.createVolume("created", { files: { disk: 1 }, token: "4" });
const first = await created.checkpoint();
const opened = await agent.openVolume("opened", { snapshot: first.id, token: "5" });
const fork = await created.fork("fork", first.id, { token: "6" });
console.log(first.beganUnixMs, (await opened.checkpoint()).beganUnixMs, (await fork.checkpoint()).beganUnixMs);
for (const volume of [created, opened, fork]) await volume.close();
`
)

// A volume must displace nothing that was saved while the call that opened it was waiting for the agent.
func TestAVolumeBeginsBeforeItsCallReachesTheAgent(t *testing.T) {
	agenttest.NeedFUSE(t)
	agent := agenttest.Start(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1}))
	sent := make(chan int64, 100)
	forward := &httputil.ReverseProxy{
		Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", agent.Socket())
		}},
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(&url.URL{Scheme: "http", Host: "agent"})
			if method := path.Base(r.In.URL.Path); method == "OpenVolume" || method == "CreateVolume" {
				sent <- time.Now().UnixMilli()
				time.Sleep(50 * time.Millisecond)
			}
		},
	}
	socket := agent.Socket() + ".slow"
	listener, err := net.Listen("unix", socket)
	check(t, err)
	server := &http.Server{Handler: forward}
	go func() { _ = server.Serve(listener) }() // it ends with the test
	defer server.Close()

	env := []string{"TIDEMARK_AGENT=" + socket, "PYTHONPATH=" + absolute(t, filepath.Join(root, "sdk/python/src"))}
	wantEarly := func(language, output string) {
		var began [3]int64
		_, err := fmt.Sscan(output, &began[0], &began[1], &began[2])
		if err != nil || len(sent) != len(began) {
			t.Fatalf("%s made %d calls, and printed %q", language, len(sent), output)
		}
		for i := range began {
			if late := began[i] - <-sent; late > 0 {
				t.Errorf("in %s, volume %d began %d ms after its call was sent", language, i+1, late)
			}
		}
	}
	wantEarly("Python", run(t, t.TempDir(), env, python, "-B", "-c", beginningsInPython))
	wantEarly("TypeScript", run(t, install(t, "typescript").project, env, "node", "--input-type=module", "--eval", beginningsInJavaScript))
}

package sdk

import (
	"path/filepath"
	"testing"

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

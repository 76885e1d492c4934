package sdk

import (
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/agenttest"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// Each program captures three steps, closes the volume, and prints what the steps' snapshots have.
const (
	capturesInPython = `
from tidemark import Agent

agent = Agent()
with agent.create_volume("python", {"disk": 1}) as volume:
    steps = []
    for text in "abc":
        (volume.path / "disk").write_text(text)
        steps.append(volume.capture(labels={"step": text}))
    steps.append(volume.capture(token=steps[0].info.token))
for step in steps:
    snapshot = step.durable()
    with agent.open_volume("python", snapshot.id) as saved:
        print(snapshot.labels["step"], (saved.path / "disk").read_text())
`
	capturesInJavaScript = `
import { readFileSync, writeFileSync } from "node:fs";
import { Agent } from "tidemark";

const agent = new Agent();
const volume = await agent.createVolume("node", { files: { disk: 1 } });
const steps = [];
for (const text of "abc") {
  writeFileSync(volume.path("disk"), text);
  steps.push(await volume.capture({ labels: { step: text } }));
}
steps.push(await volume.capture({ token: steps[0].info.token }));
await volume.close();
for (const step of steps) {
  const snapshot = await step.durable();
  const saved = await agent.openVolume("node", { snapshot: snapshot.id });
  console.log(snapshot.labels.step, readFileSync(saved.path("disk"), "utf8"));
  await saved.close();
}
`
)

func TestEachCaptureHasItsOwnStep(t *testing.T) {
	agenttest.NeedFUSE(t)
	agent := agenttest.Start(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1}))
	env := []string{"TIDEMARK_AGENT=" + agent.Socket(), "PYTHONPATH=" + absolute(t, filepath.Join(root, "sdk/python/src"))}
	for language, output := range map[string]string{
		"Python":     run(t, t.TempDir(), env, python, "-B", "-c", capturesInPython),
		"TypeScript": run(t, install(t, "typescript").project, env, "node", "--input-type=module", "--eval", capturesInJavaScript),
	} {
		if output != "a a\nb b\nc c\na a\n" {
			t.Errorf("%s printed:\n%s", language, output)
		}
	}
}

package sdk

import (
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/agenttest"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// Each program leaves a block with unsaved writes, and prints what it catches and what is left.
const (
	unsavedBlockInPython = `
import logging
from tidemark import Agent
from tidemark.errors import UnsavedWritesError

logging.disable()
agent = Agent()
try:
    with agent.create_volume("work") as volume:
        (volume.path / "notes").write_text("kept")
except UnsavedWritesError as error:
    print(error.reason)
try:
    with volume:
        raise KeyError
except KeyError:
    print((volume.path / "notes").read_text())
volume.close(discard=True)
print(len(agent.list_volumes()))
`
	unsavedBlockInJavaScript = `
import { readFileSync, writeFileSync } from "node:fs";
import { Agent } from "tidemark";

const agent = new Agent();
const volume = await agent.createVolume("work");
writeFileSync(volume.path("notes"), "kept");
await volume[Symbol.asyncDispose]().catch((error) => console.log(error.reason));
console.log(readFileSync(volume.path("notes"), "utf8"));
await volume.close({ discard: true });
console.log((await agent.listVolumes()).length);
`
)

func TestLeavingABlockDropsNoUnsavedWrite(t *testing.T) {
	agenttest.NeedFUSE(t)
	agent := agenttest.Start(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1}))
	env := []string{"TIDEMARK_AGENT=" + agent.Socket(), "PYTHONPATH=" + absolute(t, filepath.Join(root, "sdk/python/src"))}
	for language, output := range map[string]string{
		"Python":     run(t, t.TempDir(), env, python, "-B", "-c", unsavedBlockInPython),
		"TypeScript": run(t, install(t, "typescript").project, env, "node", "--input-type=module", "--eval", unsavedBlockInJavaScript),
	} {
		if output != "unsaved_writes\nkept\n0\n" {
			t.Errorf("%s printed:\n%s", language, output)
		}
	}
}

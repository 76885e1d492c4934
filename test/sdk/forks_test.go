package sdk

import (
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/agenttest"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// Each program forks a volume twice, rolls back in each of the three ways, and prints what the volumes have.
const (
	forksInPython = `
from tidemark import Agent

agent = Agent()
volume = agent.create_volume("python", {"disk": 1})
show = lambda v: print((v.path / "disk").read_text(), end="")
(volume.path / "disk").write_text("a")
(first, second), step = volume.fork_many({"py1": "ml/py1", "py2": ""})
(volume.path / "disk").write_text("b")
saved = volume.checkpoint()
(late,), _ = volume.fork_many(["py3"], capture=step)
show(late)
volume.roll_back(step)
show(volume)
assert volume.roll_back(saved.id).durable().id != step.durable().id
show(volume)
(first.path / "disk").write_text("c")
assert first.checkpoint().sandbox
assert first.roll_back(None).durable().sequence == 2
show(first)
assert second.roll_back(None) is None
for v in (volume, first, second, late):
    v.close()
`
	forksInJavaScript = `
import assert from "node:assert";
import { readFileSync, writeFileSync } from "node:fs";
import { Agent } from "tidemark";

const agent = new Agent();
const volume = await agent.createVolume("node", { files: { disk: 1 } });
const show = (v) => process.stdout.write(readFileSync(v.path("disk"), "utf8"));
writeFileSync(volume.path("disk"), "a");
const { children: [first, second], capture: step } = await volume.forkMany([{ name: "js1", sandbox: "ml/js1" }, "js2"]);
writeFileSync(volume.path("disk"), "b");
const saved = await volume.checkpoint();
const { children: [late] } = await volume.forkMany(["js3"], { capture: step });
show(late);
await volume.rollBack(step);
show(volume);
assert.notEqual((await (await volume.rollBack(saved.id)).durable()).id, (await step.durable()).id);
show(volume);
writeFileSync(first.path("disk"), "c");
assert((await first.checkpoint()).sandbox);
assert.equal((await (await first.rollBack(null)).durable()).sequence, 2n);
show(first);
assert.equal(await second.rollBack(null), null);
for (const v of [volume, first, second, late]) await v.close();
`
)

func TestVolumesAreForkedAndRolledBackOnTheHost(t *testing.T) {
	agenttest.NeedFUSE(t)
	agent := agenttest.Start(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1}))
	env := []string{"TIDEMARK_AGENT=" + agent.Socket(), "PYTHONPATH=" + absolute(t, filepath.Join(root, "sdk/python/src"))}
	for language, output := range map[string]string{
		"Python":     run(t, t.TempDir(), env, python, "-B", "-c", forksInPython),
		"TypeScript": run(t, install(t, "typescript").project, env, "node", "--input-type=module", "--eval", forksInJavaScript),
	} {
		if output != "aaba" {
			t.Errorf("%s printed %q", language, output)
		}
	}
}

package sdk

import (
	"crypto/rand"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/image/imagetest"
)

// It prints the snapshot that its token has made, and why two other imports are refused.
const importInJavaScript = `
import { Agent, Cluster, Image } from "tidemark";

async function publish(size, token) {
  const image = new Image(new Agent(), process.env.SOURCE, { size });
  return image.publish({ token, grant: await image.signGrant(new Cluster(), { host: "vm-1", namespace: "acme" }) });
}
console.log((await publish(2 ** 30, "once")).id);
await publish(2 ** 31, "once").catch((error) => console.log(error.reason));
await publish(2 ** 24).catch((error) => console.log(error.reason));
`

func TestASchedulerStartsFromAnImage(t *testing.T) {
	f := startSandboxFleet(t, 1)
	env := append(f.user.environment(), "PYTHONPATH="+absolute(t, root+"/sdk/python/src"), "TIDEMARK_AGENTS=vm-1="+f.user.agent)
	scheduler := func(args ...string) []string {
		return strings.Fields(run(t, "", env, append([]string{python, "-B", root + "/examples/scheduler/scheduler.py"}, args...)...))
	}
	base := imagetest.Tar(t, imagetest.File("base", strings.Repeat(rand.Text(), 500_000)))
	sourceOf := func(app string) string {
		return imagetest.NewLayout(t, base, imagetest.Tar(t, imagetest.File("app", app))).Source()
	}
	first := scheduler("template", "acme/app:v1", sourceOf("one"), "vm-1", "1", "64")[0]
	second := scheduler("template", "acme/app:v2", sourceOf("two"), "vm-1", "1", "64")[0]
	scheduler("create", "acme/box", "acme/app:v2")
	running := scheduler("run", "acme/box", "vm-1")
	disk := filepath.Join(running[1], "disk")
	imagetest.Fsck(t, disk)
	if got := imagetest.Cat(t, disk, "app"); got != "two" {
		t.Errorf("the sandbox has the app %q", got)
	}
	scheduler("checkpoint", "acme/box", running[0])
	scheduler("delete", "acme/box")

	project := install(t, "typescript").project
	env = append(env, "SOURCE="+sourceOf("three"))
	output := run(t, project, env, "node", "--input-type=module", "--eval", importInJavaScript)
	third, refusals, _ := strings.Cut(output, "\n")
	if refusals != "token_mismatch\ndoes_not_fit\n" {
		t.Errorf("TypeScript printed:\n%s", output)
	}
	f.agents["vm-1"].KillServer()
	if repeat := run(t, project, env, "node", "--input-type=module", "--eval", importInJavaScript); repeat != output {
		t.Errorf("a repeat printed\n%sand the first try\n%s", repeat, output)
	}

	admin, err := client.New(client.Config{Nodes: f.user.nodes, Credential: f.cluster.Admin()})
	check(t, err)
	defer admin.Close(t.Context())
	roots := map[string]bool{}
	for _, id := range []string{first, second, third} {
		_, chain, err := admin.Snapshot(t.Context(), id)
		check(t, err)
		roots[chain[0].Id] = true
	}
	if len(roots) != 1 {
		t.Errorf("the base is stored %d times", len(roots))
	}
}

package sdk

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/agenttest"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/lab/freeport"
)

var withGuest = flag.Bool("vm", false, "run the examples that need `make guest`")

// Each program is given a host's address and a snapshot, and prints the outcomes of some calls.
const (
	remoteInPython = `
import sys
from tidemark import Cluster, ConfigurationError, TidemarkError

cluster, address, snapshot = Cluster(), sys.argv[1], sys.argv[2]
host = cluster.agent(f"https://vm-17@{address}")
volume = host.create_volume("ml@python-files", {"disk": 1}, grant=cluster.sign_grant(host.host, namespace="ml"))
for call in [
    lambda: cluster.agent(f"http://vm-17@{address}"),
    lambda: cluster.agent(f"https://vm-18@{address}").list_volumes(),
    lambda: host.create_volume("ci@x"),
    lambda: host.run("ml/python", "nonesuch", source=snapshot),
    lambda: host.run("ml/python", "nonesuch"),
    lambda: host.run("ml/labelled-python", "nonesuch", source="ml/python", labels={"by": "python"}, host_labels=["score"]),
    lambda: volume.ask("x"),
    lambda: volume.stop(),
    lambda: volume.suspend(),
]:
    try:
        call()
        print("ok")
    except ConfigurationError:
        print("misconfigured")
    except TidemarkError as error:
        print(error.reason)
print(len(host.list_volumes()), len([*cluster.sandboxes.list("ml", labels={"by": "python"}, parent="ml/python")]))
`
	remoteInJavaScript = `
import { Cluster, ConfigurationError } from "tidemark";

const [cluster, address, snapshot] = [new Cluster(), ...process.argv.slice(1)];
const host = cluster.agent("https://vm-17@" + address);
const volume = await host.createVolume("ml@node-files", { files: { disk: 1 }, grant: await cluster.signGrant({ host: host.host, namespace: "ml" }) });
for (const call of [
  () => cluster.agent("http://vm-17@" + address),
  () => cluster.agent("https://vm-18@" + address).listVolumes(),
  () => host.createVolume("ci@x"),
  () => host.run("ml/node", "nonesuch", { source: snapshot }),
  () => host.run("ml/node", "nonesuch"),
  () => host.run("ml/labelled-node", "nonesuch", { source: "ml/node", labels: { by: "node" }, hostLabels: ["score"] }),
  () => volume.ask("x"),
  () => volume.stop(),
  () => volume.suspend(),
]) {
  try {
    await call();
    console.log("ok");
  } catch (error) {
    console.log(error instanceof ConfigurationError ? "misconfigured" : error.reason);
  }
}
console.log((await host.listVolumes()).length);
for await (const _ of cluster.sandboxes.list("ml", { labels: { by: "node" }, parent: "ml/node" })) console.log(1);
`
)

func TestTheSDKsCallARemoteAgent(t *testing.T) {
	agenttest.NeedFUSE(t)
	cluster := localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true})
	dir := t.TempDir()
	_, err := certs.Issue(cluster.Authority(), certs.Order{Role: certs.Host, Name: hostName}, dir+"/host.pem")
	check(t, err)
	addresses, err := freeport.Addresses(1)
	check(t, err)
	agenttest.Start(t, cluster, "--host", hostName, "--credential", dir+"/host.pem", "--listen", addresses[0])
	asAdmin := func(args ...string) string {
		env := []string{"TIDEMARK_CLUSTER=" + cluster.Path(), "TIDEMARK_CREDENTIAL=" + cluster.Admin(), "TIDEMARK_STATE=" + dir}
		output := strings.Fields(run(t, dir, env, append([]string{localtest.Binary(t)}, args...)...))
		return output[len(output)-1]
	}
	write(t, dir+"/disk", "x")
	snapshot := asAdmin("push", "--namespace", "ml", "disk=disk")
	env := []string{
		"TIDEMARK_CLUSTER=" + cluster.Path(), "TIDEMARK_API_KEY=" + asAdmin("api-key", "create", "scheduler", "--write", "ml", "--sign-grants"),
		"TIDEMARK_AUTHORITY=" + filepath.Join(cluster.Authority(), certs.PublicFile), "PYTHONPATH=" + absolute(t, filepath.Join(root, "sdk/python/src")),
	}
	const want = "misconfigured misconfigured permission_denied invalid_argument invalid_argument invalid_argument invalid_argument ok ok 0 1"
	for language, output := range map[string]string{
		"Python":     run(t, dir, env, python, "-B", "-c", remoteInPython, addresses[0], snapshot),
		"TypeScript": run(t, install(t, "typescript").project, env, "node", "--input-type=module", "--eval", remoteInJavaScript, addresses[0], snapshot),
	} {
		if strings.Join(strings.Fields(output), " ") != want {
			t.Errorf("%s printed:\n%s", language, output)
		}
	}
	asScheduler := func(args ...string) string {
		return strings.TrimSpace(localtest.WithoutWaits([]byte(run(t, dir, env, append([]string{localtest.Binary(t)}, args...)...))))
	}
	for name, terms := range map[string][]string{"ml@python": {"--sandbox", "ml/python"}, "ml@fork": {"--new-sandbox", "ml/fork", "--from", "ml/node"}} {
		grant := asScheduler(append([]string{"grant", "sign", "--host", hostName}, terms...)...)
		asScheduler("volume", "open", name, "--grant", grant, "--agent", "https://"+hostName+"@"+addresses[0])
	}
}

// afterRollout runs its arguments, and then shows what they have left: the volumes, the sandboxes, and the last one's moves.
const afterRollout = `
import subprocess, sys
from tidemark import Cluster

subprocess.run(sys.argv[1:], check=True)
cluster = Cluster()
hosts = [cluster.agent(url) for url in sys.argv[-3:]]
names = sorted(sandbox.name for sandbox in cluster.sandboxes.list("rl"))
print(sum(len(host.list_volumes()) for host in hosts), *names)
print(hosts[0].run(names[-1], "debian").ask("cat /moves"))
`

// bestMoves works out what the rollout and afterRollout must print.
func bestMoves(t *testing.T) string {
	var moves, printed string
	names := []string{"rl/start"}
	for range 3 {
		var best, bestScore uint64
		for move := range uint64(6) {
			cmd := exec.Command("cksum")
			cmd.Stdin = strings.NewReader(moves + fmt.Sprintln(move))
			output, err := cmd.Output()
			check(t, err)
			var score uint64
			_, err = fmt.Sscan(string(output), &score)
			check(t, err)
			if score > bestScore {
				best, bestScore = move, score
			}
		}
		moves += fmt.Sprintln(best)
		names = append(names, fmt.Sprint(names[len(names)-1], ".", best))
		printed += fmt.Sprintln(names[len(names)-1], bestScore)
	}
	return printed + fmt.Sprintln(0, strings.Join(names, " ")) + moves
}

func TestTheRolloutsRunAsWritten(t *testing.T) {
	if !*withGuest {
		t.Skip("it boots Debian; run make test-rollout")
	}
	agenttest.NeedFUSE(t)
	example := absolute(t, filepath.Join(root, "examples/rollout"))
	project := install(t, "typescript").project
	tools := absolute(t, filepath.Join(root, "sdk/typescript/node_modules"))
	write(t, project+"/rollout.ts", read(t, example+"/rollout.ts"))
	run(t, project, nil, tools+"/.bin/tsc", "--strict", "--target", "es2022", "--module", "nodenext", "--typeRoots", tools+"/@types", "--types", "node", "rollout.ts")
	env := []string{"PATH=" + filepath.Dir(localtest.Binary(t)) + ":" + os.Getenv("PATH"), "PYTHONDONTWRITEBYTECODE=1", "PYTHONPATH=" + absolute(t, filepath.Join(root, "sdk/python/src"))}
	for _, program := range [][]string{{python, example + "/rollout.py"}, {"node", project + "/rollout.js"}} {
		output := run(t, project, env, append([]string{example + "/fleet.sh", python, "-c", afterRollout}, program...)...)
		if got, want := strings.TrimSpace(localtest.WithoutWaits([]byte(output))), strings.TrimSpace(bestMoves(t)); got != want {
			t.Errorf("%s printed:\n%s\nand not:\n%s", program[1], got, want)
		}
	}
}

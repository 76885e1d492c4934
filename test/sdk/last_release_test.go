package sdk

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// Hosts and schedulers are upgraded later than the nodes. So the last release's agent, command line and SDKs
// must work with today's nodes, and its SDKs and command line with today's agent.
func TestTheLastReleaseIsServed(t *testing.T) {
	previous := localtest.LastRelease(t)
	source := localtest.LastReleaseSource(t)
	programs := buildWithTheLastSDKs(t, source)
	for name, agent := range map[string]string{"ItsAgent": previous, "TodaysAgent": localtest.Binary(t)} {
		t.Run(name, func(t *testing.T) {
			f := startSandboxFleetWith(t, agent, 1)
			credential := filepath.Join(t.TempDir(), "host.pem")
			_, err := certs.Issue(f.cluster.Authority(), certs.Order{Role: certs.Host, Name: "plain"}, credential)
			check(t, err)
			env := f.user.environment()
			run(t, source, env, append(programs["python"], f.hosts[0], f.template)...)
			run(t, source, env, append(programs["typescript"], f.hosts[0], f.template)...)
			run(t, source, env, append(programs["go"], "plain", credential)...)
			for _, left := range []string{"acme/python", "acme/typed", "acme/go"} {
				run(t, "", env, localtest.Binary(t), "sandbox", "delete", "--now", left+"@3")
			}
			f.wantEmptyBucket()
			f.useTheCommandLine(previous)
		})
	}
}

// buildWithTheLastSDKs returns a command line for each language, to be run in the release's source.
func buildWithTheLastSDKs(t *testing.T, source string) map[string][]string {
	run(t, root, nil, "make", "sdk")
	check(t, os.CopyFS(filepath.Join(source, "life"), os.DirFS("testdata/lastrelease")))
	run(t, source, nil, "go", "build", "-buildvcs=false", "-trimpath", "-o", "life/life", "./life")

	// A program inside the package imports it by its name.
	typescript := filepath.Join(source, "sdk/typescript")
	tools := absolute(t, filepath.Join(root, "sdk/typescript/node_modules"))
	check(t, os.Symlink(tools, filepath.Join(typescript, "node_modules")))
	run(t, typescript, nil, tools+"/.bin/tsc")
	write(t, filepath.Join(typescript, "life.ts"), read(t, "testdata/lastrelease/life.ts"))
	run(t, typescript, nil, tools+"/.bin/tsc", "--strict", "--target", "es2022", "--module", "nodenext", "--types", "node", "--rootDir", ".", "life.ts")
	return map[string][]string{
		"go":         {filepath.Join(source, "life/life")},
		"python":     {"env", "PYTHONPATH=sdk/python/src", python, "-S", "-B", "life/life.py"},
		"typescript": {"node", "sdk/typescript/life.js"},
	}
}

func (f *sandboxFleet) useTheCommandLine(program string) {
	env := append(f.user.environment(), "TIDEMARK_STATE="+f.TempDir())
	tidemark := func(args ...string) string {
		f.Helper()
		return strings.TrimSpace(localtest.WithoutWaits([]byte(run(f, "", env, append([]string{program}, args...)...))))
	}
	disk := f.agents[f.hosts[0]].Path("vm", "disk")
	open := func(name, want string) {
		f.Helper()
		var box struct{ ID string }
		check(f, json.Unmarshal([]byte(tidemark("sandbox", "get", name, "--json")), &box))
		tidemark("volume", "open", "vm", "--grant", tidemark("grant", "sign", "--host", f.hosts[0], "--sandbox", box.ID, "--namespace", "acme"))
		if got := read(f, disk); got != want {
			f.Fatalf("%s has %q, want %q", name, got, want)
		}
	}
	image := filepath.Join(f.TempDir(), "disk")
	write(f, image, "a template")
	tidemark("sandbox", "create", "acme/shell", tidemark("push", "--namespace", "acme", "disk="+image))
	open("acme/shell", "a template")
	write(f, disk, "one")
	first := tidemark("volume", "checkpoint", "vm")
	write(f, disk, "two")
	tidemark("volume", "checkpoint", "vm")
	tidemark("volume", "close", "vm")
	tidemark("sandbox", "fork", "acme/shell", "acme/shell-fork")
	tidemark("sandbox", "rollback", "acme/shell", "1")

	const name = "acme/image:latest"
	tidemark("name", "set", name, first)
	tidemark("rm", name, "--yes")
	tidemark("undelete", name)
	tidemark("sandbox", "create", "acme/shell-named", name)
	restored := f.TempDir()
	tidemark("restore", name, restored)
	if got := read(f, filepath.Join(restored, "disk")); got != "one" {
		f.Fatalf("%s has %q", name, got)
	}
	tidemark("name", "remove", name)
	pushed := tidemark("push", "--namespace", "acme", "--parent", first, "notes="+filepath.Join(restored, "disk"))
	tidemark("rm", pushed, "--now", "--yes")

	tidemark("sandbox", "delete", "acme/shell-named")
	tidemark("undelete", "acme/shell-named")
	for box, want := range map[string]string{"acme/shell": "one", "acme/shell-fork": "two", "acme/shell-named": "one"} {
		open(box, want)
		tidemark("volume", "close", "vm")
	}
	tidemark("rm", "acme/shell-fork", "--now", "--yes")
}

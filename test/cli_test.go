package test

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// command returns a program that finds tidemark, the cluster and the holder in its environment.
func (w *world) command(name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(w.within(timeout), name, args...)
	cmd.Env = append(os.Environ(),
		"PATH="+filepath.Dir(localtest.Binary(w))+string(os.PathListSeparator)+os.Getenv("PATH"),
		"TIDEMARK_CLUSTER="+w.cluster.Path(), "TIDEMARK_HOLDER="+w.host.ID(), "NODE="+w.cluster.Nodes()[0].URL,
		"TIDEMARK_STATE="+filepath.Join(filepath.Dir(w.cluster.Path()), "state"), "TIDEMARK_CREDENTIAL="+w.cluster.Admin())
	return cmd
}

// run wants an exit code. It returns standard output, and after a failure standard error too.
func (w *world) run(cmd *exec.Cmd, code int) string {
	w.Helper()
	var stderr strings.Builder
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if _, exited := errors.AsType[*exec.ExitError](err); !exited {
		w.check(err)
	}
	if got := cmd.ProcessState.ExitCode(); got != code {
		w.Fatalf("%.300s exited with %d, want %d:\n%s%s", cmd, got, code, out, &stderr)
	}
	if code != 0 {
		out = append(out, stderr.String()...)
	}
	return strings.TrimSpace(string(out))
}

func (w *world) cli(code int, args ...string) string {
	w.Helper()
	return w.run(w.command(localtest.BinaryFor(w, args), args...), code)
}

// jq runs a command with --json, and a filter over the array of its lines.
func (w *world) jq(filter string, args ...string) string {
	w.Helper()
	jq := w.command("jq", "-rs", filter)
	jq.Stdin = strings.NewReader(w.cli(0, append(args, "--json")...))
	return w.run(jq, 0)
}

func (w *world) wantText(text string, parts ...string) {
	w.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			w.Fatalf("%q is missing from:\n%s", part, text)
		}
	}
}

func cliSession(w *world) {
	dir := w.TempDir()
	in := filepath.Join(dir, "in")
	out := filepath.Join(dir, "out")
	w.check(os.WriteFile(in, []byte("some bytes"), 0o600))
	w.expect(w.cli(0, "register", w.Name(), "first") == w.host.ID(), "another holder")

	draft, head, _ := strings.Cut(w.jq(`.[0].hold | .id + " " + .layer`, "add", "disk="+in, "memory="+in), " ")
	w.wantText(w.cli(0, "layer", head), head, "memory", "open")
	w.cli(0, "seal", head)
	publish := []string{"publish", head, "--namespace", w.namespace(), "--label", "a=b", "--token", token()}
	snapshot := w.cli(0, publish...)
	w.expect(w.cli(0, publish...) == snapshot, "a second snapshot")
	w.cli(0, "release", draft)
	w.wantText(w.cli(0, "snapshot", "get", snapshot), "a=b", "disk", "memory", "sealed")
	w.expect(w.jq(`map(.id) | join(" ")`, "snapshot", "list", "--namespace", w.namespace()) == snapshot, "another listing")
	w.cli(0, "read", head, out)
	read, err := os.ReadFile(out)
	w.expect(err == nil && string(read) == "some bytes" && len(w.holds(w.host)) == 0, string(read))
	w.wantText(w.cli(0, "pin", snapshot, "--presign"), "hold p", head, w.store.URL)
	w.wantText(w.cli(0, "holds"), head)
	w.wantText(w.cli(0, "topology", "--node", w.cluster.Nodes()[1].URL), w.cluster.File().URLs()...)

	// With no answer, or any but yes, nothing is destroyed.
	answer := func(reply string, code int, args ...string) string {
		cmd := w.command(localtest.BinaryFor(w, args), args...)
		cmd.Stdin = strings.NewReader(reply)
		return w.run(cmd, code)
	}
	fence := []string{"fence", w.host.ID(), "--reason", "test"}
	for _, reply := range []string{"", "\n", "no\n"} {
		w.wantText(answer(reply, 1, "snapshot", "delete", "--now", snapshot), snapshot, "2 layers", "--yes")
		w.wantText(answer(reply, 1, fence...), "its 1 hold.", "It is the host ", "--yes")
	}
	w.cli(0, "pin", snapshot)
	answer("y\n", 0, "snapshot", "delete", "--now", snapshot)
	w.cli(3, "snapshot", "get", snapshot)
	w.cli(3, publish...)
	w.cli(0, append(fence, "--yes")...)
	w.expect(w.jq(`.[0].fenced`, "holders", w.Name()) == "true", "a holder that is not fenced")
	w.wantText(w.cli(4, "add", "disk="+in), "holder_fenced")
}

func cliExitCodes(w *world) {
	w.wantText(w.cli(2, "pin"), "tidemark pin --help")
	w.wantText(w.cli(2, "pin", "nonsense"), "invalid_argument")
	w.wantText(w.cli(2, "fence", w.host.ID()), "reason")
	w.wantText(w.cli(2, "gc", "stop"), "tidemark gc --help")
	w.wantText(w.cli(2, "topology", "--node", "localhost:7401"), "http://")
	w.wantText(w.cli(2, "topology", "--cluster", filepath.Join(w.TempDir(), "none")), "tidemark up")
	w.wantText(w.cli(7, "topology", "--node", "http://127.0.0.1:1", "--timeout", "1s"), "connection refused")

	guide, err := os.ReadFile("../docs/reference/cli.md")
	w.check(err)
	w.wantText(string(guide), w.cli(0, "help", "exit-codes"))
}

// guides runs the shell blocks of each guide as one script.
func guides(w *world) {
	for _, guide := range []string{"../docs/how-to/api.md", "../docs/reference/cli.md", "../docs/how-to/files.md", "../docs/how-to/tenants.md", "../docs/how-to/trash.md"} {
		text, err := os.ReadFile(guide)
		w.check(err)
		script := ""
		for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(text, -1) {
			script += string(block[1])
		}
		w.expect(script != "", guide+" to have no example")
		cmd := w.command("bash", "-euxo", "pipefail", "-c", script)
		cmd.Dir = w.TempDir()
		w.run(cmd, 0)
	}
}

// wrongPlaces starts nodes where they do not belong. Each must say why it will not run.
func wrongPlaces(w *world) {
	s := w.publish("", 1)
	node := w.cluster.Nodes()[0]
	other := startCluster(w.T, 1, 2, time.Hour)
	otherNode := other.Nodes()[0]
	otherNode.Stop()
	serve := func(change func(*config.Node)) string {
		w.Helper()
		c, err := config.Load(node.Config)
		w.check(err)
		change(&c)
		path := filepath.Join(w.TempDir(), "node.toml")
		w.check(c.Save(path))
		return w.cli(1, "serve", "--config", path)
	}
	w.wantText(serve(func(c *config.Node) { c.Dir = w.TempDir() }), "in use")
	node.Stop()
	w.wantText(serve(func(c *config.Node) { c.Dir = otherNode.Dir }), "belongs to another repository")
	w.wantText(serve(func(c *config.Node) { // with the key that opens that directory
		c.Dir = otherNode.Dir
		c.MasterKey = other.MasterKey()
	}), "belongs to", otherNode.URL)
	w.wantText(serve(func(c *config.Node) { c.Stores = other.Buckets() }), "belongs to another repository")
	w.wantText(serve(func(c *config.Node) { // a new cluster, on this one's bucket
		c.URL, c.Listen, c.Founders, c.Dir = otherNode.URL, otherNode.Listen, nil, w.TempDir()
	}), "belongs to repository", "empty bucket")

	busy, err := net.Listen("tcp", "127.0.0.1:0")
	w.check(err)
	defer busy.Close()
	_, port, _ := net.SplitHostPort(busy.Addr().String())
	w.wantText(w.cli(1, "up", "--dir", w.TempDir(), "--port", port), port, "--port")

	w.restart(node)
	w.restore(s)
	w.restart(otherNode)
}

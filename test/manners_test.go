package test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/security/certs"
)

func TestCommandLineManners(t *testing.T) {
	t.Parallel()
	secure := localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Secure: true})
	for _, s := range []scenario{
		{"ShortCommands", shortCommands},
		{"Colour", colour},
		{"TLSMistakes", tlsMistakes},
	} {
		t.Run(s.name, func(t *testing.T) { s.run(enter(t, secure)) })
	}
}

func (w *world) publishIn(namespace string, labels map[string]string) string {
	w.Helper()
	draft := w.add("", randomLayers(1)...)
	snapshot, err := draft.Publish(w.ctx, namespace, labels)
	w.check(err)
	w.check(draft.Release(w.ctx))
	return snapshot.Id
}

func (w *world) issueCredential(authority string, order certs.Order) string {
	w.Helper()
	path := filepath.Join(w.TempDir(), "credential.pem")
	_, err := certs.Issue(authority, order, path)
	w.check(err)
	return path
}

func shortCommands(w *world) {
	w.wantText(w.cli(0, "version"), "tidemark ", "linux/")
	w.expect(w.jq(`.[0].version | length > 0`, "version") == "true", "no version")

	ada := w.issueCredential(w.cluster.Authority(), certs.Order{Role: certs.User, Name: "ada", Namespaces: []string{"ci", "ml"}})
	inCI := w.publishIn("ci", nil)
	inML := w.publishIn("ml", nil)
	w.publishIn("web", nil)
	inDefault := w.publishIn("default", nil)
	listed := func(args ...string) string { return w.jq(`map(.id) | join(" ")`, args...) }
	w.expect(listed("ls") == inDefault, "more than the default namespace for an admin")
	w.expect(listed("snapshot", "list", "--credential", ada) == inCI+" "+inML, "other than the user's namespaces")
	w.expect(listed("ls", "--credential", ada, "--namespace", "ml") == inML, "more than the namespace that was named")
	w.cli(6, "ls", "--credential", ada, "--namespace", "web")

	withKey := func(scopes ...string) string {
		cmd := w.command("sh", "-c", `tidemark ls --json | jq -rs 'map(.id) | join(" ")'`)
		cmd.Env = append(cmd.Env, "TIDEMARK_API_KEY="+w.cli(0, append([]string{"api-key", "create", "key"}, scopes...)...))
		return w.run(cmd, 0)
	}
	eventually(w, "a key's patterns are listed", func() bool { return withKey("--write", "c*,ci,m*", "--read", "web") == inCI+" "+inML })
	w.expect(withKey("--read", "ml") == inML, "other than what a key that cannot write may read")

	w.wantText(w.cli(1, "rm", "--now", inCI, "--credential", ada), "--yes")
	w.cli(0, "rm", "--now", inCI, "--credential", ada, "--yes")
	w.expect(listed("ls", "--credential", ada) == inML, "a snapshot that was removed")
}

// onTerminal returns what a command writes to a pseudo-terminal.
func (w *world) onTerminal(setting string, args ...string) string {
	w.Helper()
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR, 0)
	w.check(err)
	defer master.Close()
	w.check(unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(master.Fd()), unix.TIOCGPTN)
	w.check(err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|syscall.O_NOCTTY, 0)
	w.check(err)
	cmd := w.command(localtest.Binary(w), args...)
	cmd.Env = append(cmd.Env, "TERM=xterm", "NO_COLOR=", setting)
	cmd.Stdout = terminal
	cmd.Stderr = terminal
	w.check(cmd.Start())
	terminal.Close()
	written, _ := io.ReadAll(master) // it ends with EIO once the command has exited
	_ = cmd.Wait()                   // some commands are meant to fail
	return strings.TrimSpace(strings.ReplaceAll(localtest.WithoutWaits(written), "\r\n", "\n"))
}

func colour(w *world) {
	id := w.publishIn("paint", map[string]string{"hostile": "\x1b[2J"})
	w.publishIn("paint", nil)
	w.cli(0, "name", "set", "paint/app:latest", id)
	list := []string{"ls", "--namespace", "paint"}
	piped := w.cli(0, list...)
	w.expect(!strings.Contains(piped, "\x1b"), "colour in a pipe")

	coloured := w.onTerminal("TERM=xterm", list...)
	w.wantText(coloured, "\x1b[01mSNAPSHOT\x1b[0m", "\x1b[32mpaint/app:latest\x1b[0m", `hostile=\x1b[2J`)
	stripped := strings.TrimSpace(regexp.MustCompile("\x1b\\[\\d+m").ReplaceAllString(coloured, ""))
	w.expect(stripped == piped, "that colour changes the layout:\n"+stripped+"\n"+piped)

	w.expect(w.onTerminal("NO_COLOR=1", list...) == piped, "colour in spite of NO_COLOR")
	w.expect(w.onTerminal("TERM=dumb", list...) == piped, "colour on a dumb terminal")
	w.expect(!strings.Contains(w.onTerminal("TERM=xterm", append(list, "--json")...), "\x1b"), "colour in JSON")
	w.wantText(w.onTerminal("TERM=xterm", "snapshot", "get", "no:such"), "\x1b[31mtidemark:\x1b[0m not_found")
}

// Each command would try for ever, so one that ends has not waited for a timeout.
func tlsMistakes(w *world) {
	node := w.cluster.Nodes()[0].URL
	ls := func(code int, args ...string) string {
		w.Helper()
		return w.cli(code, append([]string{"ls", "--timeout", "0"}, args...)...)
	}
	w.wantText(ls(6, "--node", strings.Replace(node, "https:", "http:", 1)), "speaks TLS; use "+node)
	w.wantText(ls(6, "--node", strings.Replace(node, "127.0.0.1", "localhost", 1)), "is not trusted", "localhost")

	foreign := w.TempDir()
	w.check(certs.Init(foreign))
	stranger := w.issueCredential(foreign, certs.Order{Role: certs.Admin, Name: "stranger"})
	w.wantText(ls(6, "--credential", stranger), "is not trusted", "unknown authority")

	anonymous := w.command(localtest.Binary(w), "ls", "--timeout", "0")
	anonymous.Env = append(anonymous.Env, "TIDEMARK_CREDENTIAL=")
	w.wantText(w.run(anonymous, 6), "is not trusted", "--credential")

	open := localtest.Start(w, local.Options{Nodes: 1, Shards: 1}).Nodes()[0].URL
	wrong := strings.Replace(open, "http:", "https:", 1)
	w.wantText(ls(6, "--node", wrong), "does not speak TLS")

	// One good node is enough, and a dead one does not hide the mistake that the others have.
	alias := strings.Replace(wrong, "127.0.0.1", "localhost", 1)
	for range 5 {
		ls(0, "--node", wrong, "--node", alias, "--node", node)
		w.wantText(ls(6, "--node", wrong, "--node", alias, "--node", "https://127.0.0.1:1"), "does not speak TLS")
	}
}

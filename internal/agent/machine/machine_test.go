package machine

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/agent/vmm"
)

func TestAListWithAMistakeSaysWhich(t *testing.T) {
	const qemu, firecracker = "[a]\nvmm = 'qemu'\ncommand = ['q']\n", "[a]\nvmm = 'firecracker'\ncommand = ['f']\n"
	for text, want := range map[string]string{
		qemu: "",
		"\ufeff" + strings.ReplaceAll(qemu, "\n", "\r\n"):   "",
		firecracker + "config.drives = [{drive_id = 'a'}]":  "",
		firecracker + "[[a.config.drives]]\ndrive_id = 'a'": "",
		"vmm = 'qemu'":               "vmm",
		"[a]\ncommand = ['q']":       "vmm: give",
		"[a]\nvmm = 'qemu'":          "command: give",
		qemu + "max_vm = 1":          "a.max_vm: no such key",
		qemu + "max_memory = 'much'": "max_memory",
		qemu + "files = ['../x']":    "files",
		firecracker:                  "config: give",
		firecracker + "config.drives = [{path_on_host = 'disk'}]":                  "drive_id",
		firecracker + "config.drives = {drive_id = 'a'}":                           "a list of tables",
		firecracker + "config.machine-config = {vcpu_count = 1, mem_size_mib = 1}": "the agent sets",
	} {
		path := filepath.Join(t.TempDir(), "machines.toml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := ReadList(path)
		if (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gave %v, and should give %q", text, err, want)
		}
	}
}

// startScript runs a shell's script in a VMM's place.
func startScript(t *testing.T, script string, recorded error) (*Processes, vmm.Process) {
	p := &Processes{Dir: t.TempDir()}
	var process vmm.Process
	if err := p.Prepare(1, "", nil); err != nil {
		t.Fatal(err)
	}
	err := p.Start(Launch{ID: 1, Command: []string{"/bin/sh", "-c", script}, Record: func(started vmm.Process) error {
		process = started
		return recorded
	}})
	if !errors.Is(err, recorded) {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := errors.Join(Kill(process, true), AwaitExit(context.Background(), process)); err != nil {
			t.Error(err)
		}
	})
	return p, process
}

func TestAProcessThatIsNotRecordedRunsNothing(t *testing.T) {
	p, process := startScript(t, "echo it has run", errors.New("the disk is full"))
	if err := AwaitExit(t.Context(), process); err != nil {
		t.Fatal(err)
	}
	if printed := p.Console(1).LastWords(); printed != "" {
		t.Errorf("it printed %q", printed)
	}
}

func TestAConsoleGivesNoQuestionAnothersAnswer(t *testing.T) {
	// The guest drops what comes while it boots, prints noise, and then does as each question says.
	p, _ := startScript(t, `read -r _; read -r _; head -c 300000 /dev/zero; echo
		while read -r line; do
			case $line in
			*slow*) sleep 0.5 ;;
			*long*) head -c 300000 /dev/zero | tr '\0' ' ' ;;
			*exit*) echo goodbye; exit ;;
			esac
			printf '%s\n' "$line" | sed 's/"ask"/"answer"/'
		done`, nil)
	console := p.Console(1)
	want := func(question string, wantErr error) {
		t.Helper()
		answer, err := console.Ask(t.Context(), "token", question)
		if !errors.Is(err, wantErr) || err == nil && answer != question {
			t.Fatalf("%q got %.100q, %v", question, answer, err)
		}
	}
	want("first", nil)
	want("", nil)
	want(strings.Repeat("x", MaxQuestion), nil)
	want("long", ErrAnswerLost)
	impatient, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, _ = console.Ask(impatient, "token", "slow") // on a busy machine it may not even be sent
	want("next", nil)
	want("slow", nil)
	want("first", ErrAnswerLost)
	want("exit", ErrExited)
	want("later", ErrExited)
	if printed := console.LastWords(); !strings.HasSuffix(printed, "goodbye") || len(printed) > keptOutput {
		t.Errorf("the last words are %.100q", printed)
	}
}

func TestAQuestionWhoseCallerLeftBeforeItWasSentIsSentByItsRepeat(t *testing.T) {
	p, _ := startScript(t, `sed -u 's/"ask"/"answer"/'`, nil)
	console := p.Console(1)
	for patience := time.Duration(0); patience < 2*time.Millisecond; patience += 5 * time.Microsecond {
		impatient, cancel := context.WithTimeout(t.Context(), patience)
		_, _ = console.Ask(impatient, "token", patience.String())
		cancel()
		if answer, err := console.Ask(t.Context(), "token", patience.String()); err != nil || answer != patience.String() {
			t.Fatalf("after %v, the repeat got %q, %v", patience, answer, err)
		}
	}
}

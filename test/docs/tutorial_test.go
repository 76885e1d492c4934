package docs

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/agent/agenttest"
)

func TestMain(m *testing.M) { agenttest.Main(m) }

var withVM = flag.Bool("vm", false, "also run the part of the tutorial that boots a VM, which needs root")

func TestTutorialWithoutAVM(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds the program and starts a cluster")
	}
	sections := strings.Split(read(t, "docs/tutorial.md"), "\n## ")
	sections = slices.DeleteFunc(sections, func(section string) bool {
		return strings.HasPrefix(section, "Part 2")
	})
	follow(t, strings.Join(sections, "\n"))
}

func TestWholeTutorial(t *testing.T) {
	if !*withVM {
		t.Skip("make test-tutorial runs it")
	}
	// In namespaces of its own, a run that fails leaves no mount and no VM behind.
	output := follow(t, read(t, "docs/tutorial.md"), "unshare", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child")

	// The last count in the output is the first that the second VM printed.
	counts := regexp.MustCompile(`(?m)^count (\d+)`).FindAllStringSubmatch(output, -1)
	resumedAt, err := strconv.Atoi(counts[len(counts)-1][1])
	if err != nil {
		t.Fatal(err)
	}
	if resumedAt <= 5 {
		t.Errorf("the first VM had counted to 5, but the second began at %d", resumedAt)
	}
}

func TestTryingTheSDKs(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds the program and starts a cluster")
	}
	agenttest.NeedFUSE(t)
	follow(t, read(t, "docs/how-to/sdks.md"))
}

func TestTheExampleInTheREADME(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds the program and starts a cluster")
	}
	agenttest.NeedFUSE(t)
	_, example, _ := strings.Cut(read(t, "README.md"), "\n## An example")
	example, _, _ = strings.Cut(example, "\n## ")
	follow(t, example+"```text\nhello world\n```")
}

// follow runs the "sh" blocks of a text as one script, under the given wrapper command if there
// is one. It requires the lines of the "text" blocks to appear in the output, in their order.
func follow(t *testing.T, text string, wrapper ...string) string {
	script := "trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n" + blocks(t, text, "sh")
	arguments := slices.Concat(wrapper, []string{"bash", "-eu", "-c", script})

	// The path of t.TempDir would be too long for the agent's sockets.
	temporary, err := os.MkdirTemp("", "tutorial")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(temporary)

	ctx, cancel := context.WithTimeout(t.Context(), 9*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	cmd.Dir = root
	cmd.Env = append(os.Environ(), "TMPDIR="+temporary, "TIDEMARK_STATE="+temporary)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	cmd.WaitDelay = 30 * time.Second
	output, err := cmd.CombinedOutput()
	t.Logf("the tutorial printed:\n%s", output)
	if err != nil {
		t.Fatal(err)
	}

	printed := shapes(string(output))
	for _, shown := range shapes(blocks(t, text, "text")) {
		at := slices.Index(printed, shown)
		if at < 0 {
			t.Fatalf("the tutorial shows a line like %q, which its commands did not print there", shown)
		}
		printed = printed[at+1:]
	}
	return string(output)
}

// blocks returns the contents of all the fenced blocks in one language.
func blocks(t *testing.T, text, language string) string {
	var all strings.Builder
	for _, block := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(text, -1) {
		all.WriteString(block[1])
	}
	if all.Len() == 0 {
		t.Fatalf("the tutorial has no %s block", language)
	}
	return all.String()
}

// varying matches what differs from run to run: the serial part of an ID, a time, and the guest's count.
var varying = regexp.MustCompile(`\b([a-z])\d+-[0-9a-z]{16,}|\d{4}-\d\d-\d\dT[\d:]+(?:Z|[+-]\d\d:\d\d)|(count) \d+`)

// shapes returns the lines of a text, without their varying parts and their alignment.
func shapes(text string) []string {
	var lines []string
	for line := range strings.Lines(varying.ReplaceAllString(text, "$1$2*")) {
		lines = append(lines, strings.Join(strings.Fields(line), " "))
	}
	return lines
}

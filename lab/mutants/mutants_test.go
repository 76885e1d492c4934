// Package mutants proves that the tests can fail. It plants one bug at a time
// through `go test -overlay`, so no bug is ever in the source or in a binary
// that is kept. The bugs are in testdata, in this form:
//
//	# A heading for those that follow
//	== name: what is broken
//	test ./package TestName     (and any flags; the simulation, if this line is left out)
//	expect a regexp             (for the failure; its group goes in the table)
//	file path/of/file.go
//	- text that is in the file exactly once
//	+ what replaces it, on one or more lines
package mutants

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

var plant = flag.Bool("plant", false, "run each mutant's test, and rewrite the table in README.md if all are caught")

const (
	module = "github.com/tidemark/tidemark"
	root   = "../.."
	table  = "README.md"

	// A panic, or a schedule that spins, does not match: the oracle must object.
	violation = `(seed \d+: [a-zA-Z ,]+?): .*\n +\d+\.\d{3} `
)

type mutant struct {
	heading, name, broken string
	pkg, test, expect     string
	flags                 []string
	edits                 []edit
}

type edit struct {
	file, old, new string
}

func load(t *testing.T) []*mutant {
	var all []*mutant
	var heading string
	paths, _ := filepath.Glob("testdata/*.txt")
	for _, path := range paths {
		for line := range strings.Lines(read(t, path)) {
			word, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
			switch word {
			case "":
			case "#":
				heading = rest
			case "==":
				name, broken, _ := strings.Cut(rest, ": ")
				all = append(all, &mutant{heading, name, broken, "./lab/sim", "TestSchedules", violation, nil, nil})
			default:
				if !all[len(all)-1].set(word, rest) {
					t.Fatalf("%s: cannot read %q", path, line)
				}
			}
		}
	}
	return all
}

func (m *mutant) set(word, rest string) bool {
	switch word {
	case "test":
		words := strings.Fields(rest)
		m.pkg = words[0]
		m.test = words[1]
		m.flags = words[2:]
	case "expect":
		m.expect = rest
	case "file":
		m.edits = append(m.edits, edit{file: rest})
	case "-":
		m.edits[len(m.edits)-1].old = rest
	case "+":
		e := &m.edits[len(m.edits)-1]
		e.new = strings.TrimPrefix(e.new+"\n"+rest, "\n")
	default:
		return false
	}
	return true
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func read(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	check(t, err)
	return string(data)
}

func write(t *testing.T, path string, data []byte) {
	check(t, os.WriteFile(path, data, 0o644))
}

// apply returns the text of each file that the mutant changes.
func (m *mutant) apply(t *testing.T) map[string]string {
	changed := map[string]string{}
	for _, e := range m.edits {
		if changed[e.file] == "" {
			changed[e.file] = read(t, filepath.Join(root, e.file))
		}
		if n := strings.Count(changed[e.file], e.old); n != 1 {
			t.Errorf("%s no longer applies: %s has %q %d times; plant the same bug in the new code, in lab/mutants/testdata", m.name, e.file, e.old, n)
		}
		changed[e.file] = e.applyTo(changed[e.file])
	}
	return changed
}

// applyTo puts the new text on one line if it can, because later lines' numbers are part of the package's export data.
func (e edit) applyTo(text string) string {
	if strings.Contains(e.new, "\n") && !strings.Contains(e.new, "//") {
		joined := strings.Replace(text, e.old, strings.ReplaceAll(e.new, "\n", "; "), 1)
		if _, err := parser.ParseFile(token.NewFileSet(), e.file, joined, parser.SkipObjectResolution); err == nil {
			return joined
		}
	}
	return strings.Replace(text, e.old, e.new, 1)
}

// run builds the mutant's test with these files changed, and runs it. A test
// that does not build, or does not end, has not caught anything.
func (m *mutant) run(t *testing.T, changed map[string]string) (passed bool, output []byte) {
	dir := t.TempDir()
	replace := map[string]string{}
	for file, text := range changed {
		replace[file] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		write(t, replace[file], []byte(text))
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace})
	write(t, dir+"/overlay.json", overlay)
	build := exec.Command("go", "test", "-c", "-vet=off", "-overlay", dir+"/overlay.json", "-o", dir+"/test", m.pkg)
	build.Dir = root
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("it does not build: %v\n%s", err, output)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	test := exec.CommandContext(ctx, dir+"/test", append([]string{"-test.v", "-test.run", "^" + m.test + "$"}, m.flags...)...)
	test.Dir = filepath.Join(root, m.pkg)
	test.Env = append(os.Environ(), "TIDEMARK_TEST_OVERLAY="+dir+"/overlay.json") // for the processes that it starts
	output, _ = test.CombinedOutput()
	passed = bytes.Contains(output, []byte("--- PASS: "+m.test+" "))
	if !passed && !bytes.Contains(output, []byte("--- FAIL: "+m.test+" ")) {
		t.Fatalf("%s neither passed nor failed:\n%s", m.test, output)
	}
	return passed, output
}

// catch returns how the mutant's test failed.
func (m *mutant) catch(t *testing.T) string {
	passed, output := m.run(t, m.apply(t))
	if passed {
		t.Fatalf("it survived %s", m.test)
	}
	found := regexp.MustCompile(m.expect).FindSubmatch(output)
	if found == nil || bytes.Contains(output, []byte("panic: ")) || bytes.Contains(output, []byte("the schedule has not ended")) {
		t.Fatalf("%s failed, but not as expected:\n%s", m.test, output)
	}
	t.Logf("caught: %s", found[1])
	return string(found[1])
}

// TestMutants checks that the mutants are up to date. With -plant, as in
// `make mutants`, it also runs them.
func TestMutants(t *testing.T) {
	all := load(t)
	for _, m := range all {
		m.apply(t)
	}
	planted := "\n" + read(t, "testdata/1-core.txt") + read(t, "testdata/2-link.txt") + read(t, "testdata/3-join.txt")
	variants := regexp.MustCompile(`{"(?:core|link|join)", "(\w+)"`).FindAllStringSubmatch(read(t, root+"/lab/model/model_test.go"), -1)
	for _, v := range variants {
		if !strings.Contains(planted, "\n== "+v[1]+":") {
			t.Errorf("the model's variant %s has no mutant", v[1])
		}
	}
	if len(variants) < 26 {
		t.Errorf("found only %d of the model's variants", len(variants))
	}
	if *plant && !t.Failed() {
		plantAll(t, all)
	}
}

// speedUpBuilds leaves a debugger's tables out of every later build, and has them share what they compile.
func speedUpBuilds(t *testing.T) {
	reuse := filepath.Join(t.TempDir(), "reuse")
	build := exec.Command("go", "build", "-o", reuse, "./reuse")
	build.Stderr = t.Output()
	check(t, build.Run())
	usual := os.Getenv("GOFLAGS")
	flags := fmt.Sprintf("%s -toolexec=%s -ldflags=-s -gcflags=%s/...=-dwarf=false", usual, reuse, module)
	check(t, os.Setenv("GOFLAGS", flags)) // t.Setenv would forbid parallel subtests.
	t.Cleanup(func() { check(t, os.Setenv("GOFLAGS", usual)) })
}

func plantAll(t *testing.T, all []*mutant) {
	speedUpBuilds(t)
	failures := make([]string, len(all))
	controlled := map[string]bool{}
	t.Run("planted", func(t *testing.T) {
		for i, m := range all {
			t.Run(m.name, func(t *testing.T) {
				t.Parallel()
				failures[i] = m.catch(t)
			})
		}
	})
	t.Run("control", func(t *testing.T) {
		for _, m := range all {
			name := m.pkg + " " + m.test
			if controlled[name] {
				continue
			}
			controlled[name] = true
			t.Run(m.test, func(t *testing.T) {
				t.Parallel()
				passed, output := m.run(t, nil)
				if !passed {
					t.Errorf("%s fails with no bug planted:\n%s", name, output)
				}
			})
		}
	})
	const marker = "<!-- make mutants writes the rest -->\n"
	page, _, _ := strings.Cut(read(t, table), marker)
	page += marker
	for i, m := range all {
		if failures[i] == "" || t.Failed() {
			return // it was not caught, or -run left it out
		}
		if i == 0 || m.heading != all[i-1].heading {
			page += "\n## " + m.heading + "\n\n| Mutant | What is broken | Caught by | As |\n|---|---|---|---|\n"
		}
		page += fmt.Sprintf("| `%s` | %s | `%s.%s` | %s |\n", m.name, m.broken, filepath.Base(m.pkg), m.test, failures[i])
	}
	write(t, table, []byte(page))
}

package sdk

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/agenttest"
)

func TestMain(m *testing.M) { agenttest.Main(m) }

const root = "../.."

// python is the interpreter for which the Makefile installs pip and mypy.
var python = cmp.Or(os.Getenv("PYTHON"), "/usr/bin/python3")

// A language is an SDK that is installed in a user's project. The project has three
// programs that have passed the type checker: "driver", "sandboxes", and "readme", which is the README's examples.
type language struct {
	name    string
	project string
	// program returns the command line that runs a program. It is nil for Go, whose driver is in this process.
	program func(name string) []string
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func read(t testing.TB, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	check(t, err)
	return string(text)
}

func write(t testing.TB, path, text string) {
	t.Helper()
	check(t, os.WriteFile(path, []byte(text), 0o644))
}

// run returns a command's output.
func run(t testing.TB, dir string, env []string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
	cmd.Dir = dir
	cmd.Env = append(os.Environ(), env...)
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, out)
	}
	return string(out)
}

func packageFile(t testing.TB, pattern string) string {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(root, "dist/sdk", pattern))
	if len(paths) != 1 {
		t.Fatalf("make sdk has made %q", paths)
	}
	return absolute(t, paths[0])
}

func absolute(t testing.TB, path string) string {
	t.Helper()
	path, err := filepath.Abs(path)
	check(t, err)
	return path
}

// examples returns a README's blocks of code as one program.
func examples(t testing.TB, sdk, fence string) string {
	var program strings.Builder
	blocks := regexp.MustCompile("(?s)```" + fence + "\n(.*?)```")
	for _, block := range blocks.FindAllStringSubmatch(read(t, filepath.Join(root, "sdk", sdk, "README.md")), -1) {
		program.WriteString(block[1])
	}
	return program.String()
}

func install(t testing.TB, name string) language {
	if name == "go" {
		return language{name: name}
	}
	run(t, root, nil, "make", "sdk")
	if name == "python" {
		return installPython(t)
	}
	return installTypeScript(t)
}

func installPython(t testing.TB) language {
	project := t.TempDir()
	site := filepath.Join(project, "site")
	run(t, project, nil, python, "-m", "pip", "install", "--quiet", "--no-index", "--no-compile", "--target", site, packageFile(t, "*.whl"))
	write(t, filepath.Join(project, "driver.py"), read(t, "testdata/driver.py"))
	write(t, filepath.Join(project, "sandboxes.py"), read(t, "testdata/sandboxes.py"))
	write(t, filepath.Join(project, "readme.py"), examples(t, "python", "python"))
	run(t, project, []string{"PYTHONPATH=" + site}, python, "-m", "mypy", "--strict", "driver.py", "sandboxes.py", "readme.py")
	// With -S, nothing but the standard library and the wheel can be imported.
	return language{"python", project, func(name string) []string {
		return []string{"env", "PYTHONPATH=site", python, "-S", "-B", name + ".py"}
	}}
}

func installTypeScript(t testing.TB) language {
	project := t.TempDir()
	tools := absolute(t, filepath.Join(root, "sdk/typescript/node_modules"))
	write(t, filepath.Join(project, "package.json"), `{"type": "module"}`)
	run(t, project, nil, "npm", "install", "--offline", "--no-audit", "--no-fund", "--cache", t.TempDir(), packageFile(t, "*.tgz"))
	write(t, filepath.Join(project, "driver.ts"), read(t, "testdata/driver.ts"))
	write(t, filepath.Join(project, "sandboxes.ts"), read(t, "testdata/sandboxes.ts"))
	write(t, filepath.Join(project, "readme.ts"), examples(t, "typescript", "ts"))
	run(t, project, nil, tools+"/.bin/tsc", "--strict", "--target", "es2022", "--module", "nodenext",
		"--typeRoots", tools+"/@types", "--types", "node", "driver.ts", "sandboxes.ts", "readme.ts")
	return language{"typescript", project, func(name string) []string { return []string{"node", name + ".js"} }}
}

// patched returns a copy of the project in which one piece of a file is replaced.
func (l language) patched(t testing.TB, file, old, replacement string) language {
	project := t.TempDir()
	check(t, os.CopyFS(project, os.DirFS(l.project)))
	path := filepath.Join(project, file)
	text := read(t, path)
	if strings.Count(text, old) != 1 {
		t.Fatalf("%s does not have %q exactly once", file, old)
	}
	write(t, path, strings.Replace(text, old, replacement, 1))
	l.project = project
	return l
}

package test

import (
	"os"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"
)

func TestImportsRunDownTheTableInTheArchitecture(t *testing.T) {
	text, err := os.ReadFile("../docs/internals/packages.md")
	if err != nil {
		t.Fatal(err)
	}
	rows := map[string]int{}
	quoted := regexp.MustCompile("`(?:internal/)?([^`]+)`")
	for i, cell := range regexp.MustCompile(`(?m)^\|[^|]+`).FindAllString(string(text), -1) {
		for _, name := range quoted.FindAllStringSubmatch(cell, -1) {
			rows[name[1]] = i
		}
	}
	// A package is in the row of the nearest folder that has one.
	const module = "github.com/tidemark/tidemark/"
	row := func(pkg string) int {
		for name := strings.TrimPrefix(strings.TrimPrefix(pkg, module), "internal/"); name != "."; name = path.Dir(name) {
			if i, found := rows[name]; found {
				return i
			}
		}
		t.Fatalf("the table lacks %s", pkg)
		return 0
	}
	listed, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(listed)) {
		packages := strings.Fields(line)
		own := row(packages[0])
		for _, imported := range packages[1:] {
			if strings.HasPrefix(imported, module) && row(imported) < own {
				t.Errorf("%s imports %s, which is above it", packages[0], imported)
			}
		}
	}
}

// The table's order allows a package to use any of the server's that lie low in it.
func TestImportsOfTheShardHaveNothingOfTheServer(t *testing.T) {
	listed, err := exec.Command("go", "list", "-deps", "../internal/shard").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, imported := range strings.Fields(string(listed)) {
		if strings.Contains(imported, "/internal/server") {
			t.Errorf("internal/shard depends on %s", imported)
		}
	}
}

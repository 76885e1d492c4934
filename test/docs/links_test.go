package docs

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

const root = "../.."

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	tree := os.DirFS(root)
	for _, name := range sourceFiles(t) {
		if path.Ext(name) != ".md" {
			continue
		}
		for _, target := range links(read(t, name)) {
			err := checkLink(tree, name, target)
			if err != nil {
				t.Errorf("%s links to %s: %v", name, target, err)
			}
		}
	}
}

// Comments, messages and the Makefile name documents by their paths from the root.
// The journal is left out, because its entries use the names of their time.
func TestEveryDocumentThatIsNamedExists(t *testing.T) {
	mention := regexp.MustCompile(`\b(?:docs|journal)/[\w/-]+\.md\b`)
	for _, name := range sourceFiles(t) {
		if strings.HasPrefix(name, "journal/") {
			continue
		}
		for _, document := range mention.FindAllString(read(t, name), -1) {
			_, err := os.Stat(path.Join(root, document))
			if err != nil {
				t.Errorf("%s names %s, which does not exist", name, document)
			}
		}
	}
}

func TestTheIndexesListEveryPage(t *testing.T) {
	for _, folder := range []string{"docs", "journal"} {
		index := folder + "/README.md"
		listed := map[string]bool{index: true}
		for _, target := range links(read(t, index)) {
			listed[path.Join(folder, target)] = true
		}
		for _, name := range sourceFiles(t) {
			isPage := strings.HasPrefix(name, folder+"/") && path.Ext(name) == ".md"
			// A link to a folder, such as that of the raw results, stands for the files in it.
			if isPage && !listed[name] && !listed[path.Dir(name)] {
				t.Errorf("%s does not list %s", index, name)
			}
		}
	}
}

func TestTheTableOfBugsListsEveryBug(t *testing.T) {
	const table = "journal/bugs/README.md"
	listed := map[string]bool{table: true}
	for _, target := range links(read(t, table)) {
		listed[path.Join(path.Dir(table), target)] = true
	}
	for _, name := range sourceFiles(t) {
		if path.Dir(name) == "journal/bugs" && !listed[name] {
			t.Errorf("%s does not list %s", table, name)
		}
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	tree := fstest.MapFS{"guide/a.md": {Data: []byte("# A `fast` start, at last\n```sh\n# a comment\n```\n")}}
	text := "[1](guide/a.md#a-fast-start-at-last) [2](guide/) [3](https://example.com) `x[4](y)` " +
		"[5](guide/b.md) ![6](a.svg) [7](guide/a.md#a-comment)"
	var broken []string
	for _, target := range links(text) {
		if checkLink(tree, "index.md", target) != nil {
			broken = append(broken, target)
		}
	}
	want := []string{"guide/b.md", "a.svg", "guide/a.md#a-comment"}
	if !slices.Equal(broken, want) {
		t.Errorf("the broken links are %q, and should be %q", broken, want)
	}
}

var (
	fencedCode  = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	inlineCode  = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ +(.*)`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

// links returns the targets of the links and pictures in a Markdown text.
func links(text string) []string {
	text = fencedCode.ReplaceAllString(text, "")
	text = inlineCode.ReplaceAllString(text, "")
	var targets []string
	for _, match := range link.FindAllStringSubmatch(text, -1) {
		targets = append(targets, match[1])
	}
	return targets
}

// checkLink returns an error if the target's file or heading does not exist.
// It does not follow links to other sites, because tests work without a network.
func checkLink(tree fs.FS, from, target string) error {
	if strings.Contains(target, "://") {
		return nil
	}
	relative, anchor, _ := strings.Cut(target, "#")
	name := from
	if relative != "" {
		name = path.Join(path.Dir(from), relative)
	}
	if anchor == "" {
		_, err := fs.Stat(tree, name)
		return err
	}
	text, err := fs.ReadFile(tree, name)
	if err != nil {
		return err
	}
	if !slices.Contains(anchors(string(text)), anchor) {
		return fmt.Errorf("%s has no such heading", name)
	}
	return nil
}

// anchors returns the names that GitHub gives to the headings of a Markdown text.
func anchors(text string) []string {
	var names []string
	for _, match := range heading.FindAllStringSubmatch(fencedCode.ReplaceAllString(text, ""), -1) {
		title := link.ReplaceAllString(match[1], "")
		title = punctuation.ReplaceAllString(strings.ToLower(title), "")
		names = append(names, strings.ReplaceAll(title, " ", "-"))
	}
	return names
}

// sourceFiles lists the files of the repository, without what make has built or installed.
func sourceFiles(t *testing.T) []string {
	var names []string
	err := fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && slices.Contains([]string{".git", ".tools", "bin", "dist", "node_modules"}, entry.Name()) {
			return fs.SkipDir
		}
		if entry.Type().IsRegular() {
			names = append(names, name)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return names
}

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile(path.Join(root, name))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

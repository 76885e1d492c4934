package docs

import (
	"path"
	"regexp"
	"strings"
	"testing"
)

// inTests returns the first group of each match in all Go tests.
func inTests(t *testing.T, pattern *regexp.Regexp) map[string]bool {
	found := map[string]bool{}
	for _, name := range sourceFiles(t) {
		if strings.HasSuffix(name, "_test.go") {
			for _, match := range pattern.FindAllStringSubmatch(read(t, name), -1) {
				found[match[1]] = true
			}
		}
	}
	return found
}

func TestTheREADMEHasJustTheOpenBugs(t *testing.T) {
	open := inTests(t, regexp.MustCompile(`knownbug\.Open\(\w+, "([^"]+)"`))
	_, issues, _ := strings.Cut(read(t, "README.md"), "## Known issues")
	issues, _, _ = strings.Cut(issues, "\n## ")
	for id := range open {
		if !strings.Contains(issues, "<!-- "+id+" -->") {
			t.Errorf("the README's known issues need a line that ends with <!-- %s -->", id)
		}
	}
	for _, match := range regexp.MustCompile(`<!-- (\S+) -->`).FindAllStringSubmatch(issues, -1) {
		if !open[match[1]] {
			t.Errorf("the README lists the bug %s, which no test marks as open", match[1])
		}
	}
}

// The journal is left out, because its entries use the names of their time.
func TestEveryTestThatIsNamedExists(t *testing.T) {
	tests := inTests(t, regexp.MustCompile(`func (Test\w+)\(`))
	mention := regexp.MustCompile("`(Test[A-Z]\\w*)[`/]")
	for _, name := range sourceFiles(t) {
		if path.Ext(name) != ".md" || strings.HasPrefix(name, "journal/") {
			continue
		}
		for _, match := range mention.FindAllStringSubmatch(read(t, name), -1) {
			if !tests[match[1]] {
				t.Errorf("%s names %s, which does not exist", name, match[1])
			}
		}
	}
}

package docs

import (
	"fmt"
	"path"
	"regexp"
	"strings"
	"testing"
)

const knownIssues = "docs/reference/known-issues.md"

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

func TestTheKnownIssuesAreJustTheOpenBugs(t *testing.T) {
	open := inTests(t, regexp.MustCompile(`knownbug\.Open\(\w+, "([^"]+)"`))
	issues := read(t, knownIssues)
	for id := range open {
		if !strings.Contains(issues, "<!-- "+id+" -->") {
			t.Errorf("%s needs a line that ends with <!-- %s -->", knownIssues, id)
		}
	}
	for _, match := range regexp.MustCompile(`<!-- (\S+) -->`).FindAllStringSubmatch(issues, -1) {
		if !open[match[1]] {
			t.Errorf("%s lists the bug %s, which no test marks as open", knownIssues, match[1])
		}
	}
}

func TestTheREADMECountsTheLossesAndWrongAnswers(t *testing.T) {
	count := func(heading string) int {
		_, section, _ := strings.Cut(read(t, knownIssues), "\n## "+heading+"\n")
		section, _, _ = strings.Cut(section, "\n## ")
		return strings.Count(section, "\n- ")
	}
	want := fmt.Sprintf(`%d ways? to lose data and %d wrong answers?`, count("Lost data"), count("Wrong answers"))
	if !regexp.MustCompile(" " + want).MatchString(read(t, "README.md")) {
		t.Errorf("the README must match %q", want)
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

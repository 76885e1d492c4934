package ids

import (
	"regexp"
	"testing"
)

func FuzzSandboxNames(f *testing.F) {
	form := regexp.MustCompile(`^([^\x00]+)/(\w[\w.-]*)$`)
	for _, seed := range []string{"", "/", "a", "a/", "/b", "a/b", "a/b/c.d-e_", "a/.b", "a/-", "é\n/b", "a/é", "a\x00/b", "a/b\n", "\xff/b", "a/b c", "//b"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var want SandboxName
		if parts := form.FindStringSubmatch(text); parts != nil && max(len(parts[1]), len(parts[2])) <= maxName {
			want = SandboxName{Namespace: parts[1], Own: parts[2]}
		}
		if got, err := ParseSandboxName(text); got != want || (err == nil) != (want.Own != "") {
			t.Errorf("%q gives %+v and %v, and not %+v", text, got, err, want)
		}
	})
}

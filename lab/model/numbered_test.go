package model

import "testing"

func TestNumbered(t *testing.T) {
	for changed, want := range map[string]string{
		"":                     "",
		"answersOutOfOrder":    answeredButNotStored,
		"headOffTheChain":      answeredButNotStored,
		"trimsWithNoLaterHead": answeredButNotStored,
		"believesAListing":     answeredButNotLoaded,
		"trimsTheMark":         answeredButNotLoaded,
		"claimsAChangedHead":   answeredButNotLoaded,
	} {
		got := Check("numbered", changed)
		t.Logf("%q: %d states. %s %s", changed, got.States, got.Violation, got.Trace)
		if got.Violation != want {
			t.Errorf("%q: found %q, want %q", changed, got.Violation, want)
		}
	}
}

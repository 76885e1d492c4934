//go:build !race

package model

import "testing"

func TestExpiryOfOpens(t *testing.T) {
	for changed, want := range map[string]string{"": "", "expiryFreesNone": "leak", "expiryFreesAll": "place lost", "answersUnshipped": "place lost"} {
		variant = changed
		got := explore(expiry{}, expiryNext, expiryClean)
		t.Logf("%q: %d states, %v", changed, got.States, got.Trace)
		if got.Violation != want {
			t.Errorf("the variant %q gives %q, and not %q", changed, got.Violation, want)
		}
	}
	variant = ""
}

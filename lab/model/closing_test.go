//go:build !race

package model

import "testing"

func TestClosingAHolder(t *testing.T) {
	defer func() { variant = "" }()
	for name, violation := range map[string]string{"": "", "onlyLists": "hold lost", "lateRoundCounts": "hold lost"} {
		variant = name
		got := explore(closing{}, closingNext, func(s closing) bool { return s.fenced })
		t.Logf("the variant %q has %d states", name, got.States)
		if got.Violation != violation {
			t.Errorf("the variant %q gives %q, and not %q, after %v", name, got.Violation, violation, got.Trace)
		}
	}
}

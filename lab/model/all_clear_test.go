//go:build !race

package model

import "testing"

func TestAllClears(t *testing.T) {
	defer func() { variant = "" }()
	for changed, violation := range map[string]string{
		"":                     "",
		"findsAtOnce":          confirmedOnShown,
		"answersReportsAtOnce": confirmedOnShown,
		"looksBeforeOffering":  confirmedOnShown,
		"countsFromTheReply":   confirmedOnShown,
		"newLeaderForgets":     confirmedOnShown,
	} {
		variant = changed
		got := explore(allClear{}, allClearNext, func(allClear) bool { return true })
		t.Logf("%q: %d states", changed, got.States)
		if got.Violation != violation {
			t.Errorf("the variant %q gives %q, and not %q, after %v", changed, got.Violation, violation, got.Trace)
		}
	}
}

//go:build !race

package model

import "testing"

func TestSuspects(t *testing.T) {
	defer func() { variant = "" }()
	for changed, violation := range map[string]string{
		"":                      "",
		"answersOnlyFindings":   confirmedOnDamage,
		"rowsBeforeList":        confirmedOnDamage,
		"unlistsBeforeCommit":   confirmedOnDamage,
		"earlierReadingAnswers": confirmedOnDamage,
		"silenceClears":         confirmedOnDamage,
		"leaderForgets":         confirmedOnDamage,
		"answersInARespite":     confirmedOnDamage,
		"answersDuringAReading": confirmedOnDamage,
	} {
		variant = changed
		got := explore(suspect{}, suspectNext, suspectClean)
		t.Logf("%q: %d states", changed, got.States)
		if got.Violation != violation {
			t.Errorf("the variant %q gives %q, and not %q, after %v", changed, got.Violation, violation, got.Trace)
		}
	}
}

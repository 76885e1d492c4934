//go:build !race

package model

import "testing"

func TestBorrowedPins(t *testing.T) {
	defer func() { variant = "" }()
	for changed, violation := range map[string]string{
		"":                       "",
		"joinsAQuestionUnderWay": grantedAfterDeletion,
		"trustsTheLink":          grantedAfterDeletion,
		"trustsTheAnswer":        heldHeadCondemned,
	} {
		variant = changed
		got := explore(borrow{}, borrowNext, func(borrow) bool { return true })
		t.Logf("%q: %d states", changed, got.States)
		if got.Violation != violation {
			t.Errorf("the variant %q gives %q, and not %q, after %v", changed, got.Violation, violation, got.Trace)
		}
	}
}

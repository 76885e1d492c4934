package model

import "testing"

func TestChair(t *testing.T) {
	for changed, want := range map[string]string{
		"":                       "",
		"olderBeacon":            onlyInCopy,
		"chairOnlyWritesBeacons": onlyInCopy,
		"noLookBack":             onlyInCopy,
		"looksBackFirst":         onlyInCopy,
		// This is a limit, and no rule. The address must change between two requests that the chair sends together.
		"fedWithinOneRequest": onlyInCopy,
	} {
		got := Check("chair", changed)
		t.Logf("%q: %d states. %s %s", changed, got.States, got.Violation, got.Trace)
		if got.Violation != want {
			t.Errorf("%q: found %q, want %q", changed, got.Violation, want)
		}
	}
}

package model

import "testing"

func TestIdleShard(t *testing.T) {
	for name, want := range map[string]string{
		"":                      "",
		"copyOnlyWatches":       "a copy deposes its original",
		"silentAfterFailedPoll": "a copy deposes its original",
		"holdsAreLazy":          "shipped too late",
		"shipsOnlyForCallers":   "shipped too late",
		"anyHeadCovers":         "deleted without a record in its bucket",
		"retryAsksForNoRecord":  "leak",
	} {
		variant = name
		got := explore(idleShard{}, idleNext, idleClean)
		t.Logf("%q: %d states. %s %s", name, got.States, got.Violation, got.Trace)
		if got.Violation != want {
			t.Errorf("%q: found %q, want %q", name, got.Violation, want)
		}
	}
}

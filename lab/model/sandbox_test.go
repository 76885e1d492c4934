//go:build !race

package model

import (
	"strings"
	"testing"
)

var sandboxModels = map[string]func() Result{
	"sandbox":      sandboxShape{opens: 3, checkpoints: 2}.check,
	"sandboxLong":  sandboxShape{opens: 1, checkpoints: 3}.check,
	"sandboxPush":  sandboxShape{opens: 2, checkpoints: 2, pushes: true}.check,
	"largeSandbox": sandboxShape{opens: 3, checkpoints: 3}.check,
	"anchor":       func() Result { return explore(anchor{}, anchorNext, anchorClean) },

	"resume":           resumeShape{opens: 2, checkpoints: 2}.check,
	"resumeLong":       resumeShape{opens: 1, checkpoints: 3}.check,
	"resumeCuts":       resumeShape{opens: 2, checkpoints: 2, exclusive: true, onlyCuts: true}.check,
	"resumeDurable":    resumeShape{opens: 2, checkpoints: 2, exclusive: true, durable: true}.check,
	"resumeExclusive":  resumeShape{opens: 2, checkpoints: 1, exclusive: true}.check,
	"largeResume":      resumeShape{opens: 2, checkpoints: 3}.check,
	"largeResumeThree": resumeShape{opens: 3, checkpoints: 1}.check,
}

func TestSandboxModels(t *testing.T) {
	const (
		lost       = "lost write"
		stale      = "stale writer accepted"
		deposed    = "wrong writer deposed"
		unfindable = "sandbox not found by its name"
	)
	for _, c := range []struct {
		model, variant, violation string
		states                    int
	}{
		{"sandbox", "", "", 142364},
		{"sandboxLong", "", "", 3027},
		{"sandboxPush", "", "", 25883},
		{"largeSandbox", "", "", 1509265},
		{"sandbox", "noGeneration", stale, 0},
		{"sandbox", "noSequence", lost, 0},
		{"sandbox", "onlyTakeoverRaises", deposed, 0},
		{"sandbox", "generationRestarts", deposed, 0},
		{"sandbox", "opensAnySnapshot", lost, 0},
		{"sandbox", "blindTakeover", deposed, 0},
		{"sandbox", "blindClose", deposed, 0},
		{"sandbox", "releaseCloses", deposed, 0},
		{"sandbox", "rollbackIgnoresSequence", lost, 0},
		{"sandbox", "rollbackIgnoresGeneration", deposed, 0},
		{"sandbox", "rollbackKeepsWriter", deposed, 0},
		{"sandbox", "headCanBeDeleted", lost, 0},
		{"sandbox", "countsNumbers", "too few kept", 0},
		{"sandbox", "noRecheck", "too few kept", 0},
		{"sandboxPush", "pushIgnoresWriter", stale, 0},
		{"sandboxPush", "pushIgnoresSequence", lost, 0},

		{"anchor", "", "", 8041},
		{"anchor", "opens", "", 15535},
		{"anchor", "opensWithNoForward", "a repeat cannot find its hold", 0},
		{"anchor", "opensAndDropsForwardAlone", "a repeat cannot find its hold", 0},
		{"anchor", "ignoresTheirHorizon", unfindable, 0},
		{"anchor", "keepsFirstToken", unfindable, 0},
		{"anchor", "trashIsVacant", unfindable, 0},
		{"anchor", "ignoresOwnHorizon", "executed twice", 0},
		{"anchor", "ignoresOwnRecord", "executed twice", 0},
		{"anchor", "forwardsOldToken", "executed twice", 0},

		{"resume", "", "", 210793},
		{"resumeLong", "", "", 15002},
		{"resumeCuts", "", "", 51757},
		{"resumeDurable", "", "", 44518},
		{"largeResume", "", "", 2279341},
		{"largeResumeThree", "", "", 1249700},
		{"resumeExclusive", "", stale, 0}, // No rule can prevent this once an open is early.
		{"resume", "generationFromRows", lost, 0},
		{"resumeLong", "learnsUnshippedSequence", lost, 0},
		{"resume", "opensUnshippedHead", "lost hold", 0},
		{"resume", "neverReinstates", "unrivalled writer stranded", 0},
		{"resume", "reinstatesAtAnySequence", lost, 0},
		{"resumeCuts", "reinstatesIfFree", stale, 0},
		{"resume", "closeLeavesNoTrace", "leak", 0},
		{"resume", "forgetsEarlyClose", "leak", 0},
	} {
		if strings.HasPrefix(c.model, "large") && !*large {
			continue
		}
		t.Run(strings.TrimSuffix(c.model+"/"+c.variant, "/"), func(t *testing.T) {
			variant = c.variant
			got := sandboxModels[c.model]()
			t.Logf("%d states. %s %s", got.States, got.Violation, got.Trace)
			if got.Violation != c.violation {
				t.Errorf("found %q, want %q", got.Violation, c.violation)
			} else if c.violation == "" && got.States != c.states {
				t.Errorf("explored %d states, want %d", got.States, c.states)
			}
		})
	}
}

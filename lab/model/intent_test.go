package model

import "testing"

func TestIntent(t *testing.T) {
	for changed, want := range map[string]string{
		"":                       "",
		"answersBeforeTheIntent": lostPublish,
		"twoIntentsForASandbox":  lostPublish,
		"outdatedIntentCounts":   lostPublish,
		"recoveryBelieves404":    lostPublish,
		"earlyRefusal":           refusalUndone,
		"retryTrustsARecovery":   unsentLayerSaved,
	} {
		got := Check("intent", changed)
		t.Logf("%q: %d states. %s %s", changed, got.States, got.Violation, got.Trace)
		if got.Violation != want {
			t.Errorf("%q: found %q, want %q", changed, got.Violation, want)
		}
	}
}

package model

import "testing"

func TestMirror(t *testing.T) {
	for _, c := range []struct{ model, changed, want string }{
		{"mirror", "", ""},
		{"mirror", "countsMissed", lacksLayer},
		{"mirror", "forgetsMissed", lacksLayer},
		{"mirror", "absenceIsGarbage", lacksLayer},
		{"mirror", "deletesBeforeWhole", lacksLayer},
		{"mirror", "trustsRivalsPlans", lacksLayer},
		{"mirror", "keepsOldGarbage", lacksLayer},
		{"mirror", "noWaitForDeletes", lacksLayer},
		{"mirror", "noComparison", "leak"},
		{"mirror", "unconditionalRecord", promotedChange},
		{"mirror", "ignoresPromotion", promotedChange},
		{"cut", "", ""},
		{"cut", "eachLogsEnd", bothSnapshotsLost},
		// This is a limit, and no rule.
		{"cut", "clocksDifferByMoreThanAWrite", bothSnapshotsLost},
	} {
		got := Check(c.model, c.changed)
		t.Logf("%s %q: %d states. %s %s", c.model, c.changed, got.States, got.Violation, got.Trace)
		if got.Violation != c.want {
			t.Errorf("%s %q: found %q, want %q", c.model, c.changed, got.Violation, c.want)
		}
	}
}

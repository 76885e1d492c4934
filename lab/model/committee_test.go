package model

import "testing"

func TestCommittee(t *testing.T) {
	for changed, want := range map[string]string{
		"":                        "",
		"oneWitness":              fewVouch,
		"anyZone":                 oneZoneVouch,
		"committeeOutvotesDenial": denialIgnored,
		"committeeAlone":          minorityVouch,
		"asksOnlyTheCommittee":    fewVouch,
	} {
		got := Check("committee", changed)
		t.Logf("%q: %d states. %s %s", changed, got.States, got.Violation, got.Trace)
		if got.Violation != want {
			t.Errorf("%q: found %q, want %q", changed, got.Violation, want)
		}
	}
}

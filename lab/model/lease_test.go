//go:build !race

package model

import "testing"

func TestLeases(t *testing.T) {
	defer func() { variant = "" }()
	for changed, violation := range map[string]string{
		"":                      "",
		"deletesAtOnce":         grantedAfterDeletion,
		"countsFromTheReply":    grantedAfterDeletion,
		"newLeaderForgets":      grantedAfterDeletion,
		"countsFromTheEpoch":    grantedAfterDeletion,
		"attemptIgnoresLeases":  replacedAfterShown,
		"leasesDuringAnAttempt": replacedAfterShown,
	} {
		variant = changed
		got := explore(lease{}, leaseNext, func(lease) bool { return true })
		t.Logf("%q: %d states", changed, got.States)
		if got.Violation != violation {
			t.Errorf("the variant %q gives %q, and not %q, after %v", changed, got.Violation, violation, got.Trace)
		}
	}
}

package sim

import "testing"

// These schedules are long, so a quarter as many are run.
func TestSandboxes(t *testing.T) {
	defer func(all uint64) { *schedules = all }(*schedules)
	*schedules /= 4
	try(t, Sandboxes)
}

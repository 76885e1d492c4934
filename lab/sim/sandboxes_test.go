package sim

import "testing"

// These schedules are long, so a quarter as many are run.
func TestSandboxes(t *testing.T)            { tryFewer(t, Sandboxes, 4) }
func TestLostOpensOfSandboxes(t *testing.T) { tryFewer(t, LostOpens, 4) }
func TestLostCheckpoints(t *testing.T)      { tryFewer(t, LostCheckpoints, 4) }

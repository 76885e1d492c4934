package sim

import "testing"

func TestOnlyEarlyGrantsAreLost(t *testing.T) { try(t, EarlyGrants) }
func TestDoubts(t *testing.T)                 { try(t, Doubts) }

package sim

import "testing"

func TestRetention(t *testing.T) { try(t, Retention) }

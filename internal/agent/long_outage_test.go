//go:build hardship

package agent_test

import "testing"

// Run it with -duration 5m, which also lengthens the test's deadline.
func TestAFleetOutlastsALongOutageOfTheBucket(t *testing.T) { outlastOutage(t, *duration) }

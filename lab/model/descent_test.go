//go:build !race

package model

import "testing"

func TestDescent(t *testing.T) {
	volumes := newDescent(sendsMarks, sendsMarks, sendsMarks)
	unmarked := newDescent(namesItself, sendsMarks, namesItself)
	pushes := newDescent(pushesOnce, sendsMarks, pushesOnce)
	scripts := newDescent(saysNothing, pushesOnce, saysNothing)
	for _, c := range []struct {
		start              descent
		variant, violation string
		states             int
	}{
		{volumes, "", "", 399955},
		{volumes, "byDate", "lost write", 0},
		{volumes, "closedIsDisplaced", "lost write", 0},
		{volumes, "ignoresStep", "lost write", 0},
		{volumes, "remembersOneOpening", "leak", 0},
		{unmarked, "", "", 510951},
		{unmarked, "nodeFindsNoMarks", "leak", 0},
		{unmarked, "nodeTakesTheNewest", "lost write", 0},
		{pushes, "", "", 31498},
		{pushes, "arrivalDecides", "lost write", 0},
		{pushes, "volumeDisplacesPush", "lost write", 0},
		{scripts, "", "", 303706},
		{scripts, "ignoresHold", "lost write", 0},
		{scripts, "scriptsAreNoPushes", "leak", 0},
	} {
		variant = c.variant
		got := explore(c.start, descentNext, descentClean)
		if got.Violation != c.violation {
			t.Errorf("the variant %q gives %q, and not %q, after %v", c.variant, got.Violation, c.violation, got.Trace)
		}
		if c.violation == "" && got.States != c.states {
			t.Errorf("a model has %d states, and not %d", got.States, c.states)
		}
	}
}

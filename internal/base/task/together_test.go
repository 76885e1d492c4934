package task

import (
	"testing"

	"github.com/tidemark/tidemark/internal/base/panics"
)

func TestAPanicInOneOfSeveralCallsComesToTheirCaller(t *testing.T) {
	otherRan := false
	call := func() (err error) {
		defer panics.Recover("a call", &err)
		SideBySide([]func(){func() { panic("a bug") }, func() { otherRan = true }})
		return nil
	}
	if err := call(); err == nil || !otherRan {
		t.Errorf("the caller got %v, and the other call ran: %v", err, otherRan)
	}
}

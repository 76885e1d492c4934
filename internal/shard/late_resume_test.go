package shard_test

import (
	"testing"

	"github.com/tidemark/tidemark/lab/knownbug"
)

func TestALateResumeVouchesForNoLaterStop(t *testing.T) {
	bug := knownbug.Open(t, "late-resume")
	p := newPair(t)
	p.parent() // a grant to a caller with no ticket
	p.oldDisks(0)()
	must(p.resumeAfterUncleanStop())

	p.oldDisks(0)()
	if !p.state(0).Doubt.NeedsOperator {
		t.Fatal("the second stop needs no operator")
	}
	_, _ = p.resumeAfterUncleanStop() // a late copy of the first request
	if !p.state(0).Doubt.NeedsOperator {
		bug.Fatalf("a request from before the stop has vouched for it")
	}
}

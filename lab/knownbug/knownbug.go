// Package knownbug marks the test of a bug that is still open as expected to fail.
//
// Such a test runs like any other, and any failure of its own counts. Only its assertion about the
// bug is excused, because that goes through a [Bug] and not through the test:
//
//	bug := knownbug.Open(t, "K10")
//	...
//	if got != want {
//		bug.Fatalf("the snapshot has other bytes")
//	}
//
// The bug also needs a line in docs/reference/known-issues.md, which ends with its ID, as in <!-- K10 -->.
// Once it is fixed, remove that line, and replace bug.Fatalf with t.Fatalf.
package knownbug

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/base/testreport"
)

// strictVariable names the environment variable that makes the marked assertions fail their tests.
const strictVariable = "TIDEMARK_FAIL_ON_KNOWN_BUGS"

// A Bug is an open bug that one test is expected to show.
type Bug struct {
	t     testing.TB
	id    string
	shown atomic.Bool
}

// Open marks the test as one that shows the bug. If the test ends without showing it, that is
// reported, but is no failure, because many bugs depend on a race.
func Open(t testing.TB, id string) *Bug {
	b := &Bug{t: t, id: id}
	t.Cleanup(func() {
		switch {
		case b.shown.Load():
			b.report("failed as expected")
		case !t.Failed() && !t.Skipped():
			b.report("did not show it; if it is fixed, remove the mark")
		}
	})
	return b
}

// Errorf records that the bug has shown, and lets the test go on.
func (b *Bug) Errorf(format string, args ...any) {
	b.t.Helper()
	b.shown.Store(true)
	b.t.Logf("known bug %s: %s", b.id, fmt.Sprintf(format, args...))
	if os.Getenv(strictVariable) != "" {
		b.t.Fail()
	}
}

// Fatalf records that the bug has shown, and ends the test. It must be called from the goroutine
// of the test that was given to [Open].
func (b *Bug) Fatalf(format string, args ...any) {
	b.t.Helper()
	b.Errorf(format, args...)
	b.t.SkipNow() // a test that has failed in another way still counts as failed
}

func (b *Bug) report(outcome string) {
	testreport.Add(b.t, fmt.Sprintf("known bug %s: %s %s", b.id, b.t.Name(), outcome))
}

package tenants

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
)

// The previous version let a grant make accounts with very long names. Each report of them must
// still fit in a request, and together the reports must cover them all.
func TestReportsOfLongAccountsFitInARequest(t *testing.T) {
	const accounts, largestRequest = 1600, 1 << 20
	c := newCluster(t, 1, 2, ReportPage)
	s := c.shards[1]
	for i := range accounts {
		s.tx().Charge(Namespace(fmt.Sprint(i, strings.Repeat("x", 8000))), Amounts{1})
	}
	reported := map[string]bool{}
	for more := true; more; {
		m := c.prepare(s, true)
		round := m.round
		if size := proto.Size(round.Report); size > largestRequest {
			t.Fatalf("a report has %d bytes", size)
		}
		for _, a := range round.Report.Accounts {
			reported[a.Account] = true
		}
		m, _ = c.record(m)
		more = c.accept(m).More
	}
	if len(reported) != accounts {
		t.Fatalf("%d of the %d accounts were reported", len(reported), accounts)
	}
}

package hosts

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

func (f *fleet) report(holder int, kinds ...string) {
	_, err := f.watch.Heartbeat(f.Context(), &api.HeartbeatRequest{Holder: f.holders[holder], Problems: kinds})
	f.check(err)
}

func (f *fleet) problems() string {
	var all []string
	for _, p := range f.watch.Problems() {
		all = append(all, p.What)
	}
	return strings.Join(all, "; ")
}

func TestAnAgentsProblemsLastWhileItReportsThem(t *testing.T) {
	f := newFleet(t, 8)
	f.pass(interval, 0)
	for holder := range 7 {
		f.report(holder, "agent_disk_low", "agent_disk_low")
	}
	f.report(7, "made up", "made up too")
	f.same(f.problems(), `agent_disk_low is reported by the agent on "h0", "h1", "h2", "h3", "h4" and 2 more; `+
		`agent_other is reported by the agent on "h7"`)

	// All but the first say that they are well. That one falls silent, and is then a suspect instead.
	f.pass(interval, 1)
	f.same(f.problems(), `agent_disk_low is reported by the agent on "h0"`)
	f.pass(2*time.Minute, 1)
	f.same(f.problems(), "")
}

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

// gc resume waits for such a volume, so only its own agent or a fence may end the report.
func TestAVolumeStaysAtRiskThroughSilenceAndFailover(t *testing.T) {
	f := newFleet(t, 4)
	f.pass(interval, 0)
	want := func(hosts string) {
		t.Helper()
		got, err := f.watch.VolumesAtRisk()
		f.check(err)
		f.same(got, hosts)
	}
	f.report(0, atRiskKind)
	f.pass(2*time.Minute, 1)
	want(`"h0"`)
	f.failOver()
	want(`"h0"`)
	f.same(f.problems(), `agent_volume_at_risk is reported by the agent on "h0"`)
	f.report(0, atRiskKind)
	f.pass(interval, 1)
	f.report(0)
	want("")
	f.report(0, atRiskKind)
	_, err := f.shard.FenceHost(f.Context(), &api.FenceHostRequest{Holder: f.holders[0], Reason: "it is off"})
	f.check(err)
	want("")
}

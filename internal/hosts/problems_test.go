package hosts

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/lab/knownbug"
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

// Two agents on one machine have one holder, and so does a command that sends heartbeats while an agent is stopped.
func TestOnlyALaterHeartbeatOfItsSenderWithdrawsAReport(t *testing.T) {
	f := newFleet(t, 4)
	f.pass(interval, 0)
	send := func(sender, sequence uint64, wantAtRisk string, kinds ...string) {
		t.Helper()
		_, err := f.watch.Heartbeat(f.Context(), &api.HeartbeatRequest{Holder: f.holders[0], Sender: sender, Sequence: sequence, Problems: kinds})
		f.check(err)
		got, err := f.watch.VolumesAtRisk()
		f.check(err)
		f.same(got, wantAtRisk)
	}
	const first, second, command = 1, 2, 0
	send(first, 10, `"h0"`, atRiskKind)
	send(second, 11, `"h0"`)
	send(command, 0, `"h0"`)
	send(first, 20, `"h0"`, atRiskKind)
	send(first, 12, `"h0"`, atRiskKind) // This one and the next are late.
	send(first, 15, `"h0"`)
	f.failOver()
	send(second, 21, `"h0"`, atRiskKind)
	send(second, 22, `"h0"`)
	send(first, 23, "")

	// A recovery ends the reports, and they do not come back with the next one.
	send(first, 30, `"h0"`, atRiskKind)
	f.check(f.watch.arbiter.Do(f.Context(), arbiter.Grant, registry.UnwatchAll))
	send(second, 31, `"h0"`, atRiskKind)
	send(second, 32, "")
}

// An agent of an earlier version names no sender, and a leader of that version stores none.
func TestACommandsHeartbeatWithdrawsNoReportOfAnEarlierVersion(t *testing.T) {
	for name, withdrawal := range map[string]*api.HeartbeatRequest{
		"TheSameAgent":    {},
		"AnUpgradedAgent": {Agent: true, Sender: 1, Sequence: 10},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 4)
			f.pass(interval, 0)
			send := func(req *api.HeartbeatRequest, wantAtRisk string) {
				t.Helper()
				req.Holder = f.holders[0]
				_, err := f.watch.Heartbeat(f.Context(), req)
				f.check(err)
				got, err := f.watch.VolumesAtRisk()
				f.check(err)
				f.same(got, wantAtRisk)
			}
			send(&api.HeartbeatRequest{Problems: []string{atRiskKind}}, `"h0"`)
			send(&api.HeartbeatRequest{Sender: 3}, `"h0"`)
			send(withdrawal, "")
		})
	}
}

// The heartbeats of an earlier version's command look just like those of its agent.
func TestAnEarlierVersionsCommandWithdrawsNoReportOfItsAgent(t *testing.T) {
	bug := knownbug.Open(t, "older-report-withdrawn")
	f := newFleet(t, 4)
	f.pass(interval, 0)
	agent := &api.HeartbeatRequest{Holder: f.holders[0], Problems: []string{atRiskKind}}
	command := &api.HeartbeatRequest{Holder: f.holders[0]}
	for _, req := range []*api.HeartbeatRequest{agent, command} {
		_, err := f.watch.Heartbeat(f.Context(), req)
		f.check(err)
	}
	atRisk, err := f.watch.VolumesAtRisk()
	f.check(err)
	if len(atRisk) == 0 {
		bug.Fatalf("the agent's report is gone")
	}
}

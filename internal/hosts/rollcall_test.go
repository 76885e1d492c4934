package hosts

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog/registry"
)

func withoutDetails(hosts string) string {
	return regexp.MustCompile(` \(.*?\)`).ReplaceAllString(hosts, "")
}

func TestARollCallWaitsForEveryAgentThatIsNotFenced(t *testing.T) {
	f := newFleet(t, 4)
	beat := func(holder int, answer uint64, problems ...string) (rollCall uint64) {
		t.Helper()
		reply, err := f.watch.Heartbeat(f.Context(), &api.HeartbeatRequest{Holder: f.holders[holder], Agent: true, RollCall: answer, Problems: problems})
		f.check(err)
		return reply.RollCall
	}
	want := func(version uint64, hosts string) {
		t.Helper()
		got, err := f.watch.UncheckedHosts([]uint64{1, version})
		f.check(err)
		f.same(withoutDetails(got), hosts)
	}
	beat(0, 0)
	beat(1, 0)
	f.pass(2*time.Minute, 2)
	f.check(f.watch.arbiter.Do(f.Context(), arbiter.Background, registry.UnwatchAll)) // as in a forced start
	want(1, `"h0", "h1"`)

	first := beat(0, 0)
	want(1, `"h0", "h1"`)
	beat(0, first, atRiskKind)
	want(1, `"h0", "h1"`)
	beat(0, first)
	want(1, `"h1"`)
	_, err := f.shard.FenceHost(f.Context(), &api.FenceHostRequest{Holder: f.holders[1], Reason: "it is off"})
	f.check(err)
	want(1, "")

	// An answer does not count after another recovery, or for another leader.
	want(2, `"h0"`)
	second := beat(0, first)
	want(2, `"h0"`)
	f.failOver()
	want(2, `"h0"`)
	third := beat(0, second)
	want(2, `"h0"`)
	beat(0, third)
	want(2, "")
}

func (f *fleet) send(req *api.HeartbeatRequest) (rollCall uint64) {
	req.Holder = f.holders[0]
	reply, err := f.watch.Heartbeat(f.Context(), req)
	f.check(err)
	return reply.RollCall
}

func (f *fleet) unchecked() string {
	hosts, err := f.watch.UncheckedHosts([]uint64{1})
	f.check(err)
	return hosts
}

// The guide for hosts has a command send heartbeats while an agent is stopped. One of an earlier version names no sender.
func TestARollCallWaitsForAnAgentWhileACommandSendsItsHeartbeats(t *testing.T) {
	for _, sender := range []uint64{2, 0} {
		f := newFleet(t, 1)
		f.send(&api.HeartbeatRequest{Agent: true, Sender: 1})
		f.send(&api.HeartbeatRequest{Sender: sender})
		f.same(withoutDetails(f.unchecked()), `"h0"`)
	}
}

func TestARollCallWaitsForASilentAgentThatSharesItsHolder(t *testing.T) {
	f := newFleet(t, 1)
	f.send(&api.HeartbeatRequest{Agent: true, Sender: 1})
	f.same(withoutDetails(f.unchecked()), `"h0"`)
	rollCall := f.send(&api.HeartbeatRequest{Agent: true, Sender: 2})
	f.send(&api.HeartbeatRequest{Agent: true, Sender: 2, RollCall: rollCall})
	f.same(f.unchecked(), `"h0" (1 of its 2 agents)`) // the holder lives, so it is not offered for a fence
	f.send(&api.HeartbeatRequest{Agent: true, Sender: 1, RollCall: rollCall})
	f.same(f.unchecked(), "")
}

// The host may be running under a later holder, which must not be the one that is fenced.
func TestARollCallNamesTheHolderThatItWaitsFor(t *testing.T) {
	f := newFleet(t, 1)
	f.send(&api.HeartbeatRequest{Agent: true, Sender: 1})
	f.same(f.unchecked(), fmt.Sprintf(`"h0" (holder %s)`, f.holders[0]))
}

package hosts

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestASalvageWaitsForAnAgentThatTakesNoTicket(t *testing.T) {
	f := newFleet(t, 3)
	f.pass(interval, 0)
	group := uint64(1)
	wantSilent := func(wentBack bool, want string) {
		t.Helper()
		verdict, err := f.shard.Jobs().ReportDoubt(f.Context(), &api.ReportDoubtRequest{Group: group, WentBack: wentBack})
		f.check(err)
		var hosts []string
		for _, silent := range verdict.Silent {
			hosts = append(hosts, strings.Split(silent, `"`)[1])
		}
		f.same(strings.Join(hosts, " "), want)
	}
	for _, holder := range f.holders[:2] {
		_, err := f.watch.Heartbeat(f.Context(), &api.HeartbeatRequest{Holder: holder, Agent: true})
		f.check(err)
	}
	wantSilent(false, "")
	wantSilent(true, "h0 h1")
	f.pass(interval, 0) // These heartbeats could be a command's.
	f.failOver()
	wantSilent(true, "h0 h1")

	_, err := f.shard.Fences().FenceHost(f.Context(), &api.FenceHostRequest{Holder: f.holders[0], Reason: "it is off"})
	f.check(err)
	_, err = f.shard.Jobs().TakeTicket(f.Context(), &api.TakeTicketRequest{Token: ids.TokenAt(f.Wall().UnixMilli(), 0, 1).String(), Holder: f.holders[1]})
	f.check(err)
	wantSilent(true, "")
	group++
	wantSilent(true, "h1")
}

package test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local"
)

// callsAnswered returns how many calls of a method a node has answered, with or without an error.
func (w *world) callsAnswered(node *local.Process, method string) (calls int) {
	reply, err := http.Get(node.URL + "/metrics")
	w.check(err)
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	w.check(err)
	counts := regexp.MustCompile(`tidemark_call_seconds_count\{method="` + method + `".*\} (\d+)`)
	for _, match := range counts.FindAllSubmatch(text, -1) {
		count, err := strconv.Atoi(string(match[1]))
		w.check(err)
		calls += count
	}
	return calls
}

func TestRelayedHeartbeatsShareCallsAndEachGetsItsOwnAnswer(t *testing.T) {
	t.Parallel()
	const hosts = 40
	w := enter(t, startCluster(t, 3, 1, time.Hour))
	holders := make([]string, hosts)
	for i := range holders {
		holders[i] = w.register(fmt.Sprint("host", i), "boot").ID()
		ask(w, w.sdk.Raw().Heartbeat, &api.HeartbeatRequest{Holder: holders[i]})
	}
	ask(w, w.sdk.Raw().FenceHost, &api.FenceHostRequest{Holder: holders[0], Reason: "a test", EvenIfAlive: true})
	holders[1] = "nonsense"

	leader, relay := w.leadingNode(0), w.cluster.Nodes()[0]
	if relay == leader {
		relay = w.cluster.Nodes()[1]
	}
	service := api.NewRepositoryServiceClient(http.DefaultClient, relay.URL)
	atLeader := func() int { return w.callsAnswered(leader, "Heartbeat") + w.callsAnswered(leader, "HearHosts") }
	before := atLeader()
	var calls sync.WaitGroup
	for i, holder := range holders {
		calls.Go(func() {
			want := map[int]api.Reason{0: api.HolderFenced, 1: api.InvalidArgument}[i]
			reply, err := service.Heartbeat(w.ctx, &api.HeartbeatRequest{Holder: holder, Beat: uint64(100 + i)})
			if api.ReasonOf(err) != want || err == nil && reply.IntervalMs == 0 {
				t.Errorf("heartbeat %d got {%v} and %v", i, reply, err)
			}
		})
	}
	calls.Wait()
	if relayed := atLeader() - before; relayed > hosts/2 {
		t.Errorf("%d heartbeats cost the leader %d calls", hosts, relayed)
	}
	beats := map[string]uint64{}
	for _, h := range ask(w, w.sdk.Raw().ListHolders, &api.ListHoldersRequest{}).Holders {
		beats[h.Id] = h.Beat
	}
	for i := 2; i < hosts; i++ {
		if beats[holders[i]] != uint64(100+i) {
			t.Errorf("shard 0 has heard beat %d of holder %d", beats[holders[i]], i)
		}
	}
}

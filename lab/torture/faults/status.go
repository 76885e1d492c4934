package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/lab/torture/history"
	"github.com/tidemark/tidemark/lab/torture/workload"
)

// A report is what a node says of its replicas, by shard.
type report struct {
	Hosted map[int]struct {
		ID    uint64
		Ready bool
	}
	Members map[int]struct{ Voters, Learners map[uint64]string }
}

// directURL reaches a node past its proxy.
func (p *process) directURL() string {
	scheme, _, _ := strings.Cut(p.URL, ":")
	return scheme + "://" + p.Listen
}

// ask returns a node's report as it sent it. It goes past the proxy.
func (in *Injector) ask(ctx context.Context, n *process) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.directURL()+"/cluster/status", nil)
	if err != nil {
		return nil, err
	}
	response, err := in.users.HTTP().Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// caughtUp reports whether a node has every replica that it should, and all are ready.
func (in *Injector) caughtUp(ctx context.Context, n *process) bool {
	var r report
	text, err := in.ask(ctx, n)
	if err == nil {
		err = json.Unmarshal(text, &r)
	}
	// A node with an empty disk learns the members of one shard after another.
	if err != nil || len(r.Members) < in.currentUsers().Shards() {
		return false
	}
	for shard, members := range r.Members {
		for _, url := range members.Voters {
			if url == n.URL && !r.Hosted[shard].Ready {
				return false
			}
		}
	}
	return true
}

// whyRecovering says why the cluster is not at full strength, or "" if it is: each
// shard has all its voters, on nodes that exist, past the start gate and caught up.
func (in *Injector) whyRecovering(ctx context.Context) string {
	if len(in.databases) > 0 {
		return in.unready(ctx)
	}
	nodes := in.live()
	reports := map[string]report{}
	for _, n := range nodes {
		var r report
		text, err := in.ask(ctx, n)
		if err == nil {
			err = json.Unmarshal(text, &r)
		}
		if err != nil {
			return fmt.Sprintf("%s gives no report: %v", n.Name, err)
		}
		reports[n.URL] = r
	}
	for _, n := range nodes {
		for shard := range in.users.Shards() {
			members := reports[n.URL].Members[shard]
			if len(members.Voters) != min(in.Replicas, len(nodes)) || len(members.Learners) > 0 {
				return fmt.Sprintf("%s says that the members of shard %d are %+v", n.Name, shard, members)
			}
			for id, url := range members.Voters {
				if replica := reports[url].Hosted[shard]; replica.ID != id || !replica.Ready {
					return fmt.Sprintf("voter %d of shard %d, at %s, has not caught up", id, shard, url)
				}
			}
		}
	}
	return ""
}

func (in *Injector) awaitRecovered(ctx context.Context) bool {
	for in.whyRecovering(ctx) != "" {
		if !clock.Sleep(ctx, 200*time.Millisecond) {
			return false
		}
	}
	return true
}

// describe says what state a stuck cluster is in.
func (in *Injector) describe() string {
	ctx := context.Background()
	text := in.whyRecovering(ctx) + "\n"
	for _, n := range in.live() {
		said, err := in.ask(ctx, n)
		if err != nil {
			said = fmt.Appendln(nil, err)
		}
		text += fmt.Sprintf("  %s: %s", n.Name, said)
	}
	return text
}

// Unattended records whether the cluster becomes healthy within the timeout, with no operator.
// Every shard must own the bucket, be collecting, and have no doubt and no loss that waits to be accepted.
func (in *Injector) Unattended(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, in.Timeout)
	defer cancel()
	e := history.Event{Op: history.Unattended, Start: in.record.Now(), Result: history.OK}
	var last *api.GetCollectorResponse
	well := func(c *api.GetCollectorResponse) bool {
		last = c
		if c.Mode != api.ShardMode_SHARD_MODE_SERVING {
			return false
		}
		owns := c.Ownership.GetState() == api.OwnershipState_OWNERSHIP_STATE_OWNER
		findings := c.Losses.GetMissingLayers() + c.Losses.GetUnaccountedObjects()
		return owns && c.Paused == "" && findings == 0
	}
	defer in.logsLost.Store(false)
	for !in.everyShard(ctx, in.users.Admin(), well) {
		if !clock.Sleep(ctx, 200*time.Millisecond) {
			e.Result = history.Failed
			e.Detail = fmt.Sprint("the faults had ended, but a shard still waits: ", last)
			break
		}
	}
	in.record.Add(e)
	return e.Result == history.OK
}

// everyShard reports whether each shard answers, and with a state that is accepted.
func (in *Injector) everyShard(ctx context.Context, admin api.AdminServiceClient, accept func(*api.GetCollectorResponse) bool) bool {
	for shard := range uint32(in.users.Shards()) {
		limited, cancel := context.WithTimeout(ctx, 3*time.Second)
		state, err := admin.GetCollector(limited, &api.GetCollectorRequest{Shard: shard})
		cancel()
		if err != nil || !accept(state) {
			return false
		}
	}
	return true
}

func (in *Injector) currentUsers() *workload.Workload {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.users
}

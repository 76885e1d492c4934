package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/clock"
)

// A report is what a node says of its replicas, by shard.
type report struct {
	Hosted map[int]struct {
		ID    uint64
		Ready bool
	}
	Members map[int]struct{ Voters, Learners map[uint64]string }
}

// ask returns a node's report as it sent it. It goes past the proxy.
func (in *Injector) ask(ctx context.Context, n *process) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	scheme, _, _ := strings.Cut(n.URL, ":")
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+"://"+n.Listen+"/cluster/status", nil)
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

// unsettled says why the cluster is not at full strength, or "" if it is: each
// shard has all its voters, on nodes that exist, past the start gate and caught up.
func (in *Injector) unsettled(ctx context.Context) string {
	if len(in.databases) > 0 {
		return in.unready(ctx)
	}
	nodes, reports := in.live(), map[string]report{}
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

func (in *Injector) awaitSettled(ctx context.Context) bool {
	for in.unsettled(ctx) != "" {
		if !clock.Sleep(ctx, 200*time.Millisecond) {
			return false
		}
	}
	return true
}

// describe says what state a stuck cluster is in.
func (in *Injector) describe() string {
	ctx := context.Background()
	text := in.unsettled(ctx) + "\n"
	for _, n := range in.live() {
		said, err := in.ask(ctx, n)
		if err != nil {
			said = fmt.Appendln(nil, err)
		}
		text += fmt.Sprintf("  %s: %s", n.Name, said)
	}
	return text
}

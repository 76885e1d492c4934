package shard_test

import (
	"context"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

var searchedSandboxes = flag.Int("sandboxes", 21_000, "among how many TestAHostsSandboxesAreFoundAmongMany looks")

// lateHosts is a list of hosts that learns of each holder only when it is asked to.
type lateHosts struct {
	shard.HostList
	all, known map[uint32]string
}

func (l lateHosts) Known(holder uint32) (string, bool) { return l.known[holder], l.known[holder] != "" }

func (l lateHosts) Of(_ context.Context, holder uint32) (string, error) {
	l.known[holder] = l.all[holder]
	return l.all[holder], nil
}

func TestAHostsSandboxesAreFoundAmongMany(t *testing.T) {
	const oneIn = 1000
	p := newPair(t)
	hosts := lateHosts{all: map[uint32]string{}, known: map[uint32]string{}}
	register := func(host string) string {
		holder := p.register(host)
		hosts.all[must(ids.ParseHolder(holder)).Number] = host
		return holder
	}
	wanted, other := register("vm-1/cli"), register("vm-10")
	var serial uint64
	for range *searchedSandboxes / oneIn {
		p.do(1, func(tx *catalog.Tx) {
			for i := range oneIn {
				serial++
				box := schema.Sandbox{ID: ids.Sandbox{Shard: 1, Serial: serial}, Generation: serial, Writer: other}
				box.Name = ids.SandboxName{Namespace: "acme", Own: fmt.Sprint(serial)}
				if i == 0 {
					box.Writer = wanted
				}
				tx.PutRow(schema.SandboxKey(serial), &box)
			}
		})
	}
	p.shards[1].KnownHosts = hosts

	began := time.Now()
	found := 0
	req := &api.ListSandboxesRequest{Host: "vm-1"}
	for more := true; more; more = req.PageToken != "" {
		page := must(p.shards[1].Sandboxes().ListShardSandboxes(t.Context(), &api.ListShardSandboxesRequest{Shard: 1, Request: req}))
		found += len(page.Sandboxes)
		req.PageToken = page.NextPageToken
	}
	t.Logf("the search took %v", time.Since(began))
	if found != *searchedSandboxes/oneIn {
		t.Errorf("it found %d", found)
	}
}

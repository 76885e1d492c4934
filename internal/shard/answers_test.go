package shard_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// When answers wait for the store, nothing may leave a shard that no ownership record names. Old
// disks could lack it, and would not notice (I15).

var errNoRecord = errors.New("the record cannot be written")

// waitForStore makes shard 0's answers wait for its record. They call await for that.
func (p *pair) waitForStore(await func() error) {
	owner := p.shards[0].Owner
	owner.WaitsForStore = func() bool { return true }
	owner.Await = func(context.Context, <-chan struct{}) error { return await() }
}

// commitAfterEachRecord returns a wait that writes the record, and then commits a change.
func (p *pair) commitAfterEachRecord(change func(*catalog.Tx)) func() error {
	return func() error {
		p.record(0)
		p.do(0, change)
		return nil
	}
}

func TestAListingOfHoldersShowsNoCommitThatTheRecordLacks(t *testing.T) {
	p := newPair(t)
	p.waitForStore(p.commitAfterEachRecord(func(tx *catalog.Tx) { must(registry.Register(tx, "unrecorded", "b")) }))
	listed := must(p.shards[0].Jobs().ListHolders(t.Context(), &api.ListHoldersRequest{Host: "unrecorded"})).Holders
	if len(listed) > 0 {
		t.Errorf("the listing has %v", listed)
	}
}

func TestAListingOfHoldsShowsNoCommitThatTheRecordLacks(t *testing.T) {
	p := newPair(t)
	hold := must(p.shards[0].AddForwarded(t.Context(), &api.AddForwardedRequest{Request: p.request("")})).Hold
	p.waitForStore(p.commitAfterEachRecord(func(tx *catalog.Tx) { tx.Release(must(ids.ParseHold(hold.Id))) }))
	req := &api.ListShardHoldsRequest{Request: &api.ListHoldsRequest{Holder: p.holder}}
	listed := must(p.shards[0].ListShardHolds(t.Context(), req)).Holds
	if len(listed) != 1 {
		t.Errorf("the listing has %v", listed)
	}
}

// listener notes what a shard tells the others on its own.
type listener struct {
	api.PeerServiceClient
	heard int
}

func (l *listener) RefuseHolder(context.Context, *api.RefuseHolderRequest) (*api.RefuseHolderResponse, error) {
	l.heard++
	return &api.RefuseHolderResponse{}, nil
}

func TestOtherShardsHearOfNoFenceThatTheRecordLacks(t *testing.T) {
	p := newPair(t)
	p.do(0, func(tx *catalog.Tx) {
		must(tx.Fence(must(ids.ParseHolder(p.holder)), ""))
	})
	s := p.shards[0]
	others := &listener{}
	s.Peers = others
	tell := func() {
		for _, c := range s.Tasks(10) {
			if c.Name == "drive fences" {
				_, _ = c.Step(t.Context())
			}
		}
	}

	p.waitForStore(func() error { return errNoRecord })
	tell()
	if others.heard != 0 {
		t.Errorf("%d messages were sent with no record", others.heard)
	}
	p.waitForStore(p.commitAfterEachRecord(func(*catalog.Tx) {}))
	others.heard = 0
	tell()
	if others.heard != 1 {
		t.Errorf("%d messages were sent for one fence", others.heard)
	}
}

// Each cold start leaves out thousands of holder numbers, and a node that starts must get past them all.
func TestHolderNumbersThatWereLeftOutTakeFewCalls(t *testing.T) {
	p := newPair(t)
	const gap = 1 << 20 // as after a hundred cold starts
	p.do(0, func(tx *catalog.Tx) { tx.State.LastHolder += gap })
	numbers := map[string]uint32{"h": must(ids.ParseHolder(p.holder)).Number}
	for i := range 600 {
		host := fmt.Sprint("host", i)
		numbers[host] = must(ids.ParseHolder(p.register(host))).Number
	}
	hosts := []string{""}
	calls := 0
	for more := true; more; calls++ {
		page := must(p.shards[0].Jobs().ListHosts(t.Context(), &api.ListHostsRequest{AfterHolder: uint32(len(hosts) - 1)}))
		hosts = append(hosts, page.Hosts...)
		more = page.More
	}
	if calls > 30 {
		t.Errorf("the list took %d calls", calls)
	}
	for host, number := range numbers {
		if hosts[number] != host {
			t.Errorf("holder %d is listed as %q, and not %q", number, hosts[number], host)
		}
	}
}

// An operator who is told that deletion is paused may go on to remove a protection. The pause must
// take effect even without the record, but is confirmed only with it.
func TestNoPauseIsConfirmedThatTheRecordLacks(t *testing.T) {
	p := newPair(t)
	p.waitForStore(func() error { return errNoRecord })
	_, err := p.shards[0].Jobs().PauseCollector(t.Context(), &api.PauseCollectorRequest{})
	if api.ReasonOf(err) != api.Unavailable || p.state(0).Pauses.Operator == "" {
		t.Errorf("with no record, pausing gave %v, and the pause is %q", err, p.state(0).Pauses.Operator)
	}
	p.waitForStore(p.commitAfterEachRecord(func(*catalog.Tx) {}))
	must(p.shards[0].Jobs().PauseCollector(t.Context(), &api.PauseCollectorRequest{}))
}

// A check that has missed a layer must find out whether another history has deleted it, also on a
// shard whose answers do not wait for the store.
func TestNoFindingIsConfirmedOnceAnotherHistoryOwnsTheBucket(t *testing.T) {
	p := newPair(t)
	owner := p.shards[0].Owner
	must(0, owner.Confirm(t.Context()))
	p.bucket.records[0].Data = []byte(recovery.Record{Epoch: "another", Number: 1 << 20}.String())
	if err := owner.Confirm(t.Context()); !errors.Is(err, schema.ErrForeign) {
		t.Errorf("confirming gave %v", err)
	}
}

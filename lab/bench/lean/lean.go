// Package lean sends the SDK's requests for the five calls of the standard workload, for less of the
// caller's CPU. It does only what a healthy cluster without TLS needs. Any call that does not succeed
// at its first try goes on through the SDK's router, under the same token.
package lean

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client/route"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/gather"
	"github.com/tidemark/tidemark/internal/ids"
)

// A Cluster is what the Clients of one process share.
type Cluster struct {
	// DistantStores gives each request to a store a connection of its own, since pipelined ones would each wait for the delays of the others.
	DistantStores bool

	life    context.Context
	nodes   []string
	leaders []atomic.Int32 // for each shard, an index of nodes
	poller  func() (*poller, error)
	stores  stores
	uploads gather.Batcher[*upload]
}

// NewCluster returns a Cluster whose background work ends with ctx.
func NewCluster(ctx context.Context, nodes []string) *Cluster {
	c := &Cluster{
		life: ctx, nodes: nodes, leaders: make([]atomic.Int32, ids.MaxShards),
		poller: sync.OnceValues(func() (*poller, error) { return startPoller(ctx) }),
		stores: stores{slots: make(chan struct{}, maxStoreConns), idle: map[string][]*storeConn{}},
	}
	c.uploads.Run = c.uploadTogether
	return c
}

// A Client has a connection of its own to each node.
type Client struct {
	*Cluster
	sdk    *route.Router
	trunks []*trunk
}

// Connect returns a Client that leaves all its other work to a router.
func (c *Cluster) Connect(ctx context.Context, sdk *route.Router) (*Client, error) {
	poller, err := c.poller()
	if err != nil {
		return nil, err
	}
	client := &Client{Cluster: c, sdk: sdk}
	for _, url := range c.nodes {
		t, err := dial(ctx, url)
		if err != nil {
			return nil, err
		}
		if err := poller.add(t); err != nil {
			return nil, err
		}
		client.trunks = append(client.trunks, t)
	}
	return client, nil
}

// send makes a call on the leader of the shard that an ID names, or of shard 0 if the ID is empty.
func send[Req, Reply any](
	ctx context.Context, c *Client, method byte, id string, req *Req, bySDK func(*route.Router, context.Context, *Req) (*Reply, error),
) (*Reply, error) {
	shard, _ := ids.ShardOf(id)
	leader := &c.leaders[shard]
	reply := new(Reply)
	try := func(method byte) (ok bool, relayedTo string) {
		return c.trunks[leader.Load()].try(ctx, method, any(req).(proto.Message), any(reply).(proto.Message))
	}
	if method == release { // All the workload's releases are unhurried.
		if ok, _ := try(ridingRelease); ok {
			return reply, nil
		}
	}
	ok, relayedTo := try(method)
	if node := slices.Index(c.nodes, relayedTo); node >= 0 {
		leader.Store(int32(node))
	}
	if ok {
		return reply, nil
	}
	return bySDK(c.sdk, ctx, req)
}

// DeleteSnapshot is as in the SDK.
func (c *Client) DeleteSnapshot(ctx context.Context, id string) error {
	_, err := send(ctx, c, deleteSnapshot, id, &api.DeleteSnapshotRequest{Snapshot: id, Undeletions: new(uint64(0))}, (*route.Router).DeleteSnapshot)
	return err
}

// A Host is a holder that is registered already.
type Host struct {
	*Client
	id        string
	ticket    []byte
	enrolment string
}

// Host returns the Host of a holder.
func (c *Client) Host(holder string) *Host { return &Host{Client: c, id: holder} }

// TakeTicket enrols the holder, if the cluster issues tickets. Call it before the Host is used.
func (h *Host) TakeTicket(ctx context.Context) error {
	topology, err := h.sdk.GetTopology(ctx, &api.GetTopologyRequest{Brief: true})
	if !topology.GetIssuesTickets() {
		return err
	}
	h.enrolment = ids.NewToken().String()
	taken, err := h.sdk.TakeTicket(ctx, &api.TakeTicketRequest{Token: h.enrolment, Holder: h.id, Journal: "the benchmark"})
	h.ticket = taken.GetTicket()
	return err
}

// WatchRollCalls asks whether the holder is called, as often as the SDK does, until ctx ends.
// A call is an error, because it means that a shard may have lost answers.
func (h *Host) WatchRollCalls(ctx context.Context) error {
	const every = 5 * time.Second
	for h.ticket != nil && clock.Sleep(ctx, every-rand.N(every/5)) {
		called, err := h.sdk.AnswerRollCall(ctx, &api.AnswerRollCallRequest{Holder: h.id, Ticket: h.ticket})
		if err != nil {
			return err
		}
		if called.RollCall != 0 {
			return errors.New("a shard may have lost its early answers, and only a run with --sdk can restore them")
		}
	}
	return nil
}

// ReturnTicket ends the enrolment, if there is one.
func (h *Host) ReturnTicket(ctx context.Context) error {
	if h.ticket == nil {
		return nil
	}
	_, err := h.sdk.ReturnTicket(ctx, &api.ReturnTicketRequest{Holder: h.id, Enrolment: h.enrolment})
	return err
}

package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/transport/mux"
	"github.com/tidemark/tidemark/lab/torture/history"
)

const (
	attemptTimeout = 3 * time.Second
	// tokenLabel lets a listed snapshot be traced to the request that made it.
	tokenLabel = "token"
)

// An Answer is a recorded attempt, with the part of its reply that is not recorded.
type Answer struct {
	history.Event
	// Stated says that a node gave the reason for the failure, and did not just fall silent.
	Stated bool
	// transfers has the presigned request for each layer that came with one.
	transfers map[string]*api.Transfer
}

// OK reports whether the call succeeded.
func (a Answer) OK() bool { return a.Result == history.OK }

// Live returns the ID of the hold or snapshot that the call made, or "" if
// there is none or it is gone already.
func (a Answer) Live() string {
	if !a.OK() || len(a.Things) != 1 || a.Things[0].Gone {
		return ""
	}
	return a.Things[0].ID
}

// A client sends each attempt to any node, leader or not, and records it.
type client struct {
	record *history.Recorder
	// transports speak HTTP/1.1 and HTTP/2.
	transports   [2]*http.Client
	movingClocks bool

	mu       sync.Mutex
	nodes    []*node
	muxConns map[string]*mux.Client // by URL
}

type node struct {
	url string
	// stubs has one for each transport, and one that uses a mux connection.
	stubs  [3]api.RepositoryServiceClient
	admin  api.AdminServiceClient
	failed time.Time
}

func newClient(record *history.Recorder, as *certs.Credential) *client {
	h2 := new(http.Protocols)
	h2.SetHTTP2(true)
	h2.SetUnencryptedHTTP2(true)
	pings := &http.HTTP2Config{SendPingTimeout: attemptTimeout, PingTimeout: attemptTimeout}
	return &client{record: record, muxConns: map[string]*mux.Client{}, transports: [2]*http.Client{
		{Transport: &http.Transport{MaxIdleConnsPerHost: 512, TLSClientConfig: as.ClientTLS()}},
		{Transport: &http.Transport{Protocols: h2, HTTP2: pings, TLSClientConfig: as.ClientTLS()}},
	}}
}

// HTTP returns a client that the nodes let in.
func (c *client) HTTP() *http.Client { return c.transports[0] }

// SetNodes says which nodes there are now.
func (c *client) SetNodes(urls []string) {
	var nodes []*node
	for _, url := range urls {
		n := &node{url: url, admin: api.NewAdminServiceClient(c.transports[0], url)}
		for i, transport := range c.transports {
			n.stubs[i] = api.NewRepositoryServiceClient(transport, url, connect.WithAcceptCompression("gzip", nil, nil))
		}
		n.stubs[2] = c.muxTo(url)
		nodes = append(nodes, n)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes = nodes
}

// muxTo returns a client that sends each call once, as the others do.
func (c *client) muxTo(url string) *mux.Client {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.muxConns[url] == nil {
		c.muxConns[url] = mux.NewClient(url, c.transports[0])
	}
	return c.muxConns[url]
}

// pick prefers a node that has not just failed, but keeps some calls going to
// those that have: a node that is cut off is the likeliest to answer wrongly.
func (c *client) pick() *node {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.nodes[rand.N(len(c.nodes))]
	for tries := 0; tries < 2 && time.Since(n.failed) < time.Second; tries++ {
		n = c.nodes[rand.N(len(c.nodes))]
	}
	return n
}

// Admin returns the operator's calls on some node.
func (c *client) Admin() api.AdminServiceClient { return c.pick().admin }

// Topology asks some node for the leader of each shard.
func (c *client) Topology(ctx context.Context) (*api.GetTopologyResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	return c.pick().stubs[0].GetTopology(ctx, &api.GetTopologyRequest{})
}

// Attempt sends a request once. The event says what to send.
func (c *client) Attempt(ctx context.Context, request history.Event) Answer {
	a := c.attempt(ctx, request)
	c.record.Add(a.Event)
	// A node learns that its clock has jumped only from the store's next reply. The
	// answer is judged like any other, but the host must ask again for its URLs.
	if c.movingClocks && a.untimely() {
		c.record.Add(history.Event{Op: history.Untimely, Start: a.Start, Node: a.Node, Result: history.Refused})
		a.Result = history.Unavailable
	}
	return a
}

// untimely reports whether the answer's URLs were signed at a time that the store may refuse.
func (a Answer) untimely() bool {
	const tolerance = 11 * time.Minute
	for _, t := range a.transfers {
		_, query, _ := strings.Cut(objectsOf(t)[0].GetUrl(), "?")
		values, _ := url.ParseQuery(query) // a malformed URL fails when it is used
		signed, err := time.Parse("20060102T150405Z", values.Get("X-Amz-Date"))
		if err == nil && time.Since(signed).Abs() > tolerance {
			return true
		}
	}
	return false
}

func (c *client) attempt(ctx context.Context, request history.Event) Answer {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	n := c.pick()
	a := Answer{Event: request}
	a.Node = n.url
	a.Start = c.record.Now()
	a.Result = history.OK
	if err := a.send(ctx, n.stubs[rand.N(len(n.stubs))]); err != nil {
		a.Result = string(api.ReasonOf(err))
		a.Detail = fmt.Sprintf("%.200s", err)
		a.Things = nil
		_, a.Stated = api.StatedReason(err)
	}
	a.End = c.record.Now()
	if !a.Answered() {
		c.mu.Lock()
		n.failed = time.Now()
		c.mu.Unlock()
	}
	return a
}

// retry repeats an attempt until it reports that it is done, or ctx ends.
func retry(ctx context.Context, attempt func() (done bool)) {
	for wait := 20 * time.Millisecond; ctx.Err() == nil && !attempt(); wait = min(2*wait, time.Second) {
		clock.Sleep(ctx, wait/2+rand.N(wait))
	}
}

func (a *Answer) send(ctx context.Context, stub api.RepositoryServiceClient) (err error) {
	switch a.Op {
	case history.RegisterHost:
		r, err := stub.RegisterHost(ctx, &api.RegisterHostRequest{Host: a.Name, BootId: a.Boot})
		a.Things = []history.Thing{{ID: r.GetHolder()}}
		return err
	case history.Pin:
		request := &api.PinRequest{Token: a.Token, Holder: a.Holder, Target: &api.PinRequest_Layer{Layer: a.Layer}, Presign: rand.N(4) == 0}
		if a.Snapshot != "" {
			request.Target = &api.PinRequest_Snapshot{Snapshot: a.Snapshot}
		}
		r, err := stub.Pin(ctx, request)
		a.Things = []history.Thing{holdOf(r.GetHold())}
		a.takeChain(r.GetChain())
		return err
	case history.AddLayers:
		request := &api.AddLayersRequest{Token: a.Token, Holder: a.Holder, Parent: a.Layer, Presign: true}
		for _, s := range a.Specs {
			request.Layers = append(request.Layers, declare(s))
		}
		r, err := stub.AddLayers(ctx, request)
		a.Things = []history.Thing{holdOf(r.GetHold())}
		a.Layers = a.take(r.GetLayers())
		return err
	case history.Publish:
		r, err := stub.Publish(ctx, &api.PublishRequest{Token: a.Token, Holder: a.Holder, Head: a.Layer, Uploaded: a.Uploaded,
			Namespace: a.Name, Labels: map[string]string{tokenLabel: a.Token}, Writer: a.Writer, Step: a.Step})
		a.Things = []history.Thing{snapshotOf(r.GetSnapshot())}
		return err
	case history.GetSnapshot:
		r, err := stub.GetSnapshot(ctx, &api.GetSnapshotRequest{Snapshot: a.Snapshot})
		a.Things = []history.Thing{snapshotOf(r.GetSnapshot())}
		a.takeChain(r.GetChain())
		return err
	case history.GetLayer:
		r, err := stub.GetLayer(ctx, &api.GetLayerRequest{Layer: a.Layer})
		if err == nil {
			a.Layers = a.take([]*api.Layer{r.GetLayer()})
		}
		return err
	case history.Seal:
		_, err = stub.Seal(ctx, &api.SealRequest{Layer: a.Layer, Uploaded: a.Uploaded})
	case history.Release:
		_, err = stub.Release(ctx, &api.ReleaseRequest{Hold: a.Hold})
	case history.DeleteSnapshot:
		_, err = stub.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: a.Snapshot})
	case history.FenceHost:
		_, err = stub.FenceHost(ctx, &api.FenceHostRequest{Holder: a.Holder, Reason: "torture"})
	default:
		size := []int32{0, 7, 1000}[rand.N(3)]
		for page := ""; ; {
			page, err = a.listPage(ctx, stub, size, page)
			if err != nil || page == "" {
				return err
			}
		}
	}
	return err
}

// listPage adds a page of a listing to the answer, and returns the next one's token.
func (a *Answer) listPage(ctx context.Context, stub api.RepositoryServiceClient, size int32, page string) (string, error) {
	switch a.Op {
	case history.ListHolds:
		r, err := stub.ListHolds(ctx, &api.ListHoldsRequest{Holder: a.Holder, PageSize: size, PageToken: page})
		for _, h := range r.GetHolds() {
			a.Things = append(a.Things, holdOf(h))
		}
		return r.GetNextPageToken(), err
	case history.ListSnapshots:
		r, err := stub.ListSnapshots(ctx, &api.ListSnapshotsRequest{Namespace: a.Name, WithMissing: true, PageSize: size, PageToken: page})
		for _, s := range r.GetSnapshots() {
			a.Things = append(a.Things, snapshotOf(s))
		}
		return r.GetNextPageToken(), err
	default:
		r, err := stub.ListHolders(ctx, &api.ListHoldersRequest{Host: a.Name, PageSize: size, PageToken: page})
		for _, h := range r.GetHolders() {
			a.Things = append(a.Things, history.Thing{ID: h.Id, Token: h.BootId, Owner: h.Host, Gone: h.Fenced})
		}
		return r.GetNextPageToken(), err
	}
}

func holdOf(h *api.Hold) history.Thing {
	return history.Thing{ID: h.GetId(), Token: h.GetToken(), Owner: h.GetHolder(), Layer: h.GetLayer(), Gone: h.GetReleased()}
}

func snapshotOf(s *api.Snapshot) history.Thing {
	return history.Thing{ID: s.GetId(), Token: s.GetLabels()[tokenLabel], Owner: s.GetNamespace(), Layer: s.GetHead(), Gone: s.GetDeleted()}
}

// take converts layers for the record, and keeps their presigned requests.
func (a *Answer) take(layers []*api.Layer) (out []history.Layer) {
	a.transfers = map[string]*api.Transfer{}
	for _, l := range layers {
		a.transfers[l.GetId()] = l.GetTransfer()
		out = append(out, history.Layer{ID: l.GetId(), Parent: l.GetParent(), Key: l.GetKey(),
			Spec:  history.Spec{Kind: l.GetSpec().GetKind(), Size: l.GetSpec().GetSize(), SHA256: l.GetSpec().GetSha256()},
			State: strings.ToLower(strings.TrimPrefix(l.GetState().String(), "LAYER_STATE_"))})
	}
	return out
}

func (a *Answer) takeChain(chain []*api.Layer) {
	for _, l := range a.take(chain) {
		a.Chain = history.Extend(a.Chain, l)
	}
}

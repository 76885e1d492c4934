package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// A fault stands between the client and a fake node or store. It reports
// whether it dealt with the request; serve is what would have happened.
type fault func(r request) bool

type request struct {
	node  int // -1 for the store
	name  string
	w     http.ResponseWriter
	r     *http.Request
	serve http.Handler
}

// loseReply lets the request take effect and then breaks the connection.
func (r request) loseReply() bool {
	r.serve.ServeHTTP(httptest.NewRecorder(), r.r)
	panic(http.ErrAbortHandler)
}

// hang says nothing until the client goes away.
func (r request) hang() bool {
	_, _ = io.Copy(io.Discard, r.r.Body)
	<-r.r.Context().Done()
	panic(http.ErrAbortHandler)
}

func (r request) refuse(reason api.Reason) bool {
	_ = connect.NewErrorWriter().Write(r.w, r.r, api.Errorf(reason, "injected"))
	return true
}

// A fake is three nodes with one shard and a store. It keeps the contract of
// tokens, and little else.
type fake struct {
	api.UnimplementedRepositoryServiceHandler
	nodes     []*httptest.Server
	store     *httptest.Server
	newServer func(http.Handler) *httptest.Server

	mu        sync.Mutex
	fault     fault
	leader    int
	seen      map[string][]int // the nodes that got each kind of request
	holds     map[string]*api.Hold
	snapshots map[string]*api.Snapshot
	objects   map[string][]byte
	signature int // URLs with another one have expired

	renewAfter time.Duration
	shardDown  bool            // for GetHold
	inDoubt    map[string]bool // the holds that a forced start has lost, while deletion is paused
}

var content = bytes.Repeat([]byte("tidemark"), 10_000)

const snapshot = "s0-fake"

func start(t *testing.T) (*fake, *client.Client, *client.Host) {
	return startOn(t, httptest.NewServer, nil)
}

// startOn is start with other servers, and the HTTP client that reaches them.
func startOn(t *testing.T, newServer func(http.Handler) *httptest.Server, reach *http.Client) (*fake, *client.Client, *client.Host) {
	f := &fake{
		newServer: newServer,
		seen:      map[string][]int{}, holds: map[string]*api.Hold{}, snapshots: map[string]*api.Snapshot{},
		objects: map[string][]byte{"/stored": content},
	}
	_, service := api.NewRepositoryServiceHandler(f, connect.WithReadMaxBytes(1<<20))
	for i := range 3 {
		f.nodes = append(f.nodes, f.listen(t, i, service))
	}
	f.store = f.listen(t, -1, http.HandlerFunc(f.serveStore))
	c, err := client.New(client.Config{Nodes: []string{f.nodes[1].URL}, NodeHTTP: reach, StoreHTTP: reach})
	check(t, err)
	t.Cleanup(func() {
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		_ = c.Close(ctx)
	})
	// From here on the client knows the leader, and the first probe is over.
	eventually(t, "the client finds the leader", func() bool {
		_, err := c.Register(t.Context(), "host", "boot")
		return err == nil && f.count("GetTopology") > 0 && slices.Contains(f.where("RegisterHost"), 0)
	})
	return f, c, c.Host("h0-fake")
}

func (f *fake) listen(t *testing.T, node int, serve http.Handler) *httptest.Server {
	s := f.newServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := path.Base(r.URL.Path)
		if node < 0 {
			name = r.Method
		}
		f.mu.Lock()
		f.seen[name] = append(f.seen[name], node)
		fault := f.fault
		leader := f.leader
		f.mu.Unlock()
		if node >= 0 && node != leader && name != "GetTopology" {
			w.Header().Set(api.LeaderHeader, f.nodes[leader].URL)
		}
		if fault == nil || !fault(request{node, name, w, r, serve}) {
			serve.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(func() { s.CloseClientConnections(); s.Close() })
	return s
}

func (f *fake) with(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

func (f *fake) inject(fault fault) { f.with(func() { f.fault = fault }) }

// injectFirst applies a fault to the first n requests of one kind.
func (f *fake) injectFirst(n int, name string, fault fault) {
	f.inject(func(r request) bool { return r.name == name && f.count(name) <= n && fault(r) })
}

func (f *fake) where(name string) (nodes []int) {
	f.with(func() { nodes = slices.Clone(f.seen[name]) })
	return nodes
}

func (f *fake) count(name string) int { return len(f.where(name)) }

func (f *fake) countHolds() (granted, active int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, h := range f.holds {
		if !h.Released {
			active++
		}
	}
	return len(f.holds), active
}

func (f *fake) releaseAll() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, h := range f.holds {
		h.Released = true
	}
}

func (f *fake) grant(token string, presign bool, specs map[string]*api.LayerSpec, keys ...string) (*api.Hold, []*api.Layer) {
	f.mu.Lock()
	defer f.mu.Unlock()
	id := "p0-" + token
	if f.holds[id] == nil {
		f.holds[id] = &api.Hold{}
	}
	hold := &api.Hold{Id: id, Layer: "l0-" + keys[len(keys)-1], Token: token, Released: f.holds[id].Released}
	var layers []*api.Layer
	for _, key := range keys {
		l := &api.Layer{Id: "l0-" + key, Spec: specs[key]}
		if presign {
			l.Transfer = &api.Transfer{Url: fmt.Sprintf("%s/%s?signature=%d", f.store.URL, key, f.signature)}
		}
		layers = append(layers, l)
	}
	return hold, layers
}

func (f *fake) Pin(_ context.Context, req *api.PinRequest) (*api.PinResponse, error) {
	hold, chain := f.grant(req.Token, req.Presign, map[string]*api.LayerSpec{"stored": client.Bytes("disk", content).Spec}, "stored")
	return &api.PinResponse{Hold: hold, Chain: chain, Renewal: f.renewal()}, nil
}

func (f *fake) renewal() *api.Renewal {
	f.mu.Lock()
	defer f.mu.Unlock()
	return &api.Renewal{AfterMs: f.renewAfter.Milliseconds(), Proof: []byte("proof")}
}

func (f *fake) GetHold(ctx context.Context, req *api.GetHoldRequest) (*api.GetHoldResponse, error) {
	var known, lost, shardDown bool
	f.with(func() {
		known = f.holds[req.Hold] != nil
		lost = f.inDoubt[req.Hold]
		shardDown = f.shardDown || lost
	})
	if !known {
		return &api.GetHoldResponse{Hold: &api.Hold{Id: req.Hold, Released: true}}, nil
	}
	if shardDown && string(req.Proof) != "proof" {
		return nil, api.Errorf(api.Unavailable, "no shard, and no proof")
	}
	pinned, err := f.Pin(ctx, &api.PinRequest{Token: strings.TrimPrefix(req.Hold, "p0-"), Presign: true})
	pinned.Hold.Released = pinned.Hold.Released && !shardDown
	return &api.GetHoldResponse{Hold: pinned.Hold, Chain: pinned.Chain, Renewal: pinned.Renewal, Unconfirmed: shardDown, Lost: lost}, err
}

func (f *fake) AddLayers(_ context.Context, req *api.AddLayersRequest) (*api.AddLayersResponse, error) {
	specs := map[string]*api.LayerSpec{}
	var keys []string
	for _, spec := range req.Layers {
		specs[spec.Kind] = spec
		keys = append(keys, spec.Kind)
	}
	hold, layers := f.grant(req.Token, req.Presign, specs, keys...)
	return &api.AddLayersResponse{Hold: hold, Layers: layers}, nil
}

func (f *fake) Release(_ context.Context, req *api.ReleaseRequest) (*api.ReleaseResponse, error) {
	f.with(func() { f.holds[req.Hold].Released = true })
	return &api.ReleaseResponse{}, nil
}

func (f *fake) Publish(_ context.Context, req *api.PublishRequest) (*api.PublishResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.snapshots[req.Token] == nil {
		f.snapshots[req.Token] = &api.Snapshot{}
	}
	return &api.PublishResponse{Snapshot: &api.Snapshot{Id: "s0-" + req.Token, Deleted: f.snapshots[req.Token].Deleted}}, nil
}

// ListSnapshots has five pages, of which only the odd ones have a snapshot.
func (f *fake) ListSnapshots(_ context.Context, req *api.ListSnapshotsRequest) (*api.ListSnapshotsResponse, error) {
	page, _ := strconv.Atoi(req.PageToken)
	resp := &api.ListSnapshotsResponse{}
	if page%2 == 1 {
		resp.Snapshots = []*api.Snapshot{{Id: req.PageToken}}
	}
	if page < 4 {
		resp.NextPageToken = strconv.Itoa(page + 1)
	}
	return resp, nil
}

func (f *fake) RegisterHost(context.Context, *api.RegisterHostRequest) (*api.RegisterHostResponse, error) {
	return &api.RegisterHostResponse{Holder: "h0-fake"}, nil
}

func (f *fake) GetTopology(context.Context, *api.GetTopologyRequest) (*api.GetTopologyResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return &api.GetTopologyResponse{
		Nodes:   []string{f.nodes[0].URL, f.nodes[1].URL, f.nodes[2].URL},
		Leaders: []string{f.nodes[f.leader].URL},
	}, nil
}

func (f *fake) serveStore(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	f.mu.Lock()
	object, exists := f.objects[r.URL.Path]
	expired := r.URL.Query().Get("signature") != strconv.Itoa(f.signature)
	if r.Method == http.MethodPut && err == nil && !exists && !expired {
		f.objects[r.URL.Path] = body
	}
	f.mu.Unlock()
	switch {
	case expired:
		w.WriteHeader(http.StatusForbidden)
	case r.Method == http.MethodPut && exists:
		w.WriteHeader(http.StatusPreconditionFailed)
	case r.Method == http.MethodGet && !exists:
		w.WriteHeader(http.StatusNotFound)
	case r.Method == http.MethodGet:
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(object))
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func within(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

// patient is the context of a call that should succeed.
func patient(t *testing.T) context.Context { return within(t, 30*time.Second) }

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for ctx := patient(t); !holds(); time.Sleep(5 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

package peers

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/security/permit"
	"github.com/tidemark/tidemark/internal/server/readers"
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/cache"
)

const fileSize = 12 << 20

var layerID = ids.Layer{Serial: 7}

// A fleet is one layer in a store, its shard's board, and the hosts' authority.
type fleet struct {
	*testing.T
	file, object []byte
	layer        *api.Layer
	board        atomic.Pointer[readers.Board]
	authority    string
	silence      time.Duration // of the hosts that are started
	sent         atomic.Int64  // by the store
	damage       atomic.Int64  // reports of it
}

func (f *fleet) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func newFleet(t *testing.T) *fleet {
	f := &fleet{T: t, file: make([]byte, fileSize), authority: t.TempDir(), silence: relayPatience}
	f.board.Store(&readers.Board{})
	f.check(certs.Init(f.authority))
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.file)
	scratch := func() (layer.Scratch, error) { return os.CreateTemp(t.TempDir(), "") }
	built, err := layer.Builder{NewScratch: scratch}.Build(t.Context(),
		layer.Input{Name: "disk", Size: fileSize, Data: bytes.NewReader(f.file), Whole: true, Extents: []layer.Extent{{Length: fileSize}}})
	f.check(err)
	f.object = make([]byte, built.Size)
	_, err = built.ReadAt(f.object, 0)
	f.check(err)
	f.layer = &api.Layer{Id: layerID.String(), Spec: &api.LayerSpec{Kind: built.Kind, Size: built.Size}}
	return f
}

func (f *fleet) issue(role certs.Role, name string) *certs.Credential {
	path := filepath.Join(f.TempDir(), "credential.pem")
	_, err := certs.Issue(f.authority, certs.Order{Role: role, Name: name}, path)
	f.check(err)
	credential, err := certs.Load(path)
	f.check(err)
	return credential
}

// A host is a Swarm with a cache, and is its own hold on the fleet's layer.
type host struct {
	*fleet
	*Swarm
	cache            *cache.Cache
	chain            *cache.Chain
	stopServing      func()
	lies, isReleased atomic.Bool
}

func (h *host) Chain() []*api.Layer { return []*api.Layer{h.layer} }

func (h *host) ReportDamage(context.Context, int) {
	if !h.lies.Load() {
		h.damage.Add(1)
	}
}

func (h *host) ReadRange(_ context.Context, _ int, p []byte, offset int64) error {
	if h.isReleased.Load() {
		return client.ErrReleased
	}
	copy(p, h.object[offset:])
	if h.lies.Load() {
		clear(p)
		return nil
	}
	h.sent.Add(int64(len(p)))
	return nil
}

func (h *host) FindPeers(_ context.Context, req *api.FindPeersRequest) (*api.FindPeersResponse, error) {
	board := h.board.Load()
	key, age := board.Signer().Key()
	signed := board.Signer().Sign(permit.Permit{Credential: h.o.Credential.ID, Address: req.Address, Layers: req.Layers})
	reply := &api.FindPeersResponse{Key: key, KeyAgeMs: age.Milliseconds(), Permit: signed, Readers: []*api.LayerReaders{{}}}
	for _, other := range board.Join(layerID, readers.Reader{Machine: req.Address, Address: req.Address}) {
		reply.Readers[0].Peers = append(reply.Readers[0].Peers, uint32(len(reply.Peers)))
		reply.Peers = append(reply.Peers, &api.HostPeer{Address: other.Address})
	}
	return reply, nil
}

func (f *fleet) listen() net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	f.check(err)
	f.Cleanup(func() { listener.Close() })
	return listener
}

// startHost returns a host that has opened the layer, and has been told its other readers.
func (f *fleet) startHost() *host {
	listener := f.listen()
	log := slog.New(slog.DiscardHandler)
	o := Options{Address: listener.Addr().String(), Rate: 1 << 30, Credential: f.issue(certs.Host, "host")}
	h := &host{fleet: f, Swarm: New(o, log)}
	h.patience = patience{f.silence, relayPatience}
	var err error
	h.cache, err = cache.Open(f.TempDir(), cache.Options{Peers: h.Swarm, NoHedging: true, Log: log})
	f.check(err)
	ctx, cancel := context.WithCancel(f.Context())
	var serving sync.WaitGroup
	serving.Go(func() { _ = h.serve(ctx, listener, h.cache) })
	h.stopServing = func() {
		cancel()
		serving.Wait()
	}
	f.Cleanup(func() {
		h.stopServing()
		h.cache.Close()
		runtime.KeepAlive(h.chain)
	})
	h.chain, err = h.cache.OpenChain(ctx, h)
	f.check(err)
	h.awaitAnswer()
	return h
}

func (h *host) awaitAnswer() {
	h.mu.Lock()
	asking := h.groups[h.layer.Id].asking
	h.mu.Unlock()
	if asking != nil {
		<-asking
	}
}

// askAgain does what a host does by itself after a while.
func (h *host) askAgain() {
	h.awaitAnswer()
	h.mu.Lock()
	h.ask(h.chain.Source, []*group{h.groups[h.layer.Id]})
	h.mu.Unlock()
	h.awaitAnswer()
}

func (h *host) readAll() {
	got := make([]byte, fileSize)
	err := h.chain.ReadAt(h.Context(), "disk", got, 0)
	if err != nil || !bytes.Equal(got, h.file) {
		h.Errorf("%s read wrong bytes, or failed: %v", h.o.Address, err)
	}
}

// wantSent allows for the indexes.
func (f *fleet) wantSent(copies float64) {
	f.Helper()
	if sent := float64(f.sent.Load()) / fileSize; sent > copies+0.1 {
		f.Errorf("the store sent the layer %.2f times", sent)
	}
}

func TestTheStoreSendsALayerOnceToACrowd(t *testing.T) {
	f := newFleet(t)
	var hosts []*host
	for range 6 {
		hosts = append(hosts, f.startHost())
	}
	for _, h := range hosts {
		h.askAgain()
	}
	var reading sync.WaitGroup
	for _, h := range hosts {
		reading.Go(h.readAll)
	}
	reading.Wait()
	f.wantSent(1)
}

func TestTheStoreSendsALayerOnceToHostsThatComeOneByOne(t *testing.T) {
	f := newFleet(t)
	for range 5 {
		f.startHost().readAll()
	}
	f.wantSent(1)
}

func TestANewRootFindsWhatOnlyTheFirstHostHasFetched(t *testing.T) {
	f := newFleet(t)
	f.startHost().readAll()
	for range 3 {
		f.startHost()
	}
	f.startHost().readAll()
	f.wantSent(1)
}

func TestAHostWithNoHoldGivesWhatItHasAndTheStoreTheRest(t *testing.T) {
	f := newFleet(t)
	last := f.startHost()
	f.check(last.chain.Prefetch(t.Context(), "disk", []layer.Extent{{Length: fileSize / 2}}, cache.Soon))
	last.isReleased.Store(true)
	next := f.startHost()
	next.readAll()
	f.wantSent(1.2)
}

func TestDeadAndSilentPeersCostOnlyTime(t *testing.T) {
	f := newFleet(t)
	dead := f.startHost()
	dead.readAll()
	dead.stopServing()
	silent := f.listen().Addr().String()
	f.board.Load().Join(layerID, readers.Reader{Machine: silent, Address: silent})
	f.silence = silence
	h := f.startHost()
	h.readAll()
	if stats := h.Stats(); stats.Failures != 2 || stats.FetchedBytes != 0 {
		t.Errorf("two dead peers gave %+v", stats)
	}
}

func TestALyingPeerIsSetAsideAndCastsNoDoubtOnTheStore(t *testing.T) {
	f := newFleet(t)
	liar := f.startHost()
	liar.lies.Store(true)
	f.check(liar.chain.Prefetch(t.Context(), "disk", []layer.Extent{{Length: fileSize}}, cache.Soon))
	honest := []*host{f.startHost(), f.startHost()}
	var reading sync.WaitGroup
	for _, h := range append(honest, honest...) {
		reading.Go(h.readAll)
	}
	reading.Wait()
	for _, h := range honest {
		if h.Stats().Failures == 0 || h.chain.Doubts(0) {
			t.Errorf("%s has %+v, and doubts the layer: %t", h.o.Address, h.Stats(), h.chain.Doubts(0))
		}
	}
	if f.damage.Load() > 0 {
		t.Error("a peer's bytes were reported as the store's damage")
	}
}

func TestARelayPassesOnNoWrongChunk(t *testing.T) {
	f := newFleet(t)
	whole := []layer.Extent{{Length: fileSize}}
	liar := f.startHost()
	liar.lies.Store(true)
	f.check(liar.chain.Prefetch(t.Context(), "disk", whole, cache.Soon))
	relay := f.startHost()
	f.check(relay.chain.Prefetch(t.Context(), "disk", whole, cache.Soon)) // which verifies nothing
	if relay.Stats().FetchedBytes < fileSize/2 {
		t.Fatalf("the liar has given only %d bytes", relay.Stats().FetchedBytes)
	}
	liar.stopServing()
	last := f.startHost()
	got := make([]byte, cache.StripeSize)
	for offset := int64(0); offset < fileSize; offset += cache.StripeSize {
		if !last.Fetch(t.Context(), f.layer.Id, got, offset) {
			t.Fatalf("the relay did not give the bytes at %d", offset)
		}
		if !bytes.Equal(got, f.object[offset:][:len(got)]) {
			t.Fatalf("the relay passed on wrong bytes at %d", offset)
		}
	}
	if relay.Stats().Failures == 0 || f.damage.Load() > 0 {
		t.Errorf("the relay has %+v, and the store has %d reports of damage", relay.Stats(), f.damage.Load())
	}
}

func TestOnlyTheStoreConfirmsBytes(t *testing.T) {
	f := newFleet(t)
	f.startHost().readAll()
	h := f.startHost()
	before, fromPeers := f.sent.Load(), h.Stats().FetchedBytes
	f.check(h.chain.Uncached().ReadRange(t.Context(), 0, make([]byte, 4096), 0))
	if f.sent.Load() != before+4096 || h.Stats().FetchedBytes != fromPeers {
		t.Errorf("the store sent %d bytes, and peers %d", f.sent.Load()-before, h.Stats().FetchedBytes-fromPeers)
	}
}

// errHungUp stands for every failure of a connection.
var errHungUp = errors.New("the connection has ended")

// request makes one request on a connection of its own.
func (f *fleet) request(to *host, as *certs.Credential, signed []byte, r request) error {
	l := dial(to.o.Address, as.HostsTLS())
	defer l.end(nil)
	r.kind, r.permit = kindCached, signed
	err := l.get(f.Context(), r, make([]byte, r.length), to.patience)
	if _, isAnswer := err.(status); err != nil && !isAnswer {
		return errHungUp
	}
	return err
}

func TestAHostServesOnlyTheBearerOfAPermit(t *testing.T) {
	f := newFleet(t)
	server := f.startHost()
	server.readAll()
	caller, other, admin := f.issue(certs.Host, "caller"), f.issue(certs.Host, "other"), f.issue(certs.Admin, "root")
	stranger := newFleet(t).issue(certs.Host, "caller")
	signer := f.board.Load().Signer()
	permitOf := func(c *certs.Credential, layer string) []byte {
		return signer.Sign(permit.Permit{Credential: c.ID, Address: server.o.Address, Layers: []string{layer}})
	}
	good := permitOf(caller, f.layer.Id)
	path := func(offset, length int64) request { return request{layer: f.layer.Id, offset: offset, length: length} }
	for _, c := range []struct {
		name   string
		as     *certs.Credential
		signed []byte
		path   request
		want   error
	}{
		{"a good permit", caller, good, path(0, 100), nil},
		{"no permit", caller, nil, path(0, 100), statusNoPermit},
		{"another's permit", other, good, path(0, 100), statusNoPermit},
		{"another layer's permit", caller, permitOf(caller, "another"), path(0, 100), statusNoPermit},
		{"an unknown layer", caller, permitOf(caller, "another"), request{layer: "another", length: 1}, statusNoPermit},
		{"no host", admin, permitOf(admin, f.layer.Id), path(0, 100), errHungUp},
		{"another cluster's host", stranger, permitOf(stranger, f.layer.Id), path(0, 100), errHungUp},
		{"bytes before the layer", caller, good, path(-1, 100), statusBadRange},
		{"bytes after the layer", caller, good, path(f.layer.Spec.Size-1, 2), statusBadRange},
		{"two stripes", caller, good, path(cache.StripeSize-1, 2), statusBadRange},
	} {
		if got := f.request(server, c.as, c.signed, c.path); got != c.want {
			t.Errorf("%s got %v, not %v", c.name, got, c.want)
		}
	}
}

func TestAHostLearnsOfANewLeaderFromItsCallers(t *testing.T) {
	f := newFleet(t)
	server := f.startHost()
	server.readAll()
	f.board.Store(&readers.Board{})
	caller := f.issue(certs.Host, "caller")
	signed := f.board.Load().Signer().Sign(permit.Permit{Credential: caller.ID, Address: server.o.Address, Layers: []string{f.layer.Id}})
	path := request{layer: f.layer.Id, length: 1}
	for deadline := time.Now().Add(time.Minute); f.request(server, caller, signed, path) != nil; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the new leader's permit is still refused")
		}
	}
}

func TestAHostHangsUpOnAnotherProtocol(t *testing.T) {
	f := newFleet(t)
	server := f.startHost()
	conn, err := tls.Dial("tcp", server.o.Address, f.issue(certs.Host, "caller").HostsTLS())
	f.check(err)
	defer conn.Close()
	_, err = io.WriteString(conn, "GET /ping HTTP/1.1\r\nHost: peer\r\n\r\n")
	f.check(err)
	if answer, _ := io.ReadAll(conn); len(answer) > 0 {
		t.Errorf("it answered %q", answer)
	}
}

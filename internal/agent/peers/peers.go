// Package peers lets hosts that read the same layer fetch its stored bytes from each other, so that the store sends
// them about once. docs/internals/peers.md describes it, and journal/fetching-from-peers.md says why it works this way.
//
// Nothing here is needed for correctness. The cache verifies every byte, and asks the store for whatever no peer gives.
package peers

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/security/permit"
	"github.com/tidemark/tidemark/volume/cache"
)

const (
	// answerPatience is for how long after the first question about a layer its prefetches wait for the answer.
	// The indexes take a round trip to the store meanwhile, so the answer is usually there first.
	answerPatience = 200 * time.Millisecond
	// askTimeout bounds a question, and leastAskInterval is the time between two about one layer.
	askTimeout       = 5 * time.Second
	leastAskInterval = 250 * time.Millisecond
	// renewAfter is when a layer that is in use is asked about again, to renew its permit and its place in the list.
	renewAfter = permit.Life / 2
)

// Options configure a Swarm.
type Options struct {
	// Address is where this host serves, as HOST:PORT. If it is empty, the Swarm does nothing.
	Address string
	// Zone names the hosts that are cheaper to fetch from.
	Zone string
	// Rate bounds the bytes that are served in a second.
	Rate int64
	// Credential is the host's. It is nil in a cluster that has none.
	Credential *certs.Credential
}

// A Finder is a hold that can ask who else reads its layers, as a *client.Hold can.
type Finder interface {
	FindPeers(context.Context, *api.FindPeersRequest) (*api.FindPeersResponse, error)
}

// A Swarm is one host's part in sharing all its layers. It implements cache.Peers, and is safe for concurrent use.
type Swarm struct {
	o        Options
	log      *slog.Logger
	self     *peer
	tls      *tls.Config // or nil
	patience patience

	fetched, served, failures atomic.Int64

	mu      sync.Mutex
	groups  map[string]*group // by layer
	peers   map[string]*peer  // by address
	sweptAt time.Time
}

// A group is the readers of one layer, as this host knows them. The Swarm's lock guards all but layer and seed.
type group struct {
	layer *api.Layer // without URLs
	seed  uint64
	// sources are the chains of this host that have the layer. They are weak, because chains are never closed.
	sources []weak.Pointer[cache.Source]
	members []*member         // in the order in which they came
	gifts   map[int64][]*gift // by stripe

	permit  []byte
	checker permit.Checker

	joinedAt, askedAt, answeredAt time.Time
	// asking is closed when the question that is under way has ended. It is nil if there is none.
	asking chan struct{}
	// isOutdated says that a host has called which the last answer did not list, or which another leader has signed for.
	isOutdated bool
}

// New returns a Swarm that shares no layer yet.
func New(o Options, log *slog.Logger) *Swarm {
	s := &Swarm{
		o: o, log: log, self: newPeer(o.Address), patience: patience{silence, sendPatience},
		groups: map[string]*group{}, peers: map[string]*peer{},
	}
	if o.Credential != nil {
		s.tls = o.Credential.HostsTLS()
		s.tls.DynamicRecordSizingDisabled = true // an answer is of no use until all of it has come
		s.tls.SessionTicketsDisabled = true
	}
	return s
}

// Stats count from New on.
type Stats struct {
	FetchedBytes, ServedBytes int64
	// Failures is how often a peer was set aside.
	Failures int64
}

// Stats returns the present counts.
func (s *Swarm) Stats() Stats { return Stats{s.fetched.Load(), s.served.Load(), s.failures.Load()} }

// Join implements cache.Peers. It asks only about the layers for which this host is not listed already.
func (s *Swarm) Join(source *cache.Source) {
	if s.o.Address == "" {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sweep()
	pointer := weak.Make(source)
	var due []*group
	for _, l := range source.Chain() {
		if l.Spec.Size <= cache.MinShared {
			continue
		}
		g := s.groups[l.Id]
		if g == nil {
			g = &group{layer: &api.Layer{Id: l.Id, Key: l.Key, Spec: l.Spec}, seed: hashOf(l.Id), gifts: map[int64][]*gift{}}
			s.groups[l.Id] = g
		}
		g.sources = slices.DeleteFunc(g.sources, func(p weak.Pointer[cache.Source]) bool { return p == pointer || p.Value() == nil })
		g.sources = append(g.sources, pointer)
		if g.asking == nil && time.Since(g.answeredAt) > renewAfter {
			g.joinedAt = time.Now()
			due = append(due, g)
		}
	}
	s.ask(source, due)
}

// sweep forgets the layers that no chain has and for which this host is no longer listed, and the peers that no layer has.
func (s *Swarm) sweep() {
	if time.Since(s.sweptAt) < time.Minute {
		return
	}
	s.sweptAt = time.Now()
	clear(s.peers)
	for id, g := range s.groups {
		if g.source() == nil && time.Since(g.askedAt) > permit.Life {
			delete(s.groups, id)
			continue
		}
		for _, m := range g.members {
			s.peers[m.address] = m.peer
		}
	}
}

// source returns the newest chain that has the layer, or nil.
func (g *group) source() *cache.Source {
	for _, pointer := range slices.Backward(g.sources) {
		if source := pointer.Value(); source != nil {
			return source
		}
	}
	return nil
}

// placeIn returns the layer's place in a chain that has it.
func (g *group) placeIn(source *cache.Source) int {
	return slices.IndexFunc(source.Chain(), func(l *api.Layer) bool { return l.Id == g.layer.Id })
}

// ask starts to ask about some layers of a chain, with one call for each shard. The caller holds the lock.
func (s *Swarm) ask(source *cache.Source, groups []*group) {
	finder, canAsk := source.Hold().(Finder)
	if !canAsk {
		return
	}
	byShard := map[ids.Shard][]*group{}
	for _, g := range groups {
		g.asking, g.askedAt, g.isOutdated = make(chan struct{}), time.Now(), false
		shard, _ := ids.ShardOf(g.layer.Id)
		byShard[shard] = append(byShard[shard], g)
	}
	for _, together := range byShard {
		go s.askShard(finder, together)
	}
}

func (s *Swarm) askShard(finder Finder, groups []*group) {
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
	defer cancel()
	req := &api.FindPeersRequest{Address: s.o.Address, Zone: s.o.Zone}
	for _, g := range groups {
		req.Layers = append(req.Layers, g.layer.Id)
	}
	reply, err := finder.FindPeers(ctx, req)
	if err != nil {
		s.log.Debug("cannot ask who else reads some layers", "error", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, g := range groups {
		close(g.asking)
		g.asking = nil
		if i < len(reply.GetReaders()) {
			s.takeAnswer(g, reply, reply.Readers[i].Peers)
		}
	}
}

// takeAnswer updates a group from a reply, given the places of its readers there.
func (s *Swarm) takeAnswer(g *group, reply *api.FindPeersResponse, places []uint32) {
	g.answeredAt = time.Now()
	g.permit = reply.Permit
	g.checker = permit.NewChecker(reply.Key, time.Duration(reply.KeyAgeMs)*time.Millisecond)
	known := map[string]*member{}
	for _, m := range g.members {
		known[m.address] = m
	}
	g.members = nil
	for _, place := range places {
		if int(place) >= len(reply.Peers) || reply.Peers[place].Address == s.o.Address {
			continue
		}
		listed := reply.Peers[place]
		m := cmp.Or(known[listed.Address], &member{peer: s.peerAt(listed.Address)})
		m.isNear = listed.Zone == s.o.Zone
		g.members = append(g.members, m)
	}
}

// peerAt returns the one peer that has an address. The caller holds the lock.
func (s *Swarm) peerAt(address string) *peer {
	if s.peers[address] == nil {
		s.peers[address] = newPeer(address)
	}
	return s.peers[address]
}

// refresh asks about a layer that is in use again, if that is due. A crowd grows fastest at first, so the
// interval doubles. A lone reader need not ask, because the next reader will call it. The caller holds the lock.
func (s *Swarm) refresh(g *group) {
	interval := renewAfter
	hasFailed := g.answeredAt.Before(g.askedAt)
	switch {
	case g.isOutdated:
		interval = leastAskInterval
	case hasFailed || len(g.members) > 0:
		interval = min(max(g.askedAt.Sub(g.joinedAt), leastAskInterval), time.Minute)
	}
	if g.asking != nil || time.Since(g.askedAt) < interval {
		return
	}
	if source := g.source(); source != nil {
		s.ask(source, []*group{g})
	}
}

// Readers implements cache.Peers.
func (s *Swarm) Readers(ctx context.Context, source *cache.Source, i int, patient bool) int {
	l := source.Chain()[i]
	if s.o.Address == "" || l.Spec.Size <= cache.MinShared {
		return 0
	}
	// A checkpoint's chain is not opened but extended. It may outlive the one that joined.
	if !s.hasSource(l.Id) {
		s.Join(source)
	}
	g := s.groupOf(ctx, l.Id, patient)
	if g == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refresh(g)
	if time.Since(g.answeredAt) > permit.Life {
		return 0
	}
	return len(g.members)
}

func (s *Swarm) hasSource(layer string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.groups[layer] != nil && s.groups[layer].source() != nil
}

// groupOf returns the group of a layer, or nil. If patient, it waits a little for the first answer about the layer.
func (s *Swarm) groupOf(ctx context.Context, layer string, patient bool) *group {
	s.mu.Lock()
	g := s.groups[layer]
	if g == nil || g.asking == nil || !patient {
		s.mu.Unlock()
		return g
	}
	asking, left := g.asking, answerPatience-time.Since(g.joinedAt)
	s.mu.Unlock()
	select {
	case <-asking:
	case <-time.After(left):
	case <-ctx.Done():
	}
	return g
}

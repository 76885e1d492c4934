package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/beacon"
)

// AnswerProbe needs no shard. The node that gets it answers for its own buckets.
func (c calls) AnswerProbe(ctx context.Context, req *api.AnswerProbeRequest) (*api.AnswerProbeResponse, error) {
	answer, err := c.Buckets.AnswerProbe(ctx, req.Probe)
	if err != nil {
		return nil, api.Errorf(api.Unavailable, "%v", err)
	}
	return &api.AnswerProbeResponse{Value: answer.Value, InUse: answer.InUse, Stale: answer.Stale}, nil
}

// Witness needs no shard either.
func (c calls) Witness(ctx context.Context, req *api.WitnessRequest) (*api.WitnessResponse, error) {
	var answer store.Vouched
	var err error
	if req.AsChair {
		answer, err = c.Buckets.Chair(ctx, req.Keys)
	} else {
		answer.Found, err = c.Buckets.Witness(ctx, store.Sought{Keys: req.Keys, Shard: ids.Shard(req.Shard), Record: req.Record, Buckets: convert[int](req.Buckets)})
	}
	if err != nil {
		return nil, api.Errorf(api.Unavailable, "%v", err)
	}
	return &api.WitnessResponse{Found: answer.Found, ProbedAt: answer.ProbedAt}, nil
}

func convert[To, From int | uint32](numbers []From) []To {
	converted := make([]To, len(numbers))
	for i, n := range numbers {
		converted[i] = To(n)
	}
	return converted
}

// BucketPeers returns the nodes with which this one compares its buckets.
func (r *Router) BucketPeers() store.Peers {
	return &bucketPeers{router: r, slowAt: map[string]time.Time{}}
}

// viewLasts is how long the nodes' zones and silences are remembered, since a view of the whole cluster is too dear for each seal.
const viewLasts = time.Second

type bucketPeers struct {
	router *Router

	mu      sync.Mutex
	zones   map[string]string
	silent  []string
	leading map[string]bool
	slowAt  map[string]time.Time
	viewed  time.Time
}

func (p *bucketPeers) Self() string { return p.router.config.URL }

func (p *bucketPeers) Others() []string {
	ring := slices.Sorted(slices.Values(p.router.engine.Nodes()))
	own, listed := slices.BinarySearch(ring, p.router.config.URL)
	if listed {
		ring = slices.Delete(ring, own, own+1)
	}
	return slices.Concat(ring[own:], ring[:own])
}

func (p *bucketPeers) Zones() (own string, others map[string]string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.refresh()
	return p.router.config.Zone, p.zones
}

func (p *bucketPeers) IsSilent(url string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.refresh()
	return slices.Contains(p.silent, url)
}

// slownessLasts is how long a node is a poor chair after it was last slow. Such a machine seems quick again once it leads nothing.
const slownessLasts = 5 * time.Minute

func (p *bucketPeers) Burden(url string) beacon.Burden {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.refresh()
	switch {
	case p.viewed.Sub(p.slowAt[url]) < slownessLasts:
		return beacon.Slow
	case p.leading[url]:
		return beacon.Leads
	}
	return beacon.Free
}

// refresh reads the engine's view again, if that is due. The caller has locked mu.
func (p *bucketPeers) refresh() {
	if time.Since(p.viewed) <= viewLasts {
		return
	}
	p.silent = p.router.engine.Silent()
	if replicated, hasView := p.router.engine.(interface{ View() cluster.View }); hasView {
		view := replicated.View()
		p.zones, p.leading = map[string]string{}, map[string]bool{}
		for url, node := range view.Nodes {
			p.zones[url] = node.Zone
			if node.Speed.Slow || node.Speed.OnProbation {
				p.slowAt[url] = time.Now()
			}
		}
		for _, url := range view.Leading() {
			p.leading[url] = true
		}
	}
	p.viewed = time.Now()
}

func (p *bucketPeers) AnswerProbe(ctx context.Context, url, probe string) (store.ProbeAnswer, error) {
	reply, err := p.router.peer(url).AnswerProbe(ctx, &api.AnswerProbeRequest{Probe: probe})
	return store.ProbeAnswer{Value: reply.GetValue(), InUse: reply.GetInUse(), Stale: reply.GetStale()}, err
}

func (p *bucketPeers) Witness(ctx context.Context, url string, sought store.Sought) (bool, error) {
	reply, err := p.router.peer(url).Witness(ctx, &api.WitnessRequest{Keys: sought.Keys, Shard: uint32(sought.Shard), Record: sought.Record, Buckets: convert[uint32](sought.Buckets)})
	return reply.GetFound(), busyIfOverloaded(err)
}

func (p *bucketPeers) Chair(ctx context.Context, url string, keys []string) (store.Vouched, error) {
	reply, err := p.router.peer(url).Witness(ctx, &api.WitnessRequest{Keys: keys, AsChair: true})
	return store.Vouched{Found: reply.GetFound(), ProbedAt: reply.GetProbedAt()}, busyIfOverloaded(err)
}

func busyIfOverloaded(err error) error {
	if api.ReasonOf(err) == api.Overloaded {
		return store.ErrBusy
	}
	return err
}

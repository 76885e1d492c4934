package cluster

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// A shard with less Load than quietLoad, a few hundred references a second,
	// counts as having that much. Nobody notices when its leader moves.
	quietLoad = 64 << 10
	// A busy node gives a shard only to one that will still have a margin-th less load.
	margin = 6
)

// Leaders returns who should lead each shard that has a leader. It starts from
// today's leaders and moves one only if it is unfit or to even out the load, so a
// balanced cluster stays as it is.
//
// A new leader has nothing cached. So while any shard is busy there is one move
// at a time, and none until every leader has settled.
func (v View) Leaders() map[ids.Shard]string {
	s := v.seating()
	busy := slices.ContainsFunc(s.shards, func(shard ids.Shard) bool { return s.weight[shard] > quietLoad })
	for !busy || s.settled {
		chain := s.relief()
		if len(chain) == 0 {
			break
		}
		if busy {
			s.move(chain[0])
			break
		}
		for _, h := range chain {
			s.move(h) // this lowers the greatest of the loads that it changes, so the loop ends
		}
	}
	return s.leader
}

// A seating is who leads what, and who else could.
type seating struct {
	shards  []ids.Shard // the lightest first
	weight  map[ids.Shard]int
	leader  map[ids.Shard]string
	fit     map[ids.Shard][]string
	load    loads
	settled bool
}

// seating has today's leaders, but for those that must go.
func (v View) seating() seating {
	s := seating{weight: map[ids.Shard]int{}, leader: map[ids.Shard]string{}, fit: map[ids.Shard][]string{}, load: loads{}, settled: true}
	var leaving []ids.Shard
	for _, shard := range sortedKeys(v.Members) {
		url, _ := v.Leader(shard)
		if url == "" {
			continue
		}
		r := v.Nodes[url].Hosted[shard]
		s.shards, s.settled = append(s.shards, shard), s.settled && r.Settled
		s.weight[shard], s.leader[shard], s.fit[shard] = max(r.Load, quietLoad), url, v.fitToLead(shard)
		s.load[url] += s.weight[shard]
		if len(v.fitterThan(shard, url)) > 0 {
			leaving = append(leaving, shard)
		} else if v.CatchingUp(shard) {
			s.fit[shard] = nil
		}
	}
	for _, shard := range leaving {
		s.move(handover{shard, slices.MinFunc(v.fitterThan(shard, s.leader[shard]), s.load.compare)})
	}
	slices.SortStableFunc(s.shards, func(a, b ids.Shard) int { return cmp.Compare(s.weight[a], s.weight[b]) })
	return s
}

// CatchingUp reports whether a replica may be in a rebuild, which another leader
// would have to begin again.
func (v View) CatchingUp(shard ids.Shard) bool {
	for url, node := range v.Nodes {
		if r := node.Hosted[shard]; node.Live && r.State == Running && !r.Ready && v.Members[shard].At(url) == r.ID {
			return true
		}
	}
	return false
}

// fittest returns the ready voters, but for one, that have lately been impaired the
// least, and how much that is.
func (v View) fittest(shard ids.Shard, except string) (urls []string, impairment Impairment) {
	for id, url := range v.Members[shard].Voters {
		if url == except || v.Nodes[url].Stopping || !v.replica(shard, id, url).Ready {
			continue
		}
		recent := v.Fitness(url).Recent
		if len(urls) == 0 || recent < impairment {
			urls = []string{url}
			impairment = recent
		} else if recent == impairment {
			urls = append(urls, url)
		}
	}
	slices.Sort(urls)
	return urls, impairment
}

// fitToLead returns the voters that may be given a shard for the sake of balance.
func (v View) fitToLead(shard ids.Shard) []string {
	urls, impairment := v.fittest(shard, "")
	if impairment != Unimpaired {
		return nil
	}
	return urls
}

// fitterThan returns the best of the voters that would do a better job than the leader.
func (v View) fitterThan(shard ids.Shard, leader string) []string {
	urls, impairment := v.fittest(shard, leader)
	if impairment >= v.Fitness(leader).Lasting {
		return nil
	}
	return urls
}

// MustHandOver reports whether a shard's leader is unfit, and a voter is fitter.
func (v View) MustHandOver(shard ids.Shard, leader string) bool {
	return len(v.fitterThan(shard, leader)) > 0
}

type handover struct {
	shard ids.Shard
	to    string
}

func (s seating) move(h handover) {
	s.load[s.leader[h.shard]] -= s.weight[h.shard]
	s.load[h.to] += s.weight[h.shard]
	s.leader[h.shard] = h.to
}

// led returns a node's shards, the lightest first.
func (s seating) led(url string) []ids.Shard {
	return slices.DeleteFunc(slices.Clone(s.shards), func(shard ids.Shard) bool { return s.leader[shard] != url })
}

// movable leaves out a node's heaviest shard if that is hot: it would be the
// slowest to recover from a move, and the others can make room for it.
func (s seating) movable(url string) []ids.Shard {
	led, total := s.led(url), 0
	for _, weight := range s.weight {
		total += weight
	}
	if n := len(led); n > 0 && 2*s.weight[led[n-1]]*len(s.shards) > 3*total {
		return led[:n-1]
	}
	return led
}

// relief returns handovers that help the busiest node that can be helped.
func (s seating) relief() []handover {
	for _, busy := range slices.Backward(slices.SortedFunc(maps.Keys(s.load), s.load.compare)) {
		if chain := s.chain(busy); len(chain) > 0 {
			return chain
		}
	}
	return nil
}

// chain looks for the shortest chain of handovers that leaves every other node on it with
// clearly less than the first has now. It returns the last handover first, so that a
// node has made room before it is given more.
func (s seating) chain(busy string) (chain []handover) {
	limit := s.load[busy] - (s.load[busy]-quietLoad*len(s.led(busy)))/margin
	via := map[string]ids.Shard{} // the shard that each node on a chain would take over
	for queue := []string{busy}; len(queue) > 0; queue = queue[1:] {
		from := queue[0]
		for _, shard := range s.movable(from) {
			if from != busy && s.load[from]+s.weight[via[from]]-s.weight[shard] >= limit {
				continue
			}
			for _, url := range slices.SortedFunc(slices.Values(s.fit[shard]), s.load.compare) {
				if _, seen := via[url]; seen || url == busy {
					continue
				}
				via[url], queue = shard, append(queue, url)
				if s.load[url]+s.weight[shard] < limit {
					for ; url != busy; url = s.leader[via[url]] {
						chain = append(chain, handover{via[url], url})
					}
					return chain
				}
			}
		}
	}
	return nil
}

// Successor returns the voter that a leader which must step down should hand
// over to, or "".
func (v View) Successor(shard ids.Shard, leader string) string {
	if fit, _ := v.fittest(shard, leader); len(fit) > 0 {
		return slices.MinFunc(fit, v.seating().load.compare)
	}
	var successor string
	var best Position
	for id, url := range v.Members[shard].Voters {
		if r := v.replica(shard, id, url); url != leader && r.State == Running && !r.Log.Before(best) {
			successor, best = url, r.Log
		}
	}
	return successor
}

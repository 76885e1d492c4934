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
	// A busy node gives a shard only to a node whose load will then still be lower by a fraction of
	// 1/margin.
	margin = 6
)

// Leaders returns who should lead each shard that has a leader. It starts from today's leaders and
// moves one only if it is unfit, has a rival, or to even out the load. So a balanced cluster stays as it is. All
// the shards of an unfit node move at once.
//
// A new leader has nothing cached. So while any shard is busy, a node takes part in one move for
// balance at a time, and in none until all its leaders have warmed up.
func (v View) Leaders() map[ids.Shard]string {
	s := v.assignment()
	s.separate()
	for chain := s.relief(); len(chain) > 0; chain = s.relief() {
		if s.busy {
			// The rest of the chain waits until this move has made room for it.
			for _, h := range chain {
				s.warmingUp[s.leader[h.shard]] = true
				s.warmingUp[h.to] = true
			}
			chain = chain[:1]
		}
		for _, h := range chain {
			s.move(h) // this lowers the greatest of the loads that it changes, so the loop ends
		}
	}
	return s.leader
}

// An assignment records which node leads each shard, and which others could.
type assignment struct {
	weight map[ids.Shard]int
	leader map[ids.Shard]string
	fit    map[ids.Shard][]string
	total  int       // the sum of the weights
	busy   bool      // some shard has more load than quietLoad
	inUse  bool      // some shard has at least IdleLoad
	apart  ids.Shard // see View.apart

	led       map[string][]ids.Shard // the shards that each node leads, the lightest first
	load      loads
	speed     map[string]Speed
	warmingUp map[string]bool
}

// assignment returns the present leaders, with those that must hand over already replaced.
func (v View) assignment() assignment {
	s := assignment{
		weight: map[ids.Shard]int{}, leader: v.Leading(), fit: map[ids.Shard][]string{}, apart: v.apart(),
		led: map[string][]ids.Shard{}, load: loads{}, speed: map[string]Speed{}, warmingUp: map[string]bool{},
	}
	for url, node := range v.Nodes {
		s.speed[url] = node.Speed
	}
	catchingUp := v.catchingUp()
	var leaving []ids.Shard
	for shard, url := range s.leader {
		r := v.Nodes[url].Hosted[shard]
		s.weight[shard] = max(r.Load, quietLoad)
		s.total += s.weight[shard]
		s.busy = s.busy || r.Load > quietLoad
		s.inUse = s.inUse || r.Load >= IdleLoad
		s.warmingUp[url] = s.warmingUp[url] || !r.WarmedUp
		s.assign(shard, url)
		if v.MustHandOver(shard, url) {
			leaving = append(leaving, shard)
		} else if !catchingUp[shard] {
			s.fit[shard] = v.fitToLead(shard)
		}
	}
	if !s.busy {
		clear(s.warmingUp)
	}
	// The heaviest shard gets the first choice of node.
	slices.SortFunc(leaving, func(a, b ids.Shard) int { return cmp.Or(cmp.Compare(s.weight[b], s.weight[a]), cmp.Compare(a, b)) })
	for _, shard := range leaving {
		transferTarget := slices.MinFunc(v.fitterThan(shard, s.leader[shard]), s.compareTransferTargets)
		s.move(handover{shard, transferTarget})
		s.warmingUp[transferTarget] = s.busy
	}
	return s
}

func (s assignment) compareShards(a, b ids.Shard) int {
	return cmp.Or(cmp.Compare(s.weight[a], s.weight[b]), cmp.Compare(a, b))
}

// compareTransferTargets prefers the least loaded node. A node on probation counts as having half
// the mean load extra. So it is avoided, but not at the price of overloading another.
func (s assignment) compareTransferTargets(a, b string) int {
	burden := func(url string) int {
		if s.speed[url].OnProbation {
			return s.load[url] + s.total/len(s.speed)/2
		}
		return s.load[url]
	}
	return cmp.Or(cmp.Compare(burden(a), burden(b)), cmp.Compare(a, b))
}

// CatchingUp reports whether one of a shard's replicas may be in a rebuild, which a new leader
// would have to begin again.
func (v View) CatchingUp(shard ids.Shard) bool {
	for url := range v.Nodes {
		if v.lagsOn(url, shard) {
			return true
		}
	}
	return false
}

// catchingUp is CatchingUp for all shards at once.
func (v View) catchingUp() map[ids.Shard]bool {
	shards := map[ids.Shard]bool{}
	for url, node := range v.Nodes {
		for shard, r := range node.Hosted {
			if !r.Ready && v.lagsOn(url, shard) {
				shards[shard] = true
			}
		}
	}
	return shards
}

func (v View) lagsOn(url string, shard ids.Shard) bool {
	node := v.Nodes[url]
	r := node.Hosted[shard]
	return node.Live && r.State == Running && !r.Ready && v.Members[shard].At(url) == r.ID
}

// fittest returns the ready voters, other than except, that have recently been the least impaired.
// It also returns how impaired they are. It leaves out those of earlier versions, which could not read the rows.
func (v View) fittest(shard ids.Shard, except string) (urls []string, impairment Impairment) {
	format := v.newestFormat(shard)
	for id, url := range v.Members[shard].Voters {
		if v.Nodes[url].Format < format {
			continue
		}
		r := v.replica(shard, id, url)
		if url == except || v.Nodes[url].Stopping || !r.Ready || r.Demoted {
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
	lasting := v.Fitness(leader).Lasting
	if lasting == Unimpaired {
		return nil
	}
	urls, impairment := v.fittest(shard, leader)
	if impairment >= lasting {
		return nil
	}
	if lasting > Slow {
		return urls
	}
	node := v.Nodes[leader]
	// A slow leader commits less, so its shards look less used than they are.
	if r := node.Hosted[shard]; r.Load < IdleLoad/4 || !r.Tenured {
		return nil
	}
	return slices.DeleteFunc(urls, func(url string) bool { return !v.Nodes[url].Speed.outpaces(node.Speed) })
}

// MustHandOver reports whether a shard's leader is unfit, and a voter is fitter.
func (v View) MustHandOver(shard ids.Shard, leader string) bool {
	return len(v.fitterThan(shard, leader)) > 0
}

// OthersCanLead reports whether a shard may do better without a leader that gets nothing done. That
// takes a majority of voters with no known fault. commits says that the leader's entries are
// committed, and only not applied, so that it can still be part of that majority as a follower.
func (v View) OthersCanLead(shard ids.Shard, leader string, commits bool) bool {
	voters := v.Members[shard].Voters
	able := 0
	for id, url := range voters {
		r := v.replica(shard, id, url)
		if url != leader && r.State == Running && r.Stopped == 0 && !r.BelowFloor && !r.Demoted {
			able++
		}
	}
	if able > 0 && commits {
		able++
	}
	return able > len(voters)/2
}

type handover struct {
	shard ids.Shard
	to    string
}

func (s assignment) move(h handover) {
	from := s.leader[h.shard]
	s.load[from] -= s.weight[h.shard]
	s.led[from] = slices.DeleteFunc(s.led[from], func(shard ids.Shard) bool { return shard == h.shard })
	s.assign(h.shard, h.to)
}

func (s assignment) assign(shard ids.Shard, url string) {
	s.leader[shard] = url
	s.load[url] += s.weight[shard]
	at, _ := slices.BinarySearchFunc(s.led[url], shard, s.compareShards)
	s.led[url] = slices.Insert(s.led[url], at, shard)
}

// movable returns the shards that a node could give away. It leaves out the node's heaviest shard
// if that is hot, because it would be the slowest to recover from a move, and moving the others can
// make room for it.
func (s assignment) movable(url string) []ids.Shard {
	led := s.led[url]
	if n := len(led); n > 0 && 2*s.weight[led[n-1]]*len(s.leader) > 3*s.total {
		return led[:n-1]
	}
	return led
}

// relief returns handovers that reduce the load of the busiest node for which that is possible.
func (s assignment) relief() []handover {
	for _, busy := range slices.Backward(slices.SortedFunc(maps.Keys(s.load), s.load.compare)) {
		if s.warmingUp[busy] {
			continue
		}
		if chain := s.chain(busy); len(chain) > 0 {
			return chain
		}
	}
	return nil
}

// mayRelieve reports whether a node may be given a shard to help a busier one. In an idle cluster
// any node may, which is how a node on probation gets its share back.
func (s assignment) mayRelieve(url, busy string) bool {
	if !s.busy {
		return !s.inUse || !s.speed[url].OnProbation
	}
	return !s.warmingUp[url] && s.speed[url].mayRelieve(s.speed[busy])
}

// worthMoving reports whether evening out two nodes is worth interrupting a shard. A follower writes as much as its
// leader, so a move frees only CPU. In a busy cluster that pays only if the giving node is short of
// CPU, or the receiving node is nearly unused (journal/moving-leaders.md).
func (s assignment) worthMoving(from, to string) bool {
	nearlyUnused := 2*s.load[to]*len(s.speed) < s.total
	return !s.busy || nearlyUnused || s.speed[from].shortOfCPU()
}

// chain looks for the shortest sequence of handovers that takes a shard from the busy node, and
// leaves every other node involved with clearly less load than the busy one has now. It returns the
// last handover first, so that a node has made room before it is given more.
func (s assignment) chain(busy string) (chain []handover) {
	limit := s.load[busy] - (s.load[busy]-quietLoad*len(s.led[busy]))/margin
	via := map[string]ids.Shard{} // the shard that each node on a chain would take over
	for queue := []string{busy}; len(queue) > 0; queue = queue[1:] {
		from := queue[0]
		for _, shard := range s.movable(from) {
			if from != busy && s.load[from]+s.weight[via[from]]-s.weight[shard] >= limit {
				continue
			}
			if rival, found := s.rival(via[from], from); from != busy && found && shard != rival {
				continue
			}
			for _, url := range slices.SortedFunc(slices.Values(s.fit[shard]), s.load.compare) {
				if _, seen := via[url]; seen || url == busy || !s.mayRelieve(url, busy) {
					continue
				}
				via[url] = shard
				queue = append(queue, url)
				if _, found := s.rival(shard, url); found {
					continue // The chain may only pass through that node, by taking the rival away.
				}
				if s.load[url]+s.weight[shard] < limit && s.worthMoving(busy, url) {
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
		return slices.MinFunc(fit, v.assignment().compareTransferTargets)
	}
	var successor string
	var best Position
	for id, url := range v.Members[shard].Voters {
		if r := v.replica(shard, id, url); url != leader && r.State == Running && !r.Log.Before(best) {
			successor = url
			best = r.Log
		}
	}
	return successor
}

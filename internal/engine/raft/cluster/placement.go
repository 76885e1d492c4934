package cluster

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

// An Action is a kind of change to a member list.
type Action string

// A replica joins as a learner, which has no vote, and is promoted once it has
// caught up.
const (
	Add     Action = "add"
	Promote Action = "promote"
	Remove  Action = "remove"
)

// A Change is one step from a member list to the next.
type Change struct {
	Action Action
	ID     uint64
	URL    string
}

// bootstrapConfigTimeout is how long new shards wait for a node that is late, so that
// it gets its share of them.
const bootstrapConfigTimeout = 10 * time.Second

// startTimeout is the least time that a replica gets to start. A start takes dozens of syncs, and a
// replacement would need as many. So on slow disks, a short replace_after would otherwise drop one
// new replica after another.
const startTimeout = time.Minute

// Overdue reports whether the replica has been stopped for long enough to replace it.
func (r Replica) Overdue(replaceAfter time.Duration) bool {
	if r.Starting {
		return r.Stopped >= max(replaceAfter, startTimeout)
	}
	return r.Stopped >= replaceAfter
}

// fewestVoters is how many voters must remain for one to be removed without a replacement.
const fewestVoters = 3

// loads has the load of each node. That is either its number of replicas, or the total weight of
// the shards that it leads.
type loads map[string]int

func (v View) loads() loads {
	l := loads{}
	for _, members := range v.Members {
		for _, url := range members.Voters {
			l[url]++
		}
		for _, url := range members.Learners {
			l[url]++
		}
	}
	return l
}

func (l loads) compare(a, b string) int { return cmp.Or(cmp.Compare(l[a], l[b]), cmp.Compare(a, b)) }

// willing reports whether a node may be given more to do.
func (v View) willing(url string) bool { return !v.Nodes[url].Full && !v.leaving(url) }

// crowd counts the nodes in among that are in the same zone as url. A node with no zone counts as
// being in a zone of its own.
func (v View) crowd(url string, among []string) (n int) {
	for _, other := range among {
		if zone := v.Nodes[url].Zone; other == url || zone != "" && v.Nodes[other].Zone == zone {
			n++
		}
	}
	return n
}

// compareHomes ranks two nodes as places for a replica, given the nodes that have the shard's other
// replicas. It prefers the zone with fewer of those, then the fewer neighbours, and then the lighter load.
func (v View) compareHomes(a, b string, among []string, neighbours, l loads) int {
	return cmp.Or(cmp.Compare(v.crowd(a, among), v.crowd(b, among)), cmp.Compare(neighbours[a], neighbours[b]), cmp.Compare(l[a], l[b]))
}

// bestHome chooses the spare node that should get a replica, given the nodes that have the others.
// A tie goes to the node that has the fewest shards in common with those. Otherwise nodes would
// form fixed groups of three, and all the work of a dead node would fall on two others
// (journal/slow-machines.md).
func (v View) bestHome(shard ids.Shard, spares, others []string, l loads) string {
	neighbours := v.neighbours(shard, v.apart())
	shared := map[string]int{}
	for _, members := range v.Members {
		for _, other := range others {
			if members.At(other) != 0 {
				for _, url := range members.Voters {
					shared[url]++
				}
			}
		}
	}
	return slices.MinFunc(spares, func(a, b string) int {
		return cmp.Or(v.compareHomes(a, b, others, neighbours, l), cmp.Compare(shared[a], shared[b]))
	})
}

// spares returns the nodes that could take a replica.
func (v View) spares(members Members) []string {
	return slices.DeleteFunc(sortedKeys(v.Nodes), func(url string) bool {
		node := v.Nodes[url]
		able := node.Live && !node.Failing && node.Crowding < Full
		return !able || !v.willing(url) || members.At(url) != 0
	})
}

// NextBootstrapConfig places the first shard that is wanted and has no members yet.
func (v View) NextBootstrapConfig() (ids.Shard, Members, bool) {
	for _, node := range v.Nodes {
		if !node.Live && node.Silent < bootstrapConfigTimeout {
			return 0, Members{}, false
		}
	}
	shards, replicas := v.Wanted()
	for shard := range ids.Shard(shards) {
		if _, ok := v.Members[shard]; !ok {
			urls := v.fill(shard, nil, replicas)
			return shard, BootstrapConfig(urls), len(urls) > 0
		}
	}
	return 0, Members{}, false
}

// fill adds the best spare nodes to some that have a shard's replicas, until they are enough.
func (v View) fill(shard ids.Shard, urls []string, replicas int) []string {
	load := v.loads()
	for len(urls) < replicas {
		spares := v.spares(BootstrapConfig(urls))
		if len(spares) == 0 {
			break
		}
		urls = append(urls, v.bestHome(shard, spares, urls, load))
	}
	return urls
}

// Changes returns the next change for each shard that needs one. Every node
// plans for all shards and its leaders carry out their parts, so that they do not all
// pick the same spare node.
func (v View) Changes(replaceAfter time.Duration) map[ids.Shard]Change {
	p := planner{View: v, load: v.loads(), replaceAfter: replaceAfter, apart: v.apart()}
	p.replicas, p.unsure = v.wantedReplicas(replaceAfter)
	changes := map[ids.Shard]Change{}
	calm := true
	for _, shard := range sortedKeys(v.Members) {
		if change, ok := p.repair(shard); ok {
			changes[shard] = change
		}
		calm = calm && p.allReady(shard) && changes[shard].Action != Add
	}
	// A move for the sake of balance is never urgent, so it waits for repairs.
	if calm {
		p.beginMoves(changes)
	}
	return changes
}

type planner struct {
	View
	load         loads
	replicas     int
	unsure       bool // a node that has not been heard may want more
	replaceAfter time.Duration
	apart        ids.Shard
}

// down returns for how long a node's replica has been of no use, because the node
// is silent or because the replica has stopped there.
func (p planner) down(shard ids.Shard, url string) time.Duration {
	return max(p.Nodes[url].Silent, p.replica(shard, p.Members[shard].At(url), url).Stopped)
}

// gone reports whether a node's replica has been down for long enough to replace it. It does not
// wait at all for a node that is leaving anyway.
func (p planner) gone(shard ids.Shard, url string) bool {
	if p.leaving(url) {
		return p.down(shard, url) > 0
	}
	replica := p.replica(shard, p.Members[shard].At(url), url)
	return p.Nodes[url].Silent >= p.replaceAfter || replica.Overdue(p.replaceAfter)
}

func (p planner) allReady(shard ids.Shard) bool {
	for id, url := range p.Members[shard].Voters {
		if !p.replica(shard, id, url).Ready {
			return false
		}
	}
	return true
}

// surplus returns the voter that a shard can best do without.
func (p planner) surplus(shard ids.Shard, voters []string) string {
	if leaving := slices.DeleteFunc(slices.Clone(voters), func(url string) bool { return !p.leaving(url) }); len(leaving) > 0 {
		return slices.Min(leaving)
	}
	neighbours := p.neighbours(shard, p.apart)
	return slices.MaxFunc(voters, func(a, b string) int {
		return cmp.Or(p.compareHomes(a, b, voters, neighbours, p.load), cmp.Compare(a, b))
	})
}

// repair returns the next step towards the wanted number of voters that work
// and are to stay.
func (p planner) repair(shard ids.Shard) (Change, bool) {
	members := p.Members[shard]
	working := slices.DeleteFunc(slices.Collect(maps.Values(members.Voters)), func(url string) bool { return p.gone(shard, url) })
	// If we are unsure, an odd number of voters may be what the silent node is configured with, so
	// keep it. An even number never is.
	tooMany := len(members.Voters) > p.replicas && (!p.unsure || len(members.Voters)%2 == 0)
	// A lost voter only makes the majority harder to reach, so it is removed as soon as three
	// others are left, even if there is no spare to take its place.
	if tooMany || len(working) >= fewestVoters && len(working) < len(members.Voters) {
		return p.shrink(shard)
	}
	for _, id := range sortedKeys(members.Learners) {
		_, term := p.Leader(shard)
		url := members.Learners[id]
		// Check the term too. The learner may have kept up with an earlier leader, and need a
		// rebuild from this one.
		if r := p.replica(shard, id, url); r.Ready && r.Log.Term >= term && r.Version == members.Version && !p.leaving(url) {
			return Change{Promote, id, url}, true
		} else if p.gone(shard, url) || !p.willing(url) {
			return Change{Remove, id, url}, true
		}
	}
	staying := slices.DeleteFunc(working, p.leaving)
	if len(staying) >= p.replicas || len(members.Learners) > 0 {
		return Change{}, false
	}
	switch spares := p.spares(members); {
	case len(spares) > 0:
		spare := p.bestHome(shard, spares, staying, p.load)
		p.load[spare]++
		return Change{Add, members.NextID(), spare}, true
	case len(staying) >= fewestVoters && len(staying) < len(members.Voters):
		return p.shrink(shard)
	}
	return Change{}, false
}

// shrink removes the voter that has been down longest, or else the surplus one.
func (p planner) shrink(shard ids.Shard) (Change, bool) {
	members := p.Members[shard]
	victim := p.surplus(shard, slices.Collect(maps.Values(members.Voters)))
	for _, url := range members.Voters {
		if p.down(shard, url) > p.down(shard, victim) {
			victim = url
		}
	}
	if p.down(shard, victim) == 0 && !p.allReady(shard) {
		return Change{}, false
	}
	p.load[victim]--
	return Change{Remove, members.At(victim), victim}, true
}

package cluster

import (
	"cmp"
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

// charterPatience is how long new shards wait for a node that is late, so that
// it gets its share of them.
const charterPatience = 10 * time.Second

// loads counts the replicas on each node.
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

// spares returns the nodes that could take a replica, the least loaded first.
func (v View) spares(members Members, l loads) []string {
	urls := slices.DeleteFunc(sortedKeys(v.Nodes), func(url string) bool {
		return !v.Nodes[url].Live || v.Nodes[url].Full || members.At(url) != 0
	})
	slices.SortFunc(urls, l.compare)
	return urls
}

// NextCharter places the first shard that is wanted and has no members yet.
func (v View) NextCharter() (ids.Shard, Members, bool) {
	for _, node := range v.Nodes {
		if !node.Live && node.Silent < charterPatience {
			return 0, Members{}, false
		}
	}
	shards, replicas := v.Wanted()
	for shard := range ids.Shard(shards) {
		if _, ok := v.Members[shard]; !ok {
			urls := v.spares(Members{}, v.loads())
			return shard, Charter(urls[:min(replicas, len(urls))]), len(urls) > 0
		}
	}
	return 0, Members{}, false
}

// Changes returns the next change for each shard that needs one. Every leader
// plans for all shards and carries out its own part, so that they do not all
// pick the same spare node.
func (v View) Changes(replaceAfter time.Duration) map[ids.Shard]Change {
	_, replicas := v.Wanted()
	p := planner{View: v, load: v.loads(), replicas: replicas, replaceAfter: replaceAfter}
	changes, calm := map[ids.Shard]Change{}, true
	for _, shard := range sortedKeys(v.Members) {
		if change, ok := p.repair(shard); ok {
			changes[shard] = change
		}
		calm = calm && p.allReady(shard) && len(v.Members[shard].Learners) == 0
	}
	// A move for the sake of balance is never urgent, so there is one at a time.
	if calm && len(changes) == 0 {
		return p.bestMove()
	}
	return changes
}

type planner struct {
	View
	load         loads
	replicas     int
	replaceAfter time.Duration
}

func (p planner) gone(url string) bool { return p.Nodes[url].Silent >= p.replaceAfter }

func (p planner) allReady(shard ids.Shard) bool {
	for id, url := range p.Members[shard].Voters {
		if !p.replica(shard, id, url).Ready {
			return false
		}
	}
	return true
}

func (p planner) busiest(members Members) (busiest string) {
	for _, url := range members.Voters {
		if busiest == "" || p.load.compare(url, busiest) > 0 {
			busiest = url
		}
	}
	return busiest
}

// bestMove begins the move that closes the widest gap between two nodes' loads.
func (p planner) bestMove() (move map[ids.Shard]Change) {
	widest := 1
	for _, shard := range sortedKeys(p.Members) {
		members := p.Members[shard]
		if spares := p.spares(members, p.load); len(spares) > 0 {
			if gap := p.load[p.busiest(members)] - p.load[spares[0]]; gap > widest {
				widest, move = gap, map[ids.Shard]Change{shard: {Add, members.NextID(), spares[0]}}
			}
		}
	}
	return move
}

// repair returns the next step towards the wanted number of working voters.
func (p planner) repair(shard ids.Shard) (Change, bool) {
	members := p.Members[shard]
	working := 0
	for _, url := range members.Voters {
		if !p.gone(url) {
			working++
		}
	}
	// A lost voter only raises the majority, so it goes as soon as three others
	// are left, even with no spare to take its place.
	if len(members.Voters) > p.replicas || working >= 3 && working < len(members.Voters) {
		return p.shrink(shard)
	}
	for _, id := range sortedKeys(members.Learners) {
		url := members.Learners[id]
		if r := p.replica(shard, id, url); r.Ready && r.Version == members.Version {
			return Change{Promote, id, url}, true
		} else if p.gone(url) || p.Nodes[url].Full {
			return Change{Remove, id, url}, true
		}
	}
	spares := p.spares(members, p.load)
	if working >= p.replicas || len(members.Learners) > 0 || len(spares) == 0 {
		return Change{}, false
	}
	p.load[spares[0]]++
	return Change{Add, members.NextID(), spares[0]}, true
}

// shrink removes the voter that has been silent longest, or else the one on
// the busiest node.
func (p planner) shrink(shard ids.Shard) (Change, bool) {
	members := p.Members[shard]
	victim := p.busiest(members)
	for _, url := range members.Voters {
		if p.Nodes[url].Silent > p.Nodes[victim].Silent {
			victim = url
		}
	}
	if p.Nodes[victim].Silent == 0 && !p.allReady(shard) {
		return Change{}, false
	}
	p.load[victim]--
	return Change{Remove, members.At(victim), victim}, true
}

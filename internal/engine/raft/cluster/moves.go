package cluster

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/ids"
)

// A move adds a replica for the sake of zones or of balance. Once that votes, shrink removes the victim.
type move struct {
	shard         ids.Shard
	spare, victim string
}

// A mover plans moves side by side. Each node receives one replica at a time.
type mover struct {
	planner    // its loads are those after the moves that have begun
	receiving  loads
	settled    []ids.Shard // those that have no move yet
	apartMoves bool        // one of the shards that are kept apart has a move, for which the others wait
}

// beginMoves adds the first steps of as many moves as can begin now.
func (p planner) beginMoves(changes map[ids.Shard]Change) {
	m := mover{planner: p, receiving: loads{}}
	for _, shard := range sortedKeys(p.Members) {
		members := p.Members[shard]
		_, changing := changes[shard]
		for _, url := range members.Learners {
			m.receiving[url]++
		}
		if len(members.Learners) == 0 && !changing {
			m.settled = append(m.settled, shard)
		} else if shard < m.apart {
			m.apartMoves = true
		}
		if len(members.Learners) > 0 && len(members.Voters) >= p.replicas {
			m.load[m.surplus(shard, slices.Collect(maps.Values(members.all())))]--
		}
	}
	for {
		next, found := m.bestMove()
		// A lesser move does not go ahead of one that must wait, or the two might have to be undone.
		if !found || m.receiving[next.spare] > 0 {
			return
		}
		changes[next.shard] = Change{Add, p.Members[next.shard].NextID(), next.spare}
		m.settled = slices.DeleteFunc(m.settled, func(shard ids.Shard) bool { return shard == next.shard })
		m.apartMoves = m.apartMoves || next.shard < m.apart
		m.receiving[next.spare]++
		m.load[next.spare]++
		m.load[next.victim]--
	}
}

// bestMove returns the move that does most to spread a shard over zones or to keep it apart, or else that closes the
// widest gap between two nodes' loads. It predicts which voter shrink will then remove, so that no
// move is undone. It prefers a move that can begin at once, and then one that removes no leader.
func (m mover) bestMove() (best move, found bool) {
	bestGain := [...]int{0, 0, 1, 0, 1}
	zones := m.sparesByZone()
	for _, shard := range m.settled {
		if shard < m.apart && m.apartMoves {
			continue
		}
		members := m.Members[shard]
		neighbours := m.neighbours(shard, m.apart)
		for _, spares := range zones {
			spare := firstSpare(spares, members, neighbours)
			if spare == "" || shard >= m.apart && m.wellPlaced(members, m.load[spare]) {
				continue
			}
			voters := append(slices.Collect(maps.Values(members.Voters)), spare)
			m.load[spare]++
			victim := m.surplus(shard, voters)
			m.load[spare]--
			gain := [...]int{
				m.crowd(victim, voters) - m.crowd(spare, voters), neighbours[victim] - neighbours[spare],
				m.load[victim] - m.load[spare], -m.receiving[spare], 1,
			}
			if m.Nodes[victim].Hosted[shard].Leads {
				gain[len(gain)-1] = 0
			}
			if slices.Compare(gain[:], bestGain[:]) > 0 {
				bestGain = gain
				best, found = move{shard, spare, victim}, true
			}
		}
	}
	return best, found
}

// firstSpare returns the first node that is no member, among those with the fewest neighbours, or "".
func firstSpare(spares []string, members Members, neighbours loads) (best string) {
	for _, url := range spares {
		if members.At(url) != 0 {
			continue
		}
		if neighbours[url] == 0 {
			return url
		}
		if best == "" || neighbours[url] < neighbours[best] {
			best = url
		}
	}
	return best
}

// sparesByZone returns the nodes that could take a replica. Within a zone, the lightest come first.
func (m mover) sparesByZone() (zones [][]string) {
	spares := m.spares(Members{})
	slices.SortStableFunc(spares, func(a, b string) int {
		return cmp.Or(cmp.Compare(m.load[a], m.load[b]), cmp.Compare(m.receiving[a], m.receiving[b]))
	})
	byName := map[string][]string{}
	for _, url := range spares {
		zone := m.Nodes[url].Zone
		byName[zone] = append(byName[zone], url)
	}
	for _, zone := range sortedKeys(byName) {
		zones = append(zones, byName[zone])
	}
	return zones
}

// wellPlaced reports whether no move to a node with this load could spread a shard better. It saves a
// balanced cluster from trying every move.
func (p planner) wellPlaced(members Members, load int) bool {
	voters := slices.Collect(maps.Values(members.Voters))
	return !slices.ContainsFunc(voters, func(url string) bool { return p.crowd(url, voters) > 1 || p.load[url]-1 > load })
}

// RestsWith reports whether these are the present leaders, and neither time nor load is about to change a plan.
func (v View) RestsWith(leaders map[ids.Shard]string) bool {
	for _, node := range v.Nodes {
		if !node.Live || node.Failing {
			return false
		}
		for _, r := range node.Hosted {
			if !r.rests() {
				return false
			}
		}
	}
	for _, members := range v.Members {
		if len(members.Learners) > 0 {
			return false
		}
	}
	return maps.Equal(leaders, v.Leading())
}

func (r Replica) rests() bool {
	if !r.Ready || r.Demoted {
		return false
	}
	return r.Load < quietLoad
}

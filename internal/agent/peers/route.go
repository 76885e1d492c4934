package peers

import (
	"cmp"
	"hash/fnv"
	"slices"
	"time"
)

// For each stripe of a layer, a hash ranks the layer's readers into a tree. A host asks its parent, which fetches what it
// lacks in the same way, and only the root asks the store. Every stripe has another tree, so all hosts share the work.
// Hosts may know different readers. A parent always has a higher score than its child, so requests never go in a circle.

// fanOut is how many children a host has in a tree. A deeper tree makes more hosts carry bytes that they do not need.
const fanOut = 32

// A member is a peer as a reader of one layer.
type member struct {
	*peer
	isNear bool
	// passive lasts while the peer is taken to have no hold on the layer. It can then give only what it has.
	passive pause
}

// A pause lasts twice as long each time that it begins again soon after its end.
type pause struct {
	until  time.Time
	length time.Duration
}

const longestPause = time.Minute

func (p *pause) isOver() bool { return time.Now().After(p.until) }

func (p *pause) begin(least time.Duration) {
	if time.Since(p.until) > longestPause {
		p.length = 0
	}
	p.length = min(max(2*p.length, least), longestPause)
	p.until = time.Now().Add(p.length)
}

func hashOf(text string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(text))
	return mix(hash.Sum64())
}

// mix is the last step of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// route chooses among some members, which are in the order in which they came, whom to ask for a stripe.
// If relay is set, that is this host's parent. Otherwise this host is the root, and asks only for what its former roots have.
func (g *group) route(self *peer, stripe int64, members []*member) (to []*member, relay bool) {
	salt := mix(g.seed + uint64(stripe))
	score := func(p *peer) uint64 { return mix(p.hash ^ salt) }
	bestFirst := func(a, b *member) int { return cmp.Compare(score(b.peer), score(a.peer)) }
	var above, nearAbove []*member
	for _, m := range members {
		if score(m.peer) <= score(self) || !m.passive.isOver() {
			continue
		}
		above = append(above, m)
		if m.isNear {
			nearAbove = append(nearAbove, m)
		}
	}
	if len(nearAbove) > 0 { // so only the best host of a zone asks another zone
		above = nearAbove
	}
	if len(above) > 0 {
		slices.SortFunc(above, bestFirst)
		return above[(len(above)-1)/fanOut:][:1], true
	}
	// A host knows all who came before it. So only one that is better than all of those can have asked the store.
	for _, m := range members {
		if len(to) == 0 || score(m.peer) > score(to[len(to)-1].peer) {
			to = append(to, m)
		}
	}
	slices.Reverse(to)
	return to, false
}

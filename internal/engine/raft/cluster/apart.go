package cluster

import (
	"slices"

	"github.com/tidemark/tidemark/internal/ids"
)

// The first few shards stand in for each other, so one failure should stop as few of them as possible. They
// share as few nodes as their zones allow, and no leader.

// apart returns how many shards are kept apart. That is none until every live node plans for it,
// or else one leader would undo another's moves.
func (v View) apart() ids.Shard {
	var counts []int
	for _, node := range v.Nodes {
		if node.Live {
			counts = append(counts, node.Apart)
		}
	}
	if len(counts) == 0 {
		return 0
	}
	return ids.Shard(slices.Min(counts))
}

// neighbours counts, for each node, its replicas of the shards from which this one is kept apart.
func (v View) neighbours(shard, apart ids.Shard) loads {
	if shard >= apart {
		return nil
	}
	counts := loads{}
	for other := range apart {
		for _, url := range v.Members[other].all() {
			if other != shard {
				counts[url]++
			}
		}
	}
	return counts
}

// rival returns a shard that a node leads, and from which this one is kept apart.
func (s assignment) rival(shard ids.Shard, url string) (_ ids.Shard, found bool) {
	if shard >= s.apart {
		return 0, false
	}
	for other := range s.apart {
		if other != shard && s.leader[other] == url {
			return other, true
		}
	}
	return 0, false
}

// separate moves the leaders that have a rival. It tries the first shard last, because that is the busiest.
func (s assignment) separate() {
	for i := range s.apart {
		shard := s.apart - 1 - i
		from := s.leader[shard]
		if _, found := s.rival(shard, from); !found || s.warmingUp[from] {
			continue
		}
		free := slices.DeleteFunc(slices.Clone(s.fit[shard]), func(url string) bool {
			_, found := s.rival(shard, url)
			return found || !s.mayRelieve(url, from)
		})
		if len(free) == 0 {
			continue
		}
		to := slices.MinFunc(free, s.compareTransferTargets)
		s.move(handover{shard, to})
		s.warmingUp[from], s.warmingUp[to] = s.busy, s.busy
	}
}

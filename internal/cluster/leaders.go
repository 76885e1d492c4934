package cluster

import (
	"slices"

	"github.com/tidemark/tidemark/internal/ids"
)

// Leaders returns who should lead each shard that has a leader. It starts from
// today's leaders and moves one only to even out the load, so a balanced
// cluster stays as it is.
func (v View) Leaders() map[ids.Shard]string {
	s := seating{leader: map[ids.Shard]string{}, fit: map[ids.Shard][]string{}, load: loads{}}
	for _, shard := range sortedKeys(v.Members) {
		url, _ := v.Leader(shard)
		if url == "" {
			continue
		}
		s.fit[shard] = v.fitToLead(shard)
		if !v.willing(url) && len(s.fit[shard]) > 0 {
			url = s.fit[shard][0]
		} else if v.catchingUp(shard) {
			s.fit[shard] = nil
		}
		s.shards = append(s.shards, shard)
		s.leader[shard] = url
		s.load[url]++
	}
	for slices.ContainsFunc(sortedKeys(s.load), s.relieve) {
		// Each round lowers the sum of the squared loads, so this ends.
	}
	return s.leader
}

// catchingUp reports whether a replica may be in a rebuild, which another leader
// would have to begin again.
func (v View) catchingUp(shard ids.Shard) bool {
	for url, node := range v.Nodes {
		if r := node.Hosted[shard]; node.Live && r.State == Running && !r.Ready && v.Members[shard].At(url) == r.ID {
			return true
		}
	}
	return false
}

func (v View) fitToLead(shard ids.Shard) (urls []string) {
	for id, url := range v.Members[shard].Voters {
		if v.replica(shard, id, url).Ready && v.willing(url) {
			urls = append(urls, url)
		}
	}
	slices.Sort(urls)
	return urls
}

type seating struct {
	shards []ids.Shard
	leader map[ids.Shard]string
	fit    map[ids.Shard][]string
	load   loads
}

// relieve looks for the shortest chain of handovers from a node to one that
// leads at least two shards fewer, and makes them.
func (s seating) relieve(busy string) bool {
	via := map[string]ids.Shard{} // the shard that each node on a chain would take over
	for queue := []string{busy}; len(queue) > 0; queue = queue[1:] {
		for _, shard := range s.shards {
			if s.leader[shard] != queue[0] {
				continue
			}
			for _, url := range s.fit[shard] {
				if _, seen := via[url]; seen || url == busy {
					continue
				}
				via[url] = shard
				queue = append(queue, url)
				if s.load[url]+2 <= s.load[busy] {
					s.load[url]++
					s.load[busy]--
					for url != busy {
						taken := via[url]
						s.leader[taken], url = url, s.leader[taken]
					}
					return true
				}
			}
		}
	}
	return false
}

// Successor returns the voter that a leader which must step down should hand
// over to, or "".
func (v View) Successor(shard ids.Shard, leader string) string {
	load := loads{}
	for other := range v.Members {
		url, _ := v.Leader(other)
		load[url]++
	}
	if fit := slices.DeleteFunc(v.fitToLead(shard), func(url string) bool { return url == leader }); len(fit) > 0 {
		return slices.MinFunc(fit, load.compare)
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

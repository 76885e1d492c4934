package cluster

import "github.com/tidemark/tidemark/internal/ids"

// An upgraded leader's first commit raises its shard's row format, and the nodes of earlier versions can
// then no longer lead the shard. So those go on leading it until most of its voters are upgraded.

// MostUpgraded reports whether a majority of a shard's voters could lead it in one node's format.
// A silent voter counts by its last report.
func (v View) MostUpgraded(shard ids.Shard, url string) bool {
	format := v.Nodes[url].Format
	return v.majority(shard, func(node Node, _ Replica) bool { return node.Format >= format })
}

// AwaitsUpgrades reports whether a node has a vote in some shard that it should leave to a node of an earlier version.
func (v View) AwaitsUpgrades(url string) bool {
	for other, node := range v.Nodes {
		if !node.Live || node.Format >= v.Nodes[url].Format {
			continue
		}
		for shard, members := range v.Members {
			shared := members.At(url) != 0 && members.At(other) != 0
			if shared && !v.MostUpgraded(shard, url) {
				return true
			}
		}
	}
	return false
}

// AwaitingUpgrades returns the fitness of a node that awaits upgrades. Earlier versions know nothing
// of formats, but this keeps them from giving it a shard unless they are unfit themselves.
func (f Fitness) AwaitingUpgrades() Fitness {
	f.Recent = max(f.Recent, Throttled)
	return f
}

// EarlierSuccessor returns the best voter of an earlier version to take a shard from its leader, or "".
// It passes over those that would hand the shard back.
func (v View) EarlierSuccessor(shard ids.Shard, leader string) (successor string) {
	var best Position
	voters := v.Members[shard].Voters
	for _, id := range sortedKeys(voters) {
		url := voters[id]
		r := v.replica(shard, id, url)
		switch {
		case v.Nodes[url].Format >= v.Nodes[leader].Format:
		case r.State != Running, r.Demoted:
		case v.Nodes[url].Stopping, v.leaving(url):
		case v.Fitness(url).Lasting > v.Fitness(leader).Recent:
		case successor == "", best.Before(r.Log):
			successor, best = url, r.Log
		}
	}
	return successor
}

// LastingSuccessor is Successor for a leader whose replica is to be removed. It returns "" in place of a voter of an
// earlier version. That voter could not serve the shard, but could remove the last voter that can.
func (v View) LastingSuccessor(shard ids.Shard, leader string) string {
	successor := v.Successor(shard, leader)
	if v.Nodes[successor].Format < v.Nodes[leader].Format {
		return ""
	}
	return successor
}

// earlierInService returns the nodes in service that have reported an earlier format than one node's.
func (v View) earlierInService(url string) (earlier []string) {
	for _, other := range sortedKeys(v.Nodes) {
		node := v.Nodes[other]
		hasReported := !node.Asked.IsZero()
		if hasReported && node.Format < v.Nodes[url].Format && !v.leaving(other) {
			earlier = append(earlier, other)
		}
	}
	return earlier
}

// newestFormat returns the highest format among a shard's voters.
func (v View) newestFormat(shard ids.Shard) (format int) {
	for _, url := range v.Members[shard].Voters {
		format = max(format, v.Nodes[url].Format)
	}
	return format
}

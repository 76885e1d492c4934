package cluster

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

// resumeTimeout is how long a replica that resumes waits for nodes that neither answer nor refuse.
// After that they count as unreachable.
const resumeTimeout = 500 * time.Millisecond

// These are two of the reasons why a replica cannot resume.
var (
	ErrAsking       = errors.New("asking")
	ErrOutdatedMark = errors.New("this node has run on another machine since it last ran here")
)

// Memory is what a running replica knows and its log does not. Its mark keeps this
// across a restart of the process.
type Memory struct {
	Floor Position // the floor of its pass
	Heard Position // the Rank of the latest member list that its node has reported
}

// Rank orders member lists.
func (m Members) Rank() Position { return Position{m.Forced, m.Version} }

// Resume returns a pass for a replica whose restart mark shows that it has forgotten nothing, or
// else an error that says what to wait for. To Raft, such a replica has only been slow, so it needs
// neither every voter's answer nor a change of leader. url is its node, and marks is the ID of that
// node's marks. Only reports that were requested after the time since, when the replica had
// stopped, count.
//
// It is still a cold start if no majority is running, because a copy of the disks may have taken
// over the bucket meanwhile.
func (v View) Resume(shard ids.Shard, url, marks string, memory Memory, since time.Time) (Pass, error) {
	self := v.Nodes[url]
	answered := func(n Node) bool { return n.Live && !n.Asked.Before(since) }
	for _, other := range sortedKeys(v.Nodes) {
		node := v.Nodes[other]
		if slices.Contains(node.OutdatedMarks, marks) {
			return Pass{}, fmt.Errorf("%w, says %s", ErrOutdatedMark, other)
		}
		// Any node may know of a later list, or of a forced start.
		if !answered(node) && node.Silent == 0 && self.Asked.Sub(since) < resumeTimeout {
			return Pass{}, fmt.Errorf("%w %s", ErrAsking, other)
		}
	}
	members := v.Members[shard]
	if members.Rank().Before(memory.Heard) {
		return Pass{}, errors.New("the node has forgotten the latest member list")
	}
	if Forced(self.Hosted[shard].Log.Term) < members.Forced {
		return Pass{}, errors.New("the shard has been forced to start")
	}
	// A majority of intact voters together has every commit, and so knows the latest count of cold
	// starts.
	intact := func(n Node, r Replica) bool { return answered(n) && (r.Marked || r.State == Running && !r.BelowFloor) }
	if !v.majority(shard, intact) {
		return Pass{}, errors.New("too few voters have kept their memory")
	}
	// If other replicas have already counted a cold start, adopt their count, so that no majority
	// can go on without it.
	pass := Pass{Term: ColdStarts(v.highestTerm(shard)) << coldStartShift, Floor: memory.Floor}
	if !v.majority(shard, func(n Node, r Replica) bool { return intact(n, r) && r.State == Running }) {
		pass.Term = max(pass.Term, v.ColdStartTerm(shard))
	}
	return pass, nil
}

// Package cluster makes the decisions about replicas: when one may start,
// where they live and which of them leads. Each is a function of a View, with
// no I/O and no clock. Package gossip supplies the views, and
// docs/internals/replication.md explains the rules.
package cluster

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

// A Position is the end of a log.
type Position struct {
	Term, Index uint64
}

// Before reports whether q is the more advanced log, as Raft's elections do.
func (p Position) Before(q Position) bool {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index)) < 0
}

func later(p, q Position) Position {
	if p.Before(q) {
		return q
	}
	return p
}

// Members is a shard's list of replicas, from replica ID to node URL. Its maps
// are never changed once it is shared.
type Members struct {
	// Group is the latest group in which the list is known to have been the committed one.
	Group uint64 `json:",omitempty"`
	// Forced is the part of that group's number that replicas' IDs depend on (see forcedShift).
	Forced uint64 `json:",omitempty"`
	// Version is the log index of the last change. It is 0 in a bootstrap configuration, which
	// is the list that a shard is to be founded with.
	Version uint64
	// Term is that of the change's entry, or 0 if the list was read from a snapshot.
	Term     uint64 `json:",omitempty"`
	Voters   map[uint64]string
	Learners map[uint64]string `json:",omitempty"`
}

// Founding replicas have the IDs 1, 2, 3 and so on, below firstJoiner.
const firstJoiner = 100

// BootstrapConfig returns the list that founds a shard on these nodes.
func BootstrapConfig(urls []string) Members {
	m := Members{Voters: map[uint64]string{}}
	for i, url := range urls {
		m.Voters[uint64(i+1)] = url
	}
	return m
}

// Joined reports whether a replica was added after its shard was founded.
func Joined(id uint64) bool { return id >= firstJoiner }

// NextID returns an ID that no replica of the shard has ever had.
func (m Members) NextID() uint64 { return m.Forced<<32 + firstJoiner + m.Version }

// Removed reports whether a replica left the shard in this list or before it.
func (m Members) Removed(id uint64) bool {
	return id < m.NextID() && m.Voters[id] == "" && m.Learners[id] == ""
}

// Supersedes reports whether m is a later list than old.
func (m Members) Supersedes(old Members) bool {
	if len(old.Voters) == 0 {
		return len(m.Voters) > 0
	}
	return Position{old.group(), old.Version}.Before(Position{m.group(), m.Version})
}

// group returns the latest group that had the list. Lists rank by it first, because a group may
// begin without the last change of the one before it (G1).
func (m Members) group() uint64 { return max(m.Group, Group(m.Term), Group(m.Forced<<forcedShift)) }

// AsOf returns the list, known to be the committed one after an entry of a term.
func (m Members) AsOf(term uint64) Members {
	m.Group = max(m.Group, Group(term))
	m.Forced = max(m.Forced, term>>forcedShift)
	return m
}

// At returns the ID of a node's replica, or 0.
func (m Members) At(url string) uint64 {
	for _, list := range []map[uint64]string{m.Voters, m.Learners} {
		for id, at := range list {
			if at == url {
				return id
			}
		}
	}
	return 0
}

// all returns the voters and the learners together.
func (m Members) all() map[uint64]string { return merged(m.Voters, m.Learners) }

func merged[K comparable, V any](first, second map[K]V) map[K]V {
	all := map[K]V{}
	maps.Copy(all, first)
	maps.Copy(all, second)
	return all
}

// FirstToStand returns the voter that tries first to take a silent leader's place, or 0. The choice
// rotates with the shard's number, so that one node does not win every election.
func (m Members) FirstToStand(shard ids.Shard, leader uint64) uint64 {
	others := slices.DeleteFunc(sortedKeys(m.Voters), func(id uint64) bool { return id == leader })
	if len(others) == 0 {
		return 0
	}
	slices.SortFunc(others, func(a, b uint64) int { return cmp.Compare(m.Voters[a], m.Voters[b]) })
	return others[int(shard)%len(others)]
}

func sortedKeys[K cmp.Ordered, V any](m map[K]V) []K { return slices.Sorted(maps.Keys(m)) }

// A State is what a replica is doing.
type State string

// Only a running replica votes, acknowledges or answers.
const (
	Opening State = "opening" // it does not know yet what its disk holds, or cannot read it now
	Waiting State = "waiting" // at the start gate
	Damaged State = "damaged" // at the start gate, and its data cannot be used
	Running State = "running"
)

// A Replica is what a node says about one of its replicas.
type Replica struct {
	ID    uint64
	State State
	Why   string `json:",omitempty"` // why it is not running
	// Stopped is the total time for which it has not run while its shard had a leader, since it was
	// last ready. It is 0 while it runs, unless its disk hangs.
	Stopped time.Duration `json:",omitempty"`
	// Starting says that it does not run yet, although nothing has failed. It is opening its files,
	// or passing the start gate.
	Starting bool `json:",omitempty"`
	// Stuck says that it waits at the gate for a reason that will last until somebody acts.
	Stuck bool `json:",omitempty"`
	// Claiming says that it waits at the gate, and has found that the shard can regroup.
	Claiming bool `json:",omitempty"`

	// Run is a random value that one claim may admit. A pass, a restart or a failure changes it (G4).
	Run uint64 `json:",omitempty"`
	// Group is the group in which it runs. At the gate, it is the lowest that it will still enter.
	Group uint64 `json:",omitempty"`
	// Consents says that a claim may list it: it is at the gate, or has long had no leader (G2).
	Consents bool `json:",omitempty"`

	Term    uint64
	Log     Position
	Commit  uint64 // the highest index that it knows to be committed
	Version uint64 // the version of the last member list that it knows to be committed
	// Applied is the last entry in its rows, which may be ahead of its log.
	Applied Position `json:",omitzero"`
	// Shipped is how far it knows the bucket to have the log.
	Shipped Position `json:",omitzero"`
	// Promoting is the node that becomes a voter if the uncommitted part of this replica's log
	// commits.
	Promoting string `json:",omitempty"`
	// Learner says that, according to its own log, it is not a voter, and so may not stand for
	// election.
	Learner bool `json:",omitempty"`
	// Heard is the version of the member list that its node knew before the other fields were read.
	// Since then, it has sent nothing to any replica that this list removed.
	Heard uint64
	// BelowFloor says that its log has not yet reached the floor of its Pass.
	BelowFloor bool `json:",omitempty"`
	// Refill is how far its log must get before the replica counts as a full copy again, or zero.
	// It is the floor that the replica got when it last started with a log that had been emptied
	// and had not caught up since. Unlike BelowFloor, it survives a restart. While the replica does
	// not know how many writes it has lost, Refill is beyond every log.
	Refill Position `json:",omitzero"`
	// KeptSince is a group, or 0. The process found the log at its floor in that group, and has seen
	// that the log has lost nothing whenever it was opened again.
	KeptSince uint64 `json:",omitempty"`

	Leads bool `json:",omitempty"`
	Ready bool `json:",omitempty"` // it has kept up with the leader for a while
	// Asleep says that it has no work, so that its report is unlikely to change.
	Asleep bool `json:",omitempty"`
	// Demoted says that it has lately led and got nothing done, so that others should lead instead.
	Demoted bool `json:",omitempty"`
	// WarmedUp says that it has led for long enough to have warmed up.
	WarmedUp bool `json:"Settled,omitempty"`
	// Tenured says that it has led for at least the time that the function Tenure gives.
	Tenured bool `json:",omitempty"`
	// Load is how many bytes a second the shard has lately committed.
	Load   int `json:",omitempty"`
	Digest Digest
}

// A Digest is the checksum of one range of rows at one log index.
type Digest struct {
	Index, Sum uint64
}

// A Report is what a node says about itself.
type Report struct {
	URL              string
	Zone             string   `json:",omitempty"`
	Shards, Replicas int      // from its configuration
	Format           int      `json:",omitempty"` // of the rows that it writes; 0 up to format 11
	Apart            int      `json:",omitempty"` // see View.apart
	Full             bool     `json:",omitempty"` // its disk is nearly full
	Crowding         Crowding `json:",omitempty"`
	Allowance        int64    `json:",omitempty"` // see Allowance; 0 unless its memory is Full
	Stopping         bool     `json:",omitempty"` // it has begun a clean stop
	Fitness          Fitness  `json:",omitzero"`
	Speed            Speed    `json:",omitzero"`
	Failing          bool     `json:",omitempty"` // one of its replicas recently stayed stopped for replace_after
	Hosted           map[ids.Shard]Replica
	// Claims has those that the node has lately made.
	Claims map[ids.Shard]Claim `json:",omitempty"`
	// Members has the latest committed list that it has heard of, for every shard.
	Members map[ids.Shard]Members
}

// A Node is what is known of one node.
type Node struct {
	Report
	NodeState NodeState
	Asked     time.Time     // when Report was asked for; zero if there is none
	Live      bool          // it answered the last time that it was asked
	Silent    time.Duration // how long it has failed to answer; 0 until it first fails
}

// A View is one node's knowledge of the cluster, itself included.
type View struct {
	Nodes   map[string]Node
	Members map[ids.Shard]Members
}

// replica returns what a live node says about the replica with this ID. It is
// the zero value if the node is silent, or has nothing of that replica.
func (v View) replica(shard ids.Shard, id uint64, url string) Replica {
	if node := v.Nodes[url]; node.Live && node.Hosted[shard].ID == id {
		return node.Hosted[shard]
	}
	return Replica{}
}

// Leader returns the live node that leads a shard in the highest term, or "".
func (v View) Leader(shard ids.Shard) (url string, term uint64) {
	for at, node := range v.Nodes {
		if r := node.Hosted[shard]; node.Live && r.Leads && r.Term > term && Group(r.Term) >= v.Members[shard].group() {
			url = at
			term = r.Term
		}
	}
	return url, term
}

// Leading is Leader for all the shards that have one.
func (v View) Leading() map[ids.Shard]string {
	leaders := make(map[ids.Shard]string, len(v.Members))
	terms := make(map[ids.Shard]uint64, len(v.Members))
	for url, node := range v.Nodes {
		for shard, r := range node.Hosted {
			members, listed := v.Members[shard]
			if listed && node.Live && r.Leads && r.Term > terms[shard] && Group(r.Term) >= members.group() {
				leaders[shard] = url
				terms[shard] = r.Term
			}
		}
	}
	return leaders
}

// wantedReplicas returns how many replicas each shard should have. It also counts the last report
// of a silent node that may be back soon. Otherwise, while the setting is being raised one node at
// a time, restarting the only node that has the new value would make every shard drop voters.
// unsure is true if such a node has been silent ever since this one started, so that its setting is
// unknown.
func (v View) wantedReplicas(replaceAfter time.Duration) (replicas int, unsure bool) {
	for _, node := range v.Nodes {
		if node.Silent < replaceAfter {
			replicas = max(replicas, node.Replicas)
			unsure = unsure || node.Replicas == 0
		}
	}
	return replicas, unsure
}

// Wanted returns the highest numbers of shards and replicas that any node is
// configured with, so that a rolling change takes effect once.
func (v View) Wanted() (shards, replicas int) {
	for _, node := range v.Nodes {
		if node.Live {
			shards = max(shards, node.Shards)
			replicas = max(replicas, node.Replicas)
		}
	}
	return shards, replicas
}

// Shipped returns how far any node knows the bucket to have a shard's log.
func (v View) Shipped(shard ids.Shard) (shipped Position) {
	for _, node := range v.Nodes {
		if at := node.Hosted[shard].Shipped; shipped.Before(at) {
			shipped = at
		}
	}
	return shipped
}

package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

// This file decides who may begin a group, and with what. docs/internals/log.md defines the rules
// that it cites, and lab/model/regroup checks them.

// A Head is what the bucket says of a shard.
type Head struct {
	// Group is the only group that may ship entries.
	Group uint64
	// End is the last entry that is shipped, and Members the list as of that entry.
	End     Position
	Members Members
	// Others says that a caller who cannot restore its hold may have been answered ahead of End.
	Others bool `json:",omitempty"`
	// Final says that nobody has been answered ahead of End, because the shard was stopping.
	Final bool `json:",omitempty"`
}

// led reports whether a leader of a group has made the entry at a position.
func led(at Position, group uint64) bool { return at.Term > FirstTerm(group) }

// ShippedSinceClaim reports whether the head's group has got as far as shipping an entry.
func (h Head) ShippedSinceClaim() bool { return led(h.End, h.Group) }

// A Claim begins a group. Its claimer writes it into the head, and then gossips it.
type Claim struct {
	// Head is the head with the claim in it.
	Head Head
	// Runs has, by the ID of its replica, each run that may enter the group on this claim (G4).
	Runs map[uint64]uint64
	// Promoted has the node of a voter that the head lacks, by the ID of its replica.
	Promoted map[uint64]string `json:",omitempty"`
	// KeptSince is the previous group if the shard has certainly lost none of its commits, or else 0 (G11).
	KeptSince uint64 `json:",omitempty"`
	// Loaded is the position at which a recovery has loaded the rows of all the head's voters, or zero.
	// The entries from there to the head's end are empty, and of the group's first term.
	Loaded Position `json:",omitzero"`
	// Pass is zero until all the runs have reported their logs (G5).
	Pass Pass `json:",omitzero"`
}

// nodeOf returns the URL of a listed replica.
func (c Claim) nodeOf(id uint64) string { return cmp.Or(c.Head.Members.Voters[id], c.Promoted[id]) }

// InGroup returns the claim with a higher number for its group.
func (c Claim) InGroup(group uint64) Claim {
	c.Head.Group = group
	if c.Loaded.Index > 0 {
		term := FirstTerm(group)
		c.Head.End.Term = term
		c.Head.Members.Term = term
		c.Head.Members = c.Head.Members.AsOf(term)
	}
	return c
}

// Group returns the latest group of a shard that any node in reach has heard of.
func (v View) Group(shard ids.Shard) (group uint64) {
	for _, node := range v.Nodes {
		if r := node.Hosted[shard]; node.Live {
			group = max(group, r.Group, Group(r.Term), node.Claims[shard].Head.Group)
		}
	}
	return group
}

// Admitting returns the claim whose pass admits a run, and the ID that it gives to the run's replica.
// The ID is 0 if there is no such claim.
func (v View) Admitting(shard ids.Shard, run uint64) (latest Claim, id uint64) {
	for _, node := range v.Nodes {
		claim := node.Claims[shard]
		for listedID, listed := range claim.Runs {
			if listed == run && claim.Pass.Term > latest.Pass.Term {
				latest, id = claim, listedID
			}
		}
	}
	return latest, id
}

// Propose returns the claim that may be made on a head, or else what to wait for (G2). since is when
// the caller began to wait.
func (v View) Propose(shard ids.Shard, head Head, since time.Time) (Claim, error) {
	consenting, absent := v.muster(shard, head, since)
	if !consenting.hasEveryCommit() {
		return Claim{}, orAbsent(ErrLogsLost, absent)
	}
	claim, err := v.propose(shard, head, consenting, absent)
	if err != nil {
		return Claim{}, err
	}
	if !head.Others || head.Final || claim.KeptSince != 0 {
		return claim, nil
	}
	// A hold that nobody can restore may be on one disk only, if another is old.
	best, _ := consenting.floor(head.End) // propose has seen that it succeeds
	excused := v.excused(shard, head, best)
	absent = slices.DeleteFunc(absent, func(url string) bool { return url == excused })
	if len(absent) > 0 {
		return Claim{}, errAbsent(absent)
	}
	if err := consenting.checkRemovedOfThree(best); err != nil {
		return Claim{}, err
	}
	return claim, v.checkCommitted(shard, best)
}

// UnseenGroups is how many numbers a recovery skips. The bucket's count of groups is what keeps a number from
// being used twice. This is only slack for a rollback of the whole bucket, which the guarantees exclude.
// The skip also tells the next leader that there was a recovery.
const UnseenGroups = 1 << 10

// ProposeOnOrder is Propose once an operator has vouched that the absent voters have stopped, and has
// accepted the loss of early grants (G18).
func (v View) ProposeOnOrder(shard ids.Shard, head Head) (Claim, error) {
	consenting, absent := v.muster(shard, head, time.Time{})
	claim, err := v.propose(shard, head, consenting, absent)
	claim.Head.Group += UnseenGroups
	claim.KeptSince = 0
	return claim, err
}

// propose checks the conditions without which a claim could lose what is shipped.
func (v View) propose(shard ids.Shard, head Head, consenting muster, absent []string) (Claim, error) {
	if _, err := consenting.floor(head.End); err != nil {
		return Claim{}, orAbsent(err, absent)
	}
	if !consenting.canRegroup() {
		return Claim{}, orAbsent(ErrLogsLost, absent)
	}
	claim := Claim{Head: head, Runs: map[uint64]uint64{}, Promoted: consenting.promoted}
	claim.Head.Group = v.nextGroup(shard, head)
	for _, r := range consenting.listed {
		claim.Runs[r.ID] = r.Run
	}
	kept := consenting.majority(consenting.voters, func(r Replica) bool { return r.KeptSince != 0 && r.KeptSince <= head.Group && !r.Learner })
	if kept && head.ShippedSinceClaim() {
		claim.KeptSince = head.Group
	}
	return claim, nil
}

func (v View) nextGroup(shard ids.Shard, head Head) uint64 {
	return max(head.Group, v.Group(shard), v.Members[shard].group()) + 1
}

// ProposeLoaded returns the claim of a recovery that has loaded a head's rows on some nodes (G18).
// runs has the run that each node has given to its load.
func (v View) ProposeLoaded(shard ids.Shard, head Head, runs map[string]uint64) Claim {
	claim := Claim{Head: head, Loaded: head.End, Runs: map[uint64]uint64{}}
	next := &claim.Head
	next.Group = v.nextGroup(shard, head) + UnseenGroups
	next.End.Term = FirstTerm(next.Group)
	next.Members = Members{Version: head.End.Index, Term: next.End.Term, Voters: map[uint64]string{}}.AsOf(next.End.Term)
	for _, url := range sortedKeys(runs) { // one entry for each voter, so that each gets an ID of its own
		id := next.Members.NextID()
		next.Members.Voters[id] = url
		claim.Runs[id] = runs[url]
		next.Members.Version++
	}
	next.End.Index = next.Members.Version
	return claim
}

// PassFor returns a claim's pass, once each of its runs has stopped Raft and reported its log. A
// majority has then left the old group, which can commit nothing more (G5).
func (v View) PassFor(shard ids.Shard, claim Claim) (_ Pass, ready bool) {
	head := claim.Head
	pass := Pass{Term: FirstTerm(head.Group), Floor: head.End, Claimed: head.End.Index > 0, KeptSince: claim.KeptSince}
	if claim.Loaded.Index > 0 {
		for _, node := range v.Nodes {
			if r := node.Hosted[shard]; node.Live && r.State == Running && r.Group < head.Group {
				return Pass{}, false
			}
		}
		return pass, true
	}
	var reported muster
	for id, run := range claim.Runs {
		r := v.replica(shard, id, claim.nodeOf(id))
		if r.Run != run || r.Group != head.Group || !r.atGate() {
			return Pass{}, false
		}
		reported.listed = append(reported.listed, r)
	}
	var err error
	pass.Floor, err = reported.floor(head.End)
	return pass, err == nil
}

// ClaimersBefore returns how many voters at the gate have their turn to claim before one. Any claim is
// safe, so turns only spare the bucket some writes.
func (v View) ClaimersBefore(shard ids.Shard, members Members, own uint64) (count int) {
	for id, url := range members.Voters {
		if id < own && v.replica(shard, id, url).atGate() {
			count++
		}
	}
	return count
}

// Homes chooses the voters of a shard that is loaded from the bucket. It prefers the nodes of the
// previous voters. placed has the lists that the same recovery has chosen for other shards.
func (v View) Homes(shard ids.Shard, previous Members, placed map[ids.Shard]Members) (urls []string) {
	v.Members = merged(v.Members, placed)
	_, replicas := v.Wanted()
	for _, url := range v.spares(Members{}) {
		if previous.Voters[previous.At(url)] == url && len(urls) < replicas {
			urls = append(urls, url)
		}
	}
	return v.fill(shard, urls, replicas)
}

// RunHasEnded reports whether a claim waits in vain for the report of one of its runs.
func (v View) RunHasEnded(shard ids.Shard, claim Claim) bool {
	for id, run := range claim.Runs {
		if claim.Loaded.Index == 0 && v.replica(shard, id, claim.nodeOf(id)).Run != run {
			return true
		}
	}
	return false
}

// AheadOf returns a node whose replica shows that a head is not the latest that was written, or "".
func (v View) AheadOf(shard ids.Shard, head Head) string {
	for _, url := range sortedKeys(v.Nodes) {
		r := v.Nodes[url].Hosted[shard]
		ahead := Group(r.Log.Term) > head.Group || head.End.Before(r.Shipped)
		if ahead && v.Nodes[url].Live {
			return url
		}
	}
	return ""
}

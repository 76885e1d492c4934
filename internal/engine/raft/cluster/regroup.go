package cluster

import (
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
	// KeptSince is the previous group if the shard has certainly lost none of its commits, or else 0 (G11).
	KeptSince uint64 `json:",omitempty"`
	// Loaded is the position at which a recovery has loaded the rows of all the head's voters, or zero.
	// The entries from there to the head's end are empty, and of the group's first term.
	Loaded Position `json:",omitzero"`
	// Pass is zero until all the runs have reported their logs (G5).
	Pass Pass `json:",omitzero"`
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

// A muster is the replicas that are ready to begin a group, out of some voters.
type muster struct {
	voters int
	listed []Replica
}

// majority reports whether counts returns true for more than half of the voters. Exactly half is too
// few, because the list may have been one longer or shorter when an entry was committed.
func (m muster) majority(counts func(Replica) bool) bool {
	counted := 0
	for _, r := range m.listed {
		if counts(r) {
			counted++
		}
	}
	return counted > m.voters/2
}

// floor returns the position that the group's first leader must have: the best of the bucket, the
// logs and the rows (G5). It fails if no log reaches that.
func (m muster) floor(shipped Position) (Position, error) {
	var best, applied Position
	for _, r := range m.listed {
		// A floor that only a learner reaches would leave nobody to elect.
		if r.usable() && !r.Learner {
			best = later(best, r.Log)
			applied = later(applied, r.Applied)
		}
	}
	if best.Before(shipped) {
		return best, stuck("the bucket has entry %d, but the best usable log ends at %d, so the disks in reach are old or empty; "+
			"bring back the latest disks, or run `tidemark recover`", shipped.Index, best.Index)
	}
	if best.Index == 0 {
		return best, ErrBlank
	}
	if best.Before(applied) {
		return best, errCommitLost(applied.Index, best)
	}
	return best, nil
}

// Propose returns the claim that may be made on a head, or else what to wait for (G2). since is when
// the caller began to wait.
func (v View) Propose(shard ids.Shard, head Head, since time.Time) (Claim, error) {
	consenting, absent := v.muster(shard, head.Members, since)
	if !consenting.majority(Replica.full) {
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
	if len(absent) > 0 {
		return Claim{}, errAbsent(absent)
	}
	best, _ := consenting.floor(head.End) // propose has seen that it succeeds
	return claim, v.checkCommitted(shard, best)
}

// unseenGroups is how many numbers a recovery skips. If the head is gone or has gone back, an absent disk may
// be of a later group than anything in reach shows. It must not pass for the new group's, or outrank that.
const unseenGroups = 1 << 10

// ProposeOnOrder is Propose once an operator has vouched that the absent voters have stopped, and has
// accepted the loss of early grants (G18).
func (v View) ProposeOnOrder(shard ids.Shard, head Head) (Claim, error) {
	consenting, absent := v.muster(shard, head.Members, time.Time{})
	claim, err := v.propose(shard, head, consenting, absent)
	claim.Head.Group += unseenGroups
	claim.KeptSince = 0
	return claim, err
}

// muster returns the voters that consent, and the nodes of those that may still have a log to offer.
func (v View) muster(shard ids.Shard, members Members, since time.Time) (consenting muster, absent []string) {
	consenting.voters = len(members.Voters)
	for id, url := range members.Voters {
		r := v.replica(shard, id, url)
		holdsNothing := r.ID == 0 && v.answered(shard, url, since)
		if r.Consents {
			consenting.listed = append(consenting.listed, r)
		} else if !holdsNothing {
			absent = append(absent, url)
		}
	}
	slices.Sort(absent)
	return consenting, absent
}

// propose checks the conditions without which a claim could lose what is shipped.
func (v View) propose(shard ids.Shard, head Head, consenting muster, absent []string) (Claim, error) {
	if _, err := consenting.floor(head.End); err != nil {
		return Claim{}, orAbsent(err, absent)
	}
	if !consenting.majority(func(Replica) bool { return true }) {
		return Claim{}, orAbsent(ErrLogsLost, absent)
	}
	claim := Claim{Head: head, Runs: map[uint64]uint64{}}
	claim.Head.Group = v.nextGroup(shard, head)
	for _, r := range consenting.listed {
		claim.Runs[r.ID] = r.Run
	}
	kept := consenting.majority(func(r Replica) bool { return r.KeptSince != 0 && r.KeptSince <= head.Group && !r.Learner })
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
	next.Group = v.nextGroup(shard, head) + unseenGroups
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
		r := v.replica(shard, id, head.Members.Voters[id])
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
func (v View) Homes(previous Members, placed map[ids.Shard]Members) (urls []string) {
	v.Members = merged(v.Members, placed)
	_, replicas := v.Wanted()
	for _, url := range v.spares(Members{}) {
		if previous.Voters[previous.At(url)] == url && len(urls) < replicas {
			urls = append(urls, url)
		}
	}
	return v.fill(urls, replicas)
}

// RunHasEnded reports whether a claim waits in vain for the report of one of its runs.
func (v View) RunHasEnded(shard ids.Shard, claim Claim) bool {
	for id, run := range claim.Runs {
		if claim.Loaded.Index == 0 && v.replica(shard, id, claim.Head.Members.Voters[id]).Run != run {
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

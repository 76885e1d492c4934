package raft

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"math"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/rows"
)

// This file drives etcd's Raft, which is a state machine with no goroutine and no I/O.
// Whoever has an event for a replica runs Raft itself, under the replica's lock: a caller
// with a commit, a connection with a message, the log's writer, or the node's timer. So
// nothing that happens under that lock may wait for the disk or the network.

const (
	// These limit the size of one message, and how much a leader sends to a follower before it has
	// an acknowledgement.
	maxMessageBytes  = 1 << 20
	maxInflightBytes = 16 << 20
	maxInflight      = 1024

	// Nobody waits for a follower to apply entries, so it does that only at the next beat of the
	// timer, or when it has this many.
	followerApplies = 64
)

// consensus is the part of a replica that its lock guards.
type consensus struct {
	mu      sync.Mutex
	node    *raft.RawNode // nil once the replica has stopped
	commit  uint64
	version uint64 // the version of the member list that Raft has

	held      []heldMessages // in the order of the log
	proposals []proposal     // in the order of the log
	toApply   []task

	// quiet is set while Raft processes an acknowledgement, and suppresses its empty append
	// messages. Their only purpose is to announce a new commit index, which the next entries or the
	// next heartbeat will carry anyway.
	quiet      bool
	hadQuorum  time.Time
	spare      spare
	stood      *candidacy      // its last request for pre-votes
	handover   *handover       // or nil
	rebuilding map[uint64]bool // the followers to which rows are being sent
}

// heldMessages wait until the log is durable up to end.
type heldMessages struct {
	end      uint64
	messages []*pb.Message
	since    time.Time // set only if they are part of an election
}

// A proposal is an entry whose result somebody waits for.
type proposal struct {
	at   cluster.Position
	done chan rows.Result // buffered, so that sending the result never blocks
}

// A task is an entry on its way to the log, or from there to the rows.
type task struct {
	entry *pb.Entry
	done  chan rows.Result // or nil
}

// A leadership is a replica's current term, and the ID of the leader that it knows for that term,
// or 0.
type leadership struct{ id, term uint64 }

func (r *replica) startRaft() error {
	status := r.log.Status()
	r.commit = status.Commit
	r.version = status.Version
	r.rebuilding = map[uint64]bool{}
	r.sleep.willing = map[uint64]*pulse{}
	r.leader.Store(&leadership{term: status.Term})
	r.log.Listen(r)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.guarded(func() {
		var err error
		r.node, err = raft.NewRawNode(&raft.Config{
			ID: r.id, Storage: r.log, Applied: min(r.rows.Applied(), status.Commit),
			ElectionTick: 2, HeartbeatTick: 1, // we never call Tick; see heartbeat.go
			AsyncStorageWrites: true, PreVote: true, StepDownOnRemoval: true,
			DisableProposalForwarding: true, // a deposed arbiter's Begin would end its successor's epoch
			MaxSizePerMsg:             maxMessageBytes, MaxInflightBytes: maxInflightBytes, MaxInflightMsgs: maxInflight,
			MaxCommittedSizePerReady: math.MaxInt64,
			// Discard Raft's log, which mentions every election. This logger still panics when one
			// of Raft's invariants is broken.
			Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		})
		if err != nil {
			r.breaker.Trip(err)
		}
	})
	return r.breaker.Err()
}

// stopRaft ends all of the replica's traffic at once, and for good.
func (r *replica) stopRaft() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.node = nil
	r.breakPromise()
}

// drive calls event under the replica's lock, unless Raft has stopped, and then does what Raft asks for.
func (r *replica) drive(event func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.node == nil || r.breaker.Failed() {
		return
	}
	r.guarded(func() {
		event()
		r.advance()
		r.quiet = false
	})
}

// guarded turns a panic into the failure of this one replica.
func (r *replica) guarded(work func()) {
	defer func() {
		if cause := recover(); cause != nil {
			r.node = nil
			r.breaker.Trip(fmt.Errorf("raft: %v\n%s", cause, debug.Stack()))
		}
	}()
	work()
}

// step passes a message to Raft. It ignores Raft's errors, which only say that Raft has no use for
// the message.
func (r *replica) step(m *pb.Message) { _ = r.node.Step(m) }

// receive takes a message from another replica.
func (r *replica) receive(m *pb.Message) {
	r.drive(func() {
		if m.GetTo() != r.id {
			return
		}
		r.stir()
		allowed := r.allow(m)
		if allowed {
			r.quiet = m.GetType() == pb.MsgAppResp && !m.GetReject()
			leader, term := r.follows()
			r.step(m)
			// A follower with a later term makes this leader step down, but may be unable to win
			// itself, because it has just passed the start gate or stood too late in a handover. So
			// stand for election again at once, instead of leaving the shard to wait for a timeout.
			if leader == r.id && m.GetTerm() > term && m.GetType() == pb.MsgAppResp {
				r.stand()
			}
		}
	})
}

// Synced implements raftlog.Listener.
func (r *replica) Synced() {
	r.drive(func() { r.quiet = true }) // advance releases the messages
}

// Loaded implements raftlog.Listener.
func (r *replica) Loaded() {
	r.drive(func() {
		r.followers.Range(func(id, p any) bool {
			if p.(*progress).silence() < targetHeard {
				r.resend(id.(uint64))
			}
			return true
		})
	})
}

func (r *replica) advance() {
	for {
		r.release()
		if !r.node.HasReady() {
			return
		}
		ready := r.node.Ready()
		var votes []*pb.Message
		for _, m := range ready.Messages {
			switch m.GetType() {
			case pb.MsgVote:
				votes = append(votes, m)
			case pb.MsgStorageAppend:
				r.save(m, votes)
			case pb.MsgStorageApply:
				r.handOut(m)
			default:
				r.send(m)
			}
		}
		if ready.SoftState != nil || ready.GetTerm() > r.leader.Load().term {
			status := r.node.BasicStatus()
			r.noteLeadership(leadership{status.Lead, status.GetTerm()})
		}
	}
}

// save gives the log what Raft wants written, and holds back every vote and acknowledgement
// until that is durable, the replica's own included. Requests for votes wait too, or a
// replica could win a term, forget it in a crash, and win it again.
//
// Raft is told at once that it can read the entries from the log. So a leader applies
// what a majority of followers has synced, even while its own disk hangs.
func (r *replica) save(m *pb.Message, votes []*pb.Message) {
	end, err := r.log.Append(m)
	if err != nil {
		panic(err)
	}
	held := votes
	for _, response := range m.GetResponses() {
		if response.GetType() == pb.MsgStorageAppendResp {
			r.step(response)
		} else {
			held = append(held, response)
		}
	}
	if len(held) > 0 {
		waiting := heldMessages{end: end, messages: held}
		if slices.ContainsFunc(held, isVote) {
			waiting.since = time.Now()
		}
		r.held = append(r.held, waiting)
	}
	if m.Commit != nil {
		r.commit = m.GetCommit()
		r.noteCommit()
		r.updateMembers()
	}
}

// isVote reports whether a message is a replica's vote, for itself or for another.
func isVote(m *pb.Message) bool { return m.GetType() == pb.MsgVoteResp && !m.GetReject() }

// release sends the held messages whose writes have become durable.
func (r *replica) release() {
	if len(r.held) == 0 {
		return
	}
	durable := r.log.Durable()
	count := 0
	for ; count < len(r.held) && r.held[count].end <= durable; count++ {
		// The other voters' disks may be as slow as this one, so leave them time to finish the election.
		if since := r.held[count].since; !since.IsZero() {
			r.detector.postpone(time.Now().Add(timeForSyncs(time.Since(since))))
		}
		for _, m := range r.held[count].messages {
			if m.GetTo() == r.id {
				r.step(m)
			} else {
				r.send(m)
			}
		}
	}
	r.held = slices.Delete(r.held, 0, count)
}

func (r *replica) send(m *pb.Message) {
	if r.quiet && m.GetType() == pb.MsgApp && len(m.GetEntries()) == 0 {
		return
	}
	r.sendOrHold(m)
}

func (r *replica) sendNow(m *pb.Message) {
	allowed := r.allow(m)
	if !allowed {
		return
	}
	url := r.urlOf(m.GetTo())
	if m.GetType() == pb.MsgSnap {
		r.beginRebuild(url, m)
	} else if url != "" {
		r.k.e.network.send(url, r.k.shard, m)
	}
}

// urlOf returns "" for a replica that has been removed, or that this node has not heard of yet.
func (r *replica) urlOf(id uint64) string {
	members := r.k.members()
	if url := members.Voters[id]; url != "" {
		return url
	}
	return members.Learners[id]
}

// updateMembers gives Raft the log's committed list, one replica at a time.
func (r *replica) updateMembers() {
	members := r.log.Members()
	if members.Version == r.version {
		return
	}
	r.version = members.Version
	r.useBothFollowers(time.Now())
	change := func(kind pb.ConfChangeType, id uint64) {
		r.node.ApplyConfChange(&pb.ConfChange{Type: &kind, NodeId: &id})
	}
	for id := range members.Voters {
		change(pb.ConfChangeAddNode, id)
	}
	for id := range members.Learners {
		change(pb.ConfChangeAddLearnerNode, id)
	}
	var removed []uint64
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, _ tracker.Progress) {
		if members.Voters[id] == "" && members.Learners[id] == "" {
			removed = append(removed, id)
		}
	})
	for _, id := range removed {
		change(pb.ConfChangeRemoveNode, id)
	}
}

// handOut queues committed entries to be applied to the rows. Raft is told at once that they are
// applied, since the only state that it depends on is the member list.
func (r *replica) handOut(m *pb.Message) {
	awaited := false
	for _, entry := range m.GetEntries() {
		t := task{entry: entry}
		for len(r.proposals) > 0 && r.proposals[0].at.Index <= entry.GetIndex() {
			p := r.proposals[0]
			r.proposals = r.proposals[1:]
			if p.at == positionOf(entry) {
				t.done = p.done
				awaited = true
			}
		}
		r.toApply = append(r.toApply, t)
	}
	for _, response := range m.GetResponses() {
		r.step(response)
	}
	r.log.Release(r.toApply[len(r.toApply)-1].entry.GetIndex())
	if awaited || len(r.toApply) >= followerApplies {
		wake(r.committed)
	}
}

// apply works through the committed entries until stop is closed. It is the only part of a commit that waits for the rows.
func (r *replica) apply(stop <-chan struct{}) error {
	var tasks []task
	for {
		select {
		case <-r.committed:
		case <-stop:
			return nil
		}
		clear(tasks)
		r.mu.Lock()
		empty := tasks[:0]
		tasks = r.toApply
		r.toApply = empty
		r.mu.Unlock()
		for _, t := range tasks {
			used, _ := r.rows.Memory()
			result, err := r.applyEntry(t.entry)
			if err != nil {
				return err
			}
			r.noteGrowth(used)
			if t.done != nil {
				t.done <- result
			}
		}
	}
}

// propose appends an entry if the replica leads in the given term. The caller may reuse the entry's
// data. If the term ends before the entry is applied, nothing is ever sent on the channel.
func (r *replica) propose(term uint64, entry *pb.Entry) (<-chan rows.Result, error) {
	var done chan rows.Result
	r.drive(func() {
		if *r.leader.Load() != (leadership{r.id, term}) {
			return
		}
		r.stir()
		done = make(chan rows.Result, 1)
		if r.handover != nil {
			r.handover.waiting = append(r.handover.waiting, task{&pb.Entry{Type: entry.Type, Data: bytes.Clone(entry.GetData())}, done})
			return
		}
		r.appendEntry(task{entry, done})
	})
	if done == nil {
		return nil, errNotLeading
	}
	return done, nil
}

// appendEntry proposes an entry to Raft. It also calls advance, so that the log's last index is up
// to date when the next call works out its entry's index.
func (r *replica) appendEntry(t task) {
	last, _ := r.log.LastIndex() // it cannot fail
	_, term := r.follows()
	err := r.node.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: &r.id, Entries: []*pb.Entry{t.entry}})
	if err != nil {
		t.done <- rows.Result{}
		return
	}
	r.proposals = append(r.proposals, proposal{cluster.Position{Term: term, Index: last + 1}, t.done})
	r.advance()
}

// A handover is a leader's attempt to have another voter take its place. That voter
// needs the whole log, so new entries wait. They are appended if the attempt fails.
type handover struct {
	to      uint64
	began   time.Time
	syncs   time.Duration // what that voter needs for its disk, during which it is silent
	waiting []task
}

// transfer begins a handover, unless one is under way.
func (r *replica) transfer(to uint64) {
	r.drive(func() {
		if leader, _ := r.follows(); leader == r.id && r.handover == nil {
			r.stir()
			r.useBothFollowers(time.Now())
			r.handover = &handover{to: to, began: time.Now()}
			r.node.TransferLeader(to)
		}
	})
}

// checkHandover abandons a handover that is failing. It does so soon if the other voter has fallen
// silent, and later if it is only slow.
func (r *replica) checkHandover(now time.Time) {
	h := r.handover
	if h == nil {
		return
	}
	// A new leader has not timed that voter yet, or only on entries that it already had. So go by
	// this node's disk too, and by the voter's writes as it catches up.
	p := r.progress(h.to)
	h.syncs = max(h.syncs, timeForSyncs(p.acks.Last()), timeForSyncs(r.k.e.wal.BatchTook()))
	mayBeSilent := h.syncs
	if p.acked.Load() < r.log.Status().Log.Index {
		mayBeSilent = min(h.syncs, handoverTimeout) // it cannot be standing yet, so its disk is no excuse
	}
	if now.Sub(h.began) < handoverTimeout+h.syncs && p.silence() < targetHeard+mayBeSilent {
		return
	}
	r.handover = nil
	r.node.TransferLeader(r.id) // a transfer to oneself cancels the transfer
	for _, t := range h.waiting {
		r.appendEntry(t)
	}
}

// assumeCommitted tells Raft that the log is committed up to the entry that made a member list. It
// does so with a fake heartbeat that has no sender.
func (r *replica) assumeCommitted(members cluster.Members) {
	r.drive(func() {
		if _, term := r.follows(); r.log.Awaits(members) {
			r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), To: new(r.id), Term: new(term), Commit: new(members.Version)})
		}
	})
}

func (r *replica) noteLeadership(now leadership) {
	if *r.leader.Load() == now {
		return
	}
	r.stir()
	r.breakPromise()
	r.leader.Store(&now)
	r.hadQuorum = time.Now()
	r.handover = nil
	r.spare = spare{late: r.spare.late}
	r.proposals = nil // their callers are about to be told that the term is over
	if now.id != 0 {
		r.changes.note(time.Now(), now.term)
	}
	var news *newLeader
	if url := r.k.members().Voters[now.id]; url != "" && now.id != r.id {
		news = &newLeader{url, time.Now()}
	}
	r.k.e.elected[r.k.shard].Store(news)
	wake(r.committed)
	wake(r.elected)
	if !r.compared.Load() {
		r.nudge()
	}
}

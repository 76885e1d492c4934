package sim

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ownership"
	"github.com/tidemark/tidemark/internal/store"
)

// This file stands in for an engine's cold start (G2, G3, G18). The consent of the replicas is left out, since
// a ledger has none. So any disks that reach the head may claim it, which is the worst that the engine allows.

var (
	errHeadChanged = errors.New("the head has changed")
	errStuck       = errors.New("the disks are old or empty")
)

// passGate begins a new group. It returns errStuck if only a recovery can do that.
func (n *node) passGate() error {
	w, c := n.w, n.shardHistory
	if n.stopped {
		return arbiter.ErrEnded
	}
	if w.onDatabase && !c.loads {
		return n.startUnclaimed()
	}
	stored, err := n.readHead()
	if err != nil {
		return err
	}
	if stored.Head == nil {
		return n.startUnclaimed()
	}
	log := w.logOf(c.id)
	head, err := log.archive().OpenHead(stored.Head)
	if err != nil {
		w.breach("log has a gap: the head of shard %d cannot be read: %v", c.id, err)
		return err
	}
	head, chain, err := n.archive().Continue(context.Background(), head)
	if err != nil {
		return err
	}
	rows := c.ledger.version
	if c.loads {
		if rows, err = log.loadWhole(head); err != nil { // The head has been replaced, and its log trimmed.
			return err
		}
		w.sleep(w.stall())
	}
	if rows.log.End().Before(head.End) {
		return errStuck
	}
	if !head.Final {
		if err := n.question(stored); err != nil {
			return err
		}
	}
	claim := bucketlog.Claim{Group: w.newGroup(), End: head.End}
	if c.loads && !w.onDatabase {
		const voters = 3
		claim.End = engine.Position{Term: engine.FirstTerm(claim.Group), Index: head.End.Index + voters}
		rows.log = memory.HistoryFrom(engine.Point{At: claim.End, Guard: rows.point().Guard})
		log.checker.versions[claim.End] = rows
	}
	w.reachIf(chain.Len() > 0, incrementsClaimed)
	if err := n.archive().End(context.Background(), chain); err != nil {
		return err
	}
	if err := n.writeClaim(stored, head.With(claim)); err != nil {
		return err
	}
	w.reachIf(c.loads, loadedFromBucket)
	c.ledger.install(rows)
	c.enterGroup(claim.Group, !w.onDatabase)
	return nil
}

// startUnclaimed is the start of a database, or of a shard that finds no head. The ownership record then decides whether it may serve.
func (n *node) startUnclaimed() error {
	c := n.shardHistory
	if c.ledger.rows.Len() == 0 && n.w.bucket.served[c.id] {
		return errStuck
	}
	c.enterGroup(n.w.newGroup(), false)
	return nil
}

// newGroup never returns a number twice, so no two histories have entries at the same position.
func (w *world) newGroup() uint64 {
	w.groups++
	return w.groups
}

func (c *shardHistory) enterGroup(group uint64, claimed bool) {
	c.ledger.coldStart = group
	c.claimed = claimed
	c.gated, c.loads = false, false
}

func (n *node) readHead() (store.Record, error) {
	records, err := recorder{n.w.bucket, n}.ReadRecords(context.Background(), n.shardHistory.id)
	if err != nil {
		return store.Record{}, err
	}
	if n.stopped {
		return store.Record{}, arbiter.ErrEnded
	}
	return records[n.w.logOf(n.shardHistory.id).bucket()], nil
}

// question leaves a running leader the time to object, by changing the head.
func (n *node) question(stored store.Record) error {
	const pollsToWait = 3
	w := n.w
	w.ask()
	w.sleep(pollsToWait * w.period())
	now, err := n.readHead()
	if err == nil && now.Version != stored.Version {
		w.reach(claimObjected)
		return errHeadChanged
	}
	return err
}

// ask changes the question. Each leader that reaches the bucket sees that at its next poll.
func (w *world) ask() {
	w.askedAt = w.now
	for _, c := range w.histories {
		if n := c.leader(); n.serving && !c.noBucket {
			w.after(w.upTo(w.period()), func() {
				n.owner.Ask()
				n.wakeSleepers()
			})
		}
	}
}

// poll is the best that a node could know of the question, and so gives the longest leases.
func (w *world) poll(c *shardHistory) ownership.Poll {
	if c.noBucket {
		return c.lastPoll
	}
	return ownership.Poll{Since: w.askedAt, Until: w.now}
}

func (n *node) writeClaim(old store.Record, claimed bucketlog.Head) error {
	w, c := n.w, n.shardHistory
	log := w.logOf(c.id)
	data, err := log.archive().SealHead(claimed)
	if err != nil {
		w.breach("wrong claim: %v", err)
		return err
	}
	err = recorder{w.bucket, n}.replace(log.bucket(), old, data, func() {
		w.logf("the claim of group %d by %s lands", claimed.Group, c.name)
		if c.mustNotWin {
			w.breach("copy won the record: %s has claimed the head, although its original runs", c.name)
		}
	})
	if n.stopped {
		return arbiter.ErrEnded
	}
	return err
}

// watchHead returns a group to the gate once its leader has found the head claimed by a later one (G1).
func (n *node) watchHead() {
	w, c := n.w, n.shardHistory
	if w.onDatabase || n.stopped || n != c.leader() {
		return
	}
	if w.logOf(c.id).claimedAfter(c) {
		w.reach(returnedToGate)
		w.cutPower(c)
	}
}

// claimedAfter reports whether the head is of a later group than a history is.
func (l *shardLog) claimedAfter(c *shardHistory) bool {
	head, _, err := l.archive().ReadHead(context.Background())
	return err == nil && head.Group > c.ledger.coldStart
}

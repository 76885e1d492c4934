package shard

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A lendCall answers LookUpSource for a shard that is about to grant a pin, or that renews a lease; see catalog/borrow.go.
type lendCall struct {
	s   *Shard
	req *api.LookUpSourceRequest

	id    ids.Snapshot
	reply *api.SandboxSource
}

func (c *lendCall) Prepare(ctx context.Context) error {
	f := newForm("source")
	c.id = field(f, "source", c.req.Source, parseSource).snapshot
	if f.err != nil {
		return f.err
	}
	c.s.replacements.beforePinning(ctx, c.id, c.s.Admission.readersWait)
	return nil
}

func (c *lendCall) Decide(tx *catalog.Tx) error {
	snapshot, err := tx.Snapshot(c.id)
	refusal, refused := errors.AsType[schema.Refusal](err)
	if err != nil && !refused {
		return err
	}
	reply := &api.SandboxSource{Refusal: uint32(refusal)}
	if refusal != schema.UnknownSnapshot { // A tombstone has these too, for retries.
		reply.Layer, reply.Namespace, reply.Marks = snapshot.Head.String(), snapshot.Namespace, marksReply(policy.MarksOf(snapshot))
	}
	if !refused {
		tx.AllowEarly()
		tx.RestsOn(snapshot.Stamp)
		reply.Snapshot = c.id.String()
		reply.Lent = tx.NoteLent(snapshot.Head, c.req.Authorised)
		reply.WrappedKey, reply.Missing = []byte(snapshot.Key), !tx.Whole(tx.State, snapshot.Head)
		reply.Popular = c.s.popularity.noteFork(c.id, tx.Env.Uptime)
		reply.Leased = reply.Lent && reply.Popular && c.offerLease(tx, snapshot.Head)
	}
	c.reply = reply
	return tx.State.Serving()
}

// offerLease notes each promise before it looks for a reason against it, so whoever brings such a reason later will wait.
// Forks rely on a lease too, and they are refused for more kinds of loss than pins are.
func (c *lendCall) offerLease(tx *catalog.Tx, head ids.Layer) bool {
	s := c.s
	if !s.Lender.Offer(c.id.Serial) || !s.AllClears.Offer() || s.replacements.has(c.id) {
		return false
	}
	_, isLost := lossesOf(s).findingIn(&tx.View, tx.State, head)
	return !isLost && !lossesOf(s).reportedLost(&tx.View, head)
}

func (c *lendCall) Reply(_ context.Context, decided error) (proto.Message, error) {
	const mostUses = 1 << 20
	if decided != nil {
		return nil, decided
	}
	c.reply.Group = c.s.Owner.Group()
	c.reply.Hot = c.reply.Leased && c.s.heat.note(c.id.Serial, int32(min(max(c.req.Uses, 1), mostUses)), time.Now())
	return c.reply, nil
}

func (c *lendCall) End() {}

// recallLeases is catalog.RecallLeases for some of the shard's snapshots, outside the arbiter's order. It returns the longest wait.
func (s Successors) recallLeases(snapshots []ids.Snapshot) (left time.Duration) {
	if s.lender == nil {
		return 0
	}
	view := s.Arbiter.Committed()
	state := view.State()
	for _, id := range snapshots {
		left = max(left, catalog.RecallLeases(view.View, &state, s.lender, id))
	}
	return left
}

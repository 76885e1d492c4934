package shard

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/grants"
)

// Pin grants a hold on a snapshot's head or on a sealed layer.
func (s *Shard) Pin(ctx context.Context, req *api.PinRequest) (*api.PinResponse, error) {
	return run[*api.PinResponse](ctx, s, s.NewCall(req))
}

func opensSandbox(req *api.PinRequest) bool { return req.GetSandbox() != "" || req.TakeOver != 0 }

type pinCall struct {
	s   *Shard
	req *api.PinRequest

	pin     catalog.Pin
	turn    turns
	decided func() // from limitHolds
	hold    schema.Hold
	chain   *chainOrder // or nil
	loan    *loan       // or nil
}

func (c *pinCall) Prepare(ctx context.Context) (err error) {
	s, req, pin := c.s, c.req, &c.pin
	f := newForm("pin")
	pin.Snapshot = optional(f, "snapshot", req.GetSnapshot(), ids.ParseSnapshot)
	pin.Layer = optional(f, "layer", req.GetLayer(), ids.ParseLayer)
	pin.Request = f.request(req.Token, req.Holder)
	if f.err != nil {
		return f.err
	}
	if err := holdersOf(s).checkNumber(ctx, pin.Holder); err != nil {
		return err
	}
	pin.Key, err = snapshotKeysOf(s).offer(req.EncryptionKey)
	if err != nil {
		return err
	}
	pin.Caller, err = ticketsOf(s).callerOf(pin.Holder.Number, req)
	if err != nil {
		return err
	}
	pin.TrustsRepeats = pin.HasTicket && !req.ChecksReceipts
	pin.SameMachine = s.sameMachineAs(pin.Holder, req.Grant)
	if c.isBorrowed() {
		c.loan, err = s.Links().askForLoan(ctx, req.GetSnapshot(), false)
		if err != nil {
			return err
		}
	}
	permit, denied := c.authorise(ctx)
	lacksHold := api.ReasonOf(denied) == api.NotGranted || errors.Is(denied, grants.ErrCitedHoldInDoubt)
	if lacksHold {
		replaces, err := s.replacesLostHold(ctx, req, pin.Layer)
		if err != nil {
			return err
		}
		if replaces {
			permit, denied = grants.ForLostHold(req), nil
		}
	}
	if c.loan != nil {
		if err := c.completeLoan(ctx, denied); err != nil {
			return err
		}
	}
	applyPermit(&pin.Request, permit, denied)
	c.turn, err = s.Admission.admit(ctx, req.Caller, permit, denied)
	if err != nil {
		return err
	}
	c.decided = s.limitHolds(ctx, req.Caller, &pin.Request)
	s.replacements.beforePinning(ctx, pin.Snapshot, s.Admission.readersWait)
	return nil
}

func (c *pinCall) Decide(tx *catalog.Tx) (err error) {
	tx.AllowEarly()
	c.hold, err = tx.Pin(c.pin)
	isHeld := err == nil && !c.hold.Released
	if isHeld && c.s.recent.find(c.hold.Head()) == nil {
		c.chain = c.s.chains.order(c.hold.Layer)
	}
	return err
}

func (c *pinCall) Reply(ctx context.Context, decided error) (proto.Message, error) {
	if errors.Is(decided, catalog.ErrMayBeLost) {
		if batch.WouldWait(ctx) {
			return nil, ctx.Err()
		}
		decided = c.decideIfAnswered(ctx)
	}
	if c.loan != nil {
		return c.borrowedReply(ctx, decided)
	}
	if decided != nil {
		return nil, decided
	}
	reply, err := c.s.pinReply(ctx, c.req, c.hold, c.chain)
	if err != nil {
		return nil, err
	}
	reply.Popular = !c.hold.Released && c.s.popularity.note(c.s.Arbiter, c.hold.Layer)
	reply.Hot = reply.Popular && c.hold.Snapshot != 0 && c.s.heat.note(c.hold.Snapshot, 1, time.Now())
	return reply, nil
}

// decideIfAnswered decides a pin that may have been lost, provided that its ticket has no more receipts to present.
func (c *pinCall) decideIfAnswered(ctx context.Context) error {
	s := c.s
	verdict, err := s.Peers.ReportDoubt(ctx, &api.ReportDoubtRequest{
		Shard: uint32(s.ID), Group: s.Owner.Group(), OnlyHolder: c.pin.Holder.Number, OnlyTicket: c.req.Ticket,
	})
	if err != nil {
		return fmt.Errorf("%w: asking shard 0: %v", catalog.ErrMayBeLost, err)
	}
	if !verdict.AllAnswered {
		return catalog.ErrMayBeLost
	}
	c.pin.HasAnswered = true
	_, err = decide(ctx, s, withoutResult(c.Decide))
	return err
}

func (c *pinCall) End() {
	if c.decided != nil {
		c.decided()
	}
	c.turn.end()
}

func (s *Shard) pinReply(ctx context.Context, req *api.PinRequest, hold schema.Hold, order *chainOrder) (_ *api.PinResponse, err error) {
	reply := &api.PinResponse{Hold: holdReply(hold, req.Holder)}
	if hold.Released {
		return reply, nil
	}
	reply.EncryptionKey, err = snapshotKeysOf(s).reveal(hold)
	if err != nil {
		return nil, err
	}
	reply.Marks, err = s.pinnedMarks(ctx, hold)
	if err != nil {
		return nil, err
	}
	receipt, err := ticketsOf(s).settle(reply.Hold, schema.Receipt{Hold: hold}, req)
	if err != nil {
		return nil, err
	}
	fullyPacked := req.Presign && req.PackUrls && req.Packed
	if fullyPacked {
		if recent := s.recentChain(hold.Head()); recent != nil {
			reply.PackedChain = recent.chain
			reply.PackedUrls = recent.urls
			reply.Renewal = s.renewal(hold.ID, req.Caller, recent.entries, receipt)
			return reply, nil
		}
	}
	entries, err := s.heldChain(hold, order)
	if err != nil {
		return nil, err
	}
	if req.Presign {
		if isHuge(entries) && batch.WouldWait(ctx) {
			return nil, ctx.Err()
		}
		reply.Renewal = s.renewal(hold.ID, req.Caller, entries, receipt)
	}
	if req.Presign && req.PackUrls {
		reply.PackedUrls, err = s.Store.PackGets(entries)
		if err != nil {
			return nil, err
		}
	}
	needsTransfers := req.Presign && reply.PackedUrls == nil
	if req.Packed && !needsTransfers {
		reply.PackedChain = s.packedReply(entries)
		if fullyPacked {
			s.recent.offer(signedChain{entries: entries, chain: reply.PackedChain, urls: reply.PackedUrls})
		}
		return reply, nil
	}
	chain := sealedLayers(entries)
	reply.Chain = s.layersReply(chain)
	if needsTransfers {
		err = presignGets(s.Store, reply.Chain, chain)
	}
	return reply, err
}

// heldChain reads a chain outside the arbiter's order, since a hold keeps it and chains never change.
// That fails only if the hold has just ended, as a retry will say.
func (s *Shard) heldChain(hold schema.Hold, order *chainOrder) ([]schema.Entry, error) {
	if entries := s.orderedChain(order); entries != nil {
		return entries, nil
	}
	if recent := s.recent.find(hold.Head()); recent != nil {
		return recent.entries, nil
	}
	view := s.Arbiter.Committed()
	entries := view.Chain(hold.Layer)
	return entries, view.Err()
}

// isHuge reports whether signing a chain's URLs would hold up the other calls of a batch.
func isHuge(chain []schema.Entry) bool {
	const mostObjects = 512
	objects := 0
	for i := range chain {
		objects += chain[i].Spec.Objects()
	}
	return objects > mostObjects
}

// Release ends a hold.
func (s *Shard) Release(ctx context.Context, req *api.ReleaseRequest) (*api.ReleaseResponse, error) {
	return run[*api.ReleaseResponse](ctx, s, &releaseCall{s: s, req: req})
}

type releaseCall struct {
	s   *Shard
	req *api.ReleaseRequest

	hold    ids.Hold
	receipt *schema.Receipt
	stamp   uint64
}

func (c *releaseCall) Prepare(ctx context.Context) (err error) {
	f := newForm("release")
	c.hold = field(f, "hold", c.req.Hold, ids.ParseHold)
	if f.err != nil {
		return f.err
	}
	c.receipt, err = ticketsOf(c.s).openReceipt(c.hold, c.req.Receipt)
	if err != nil || !c.req.ByOperator {
		return err
	}
	return c.s.withdrawProofs(ctx, c.hold)
}

func (c *releaseCall) Decide(tx *catalog.Tx) error {
	hold := c.hold
	tx.AllowEarly()
	tx.Release(hold)
	if c.receipt != nil {
		tx.ReleaseToken(*c.receipt)
	}
	if ticketsOf(c.s).caller(c.req.Durable, len(c.req.Ticket) > 0).Durable {
		tx.StandsInOutage = true
		tx.RestsOn(max(tx.LastWrite(), hold.Serial)) // A deposed group finds nothing to release of a later one's hold.
	} else {
		tx.NeedsNoLease = true // The answer shows nothing, and its caller repeats the release until that is shipped.
	}
	c.stamp = tx.LastWrite()
	return nil
}

func (c *releaseCall) Reply(_ context.Context, decided error) (proto.Message, error) {
	if decided != nil || len(c.req.Ticket) == 0 {
		return &api.ReleaseResponse{}, decided
	}
	return &api.ReleaseResponse{Settlement: ticketsOf(c.s).settlement(c.stamp)}, nil
}

func (c *releaseCall) End() {}

// ListShardHolds lists a holder's holds on this shard. The scan may have to skip many that have
// ended, so it runs outside the arbiter's order, where no grant waits for it.
func (s *Shard) ListShardHolds(ctx context.Context, shardReq *api.ListShardHoldsRequest) (*api.ListHoldsResponse, error) {
	f := newForm("list")
	req := shardReq.Request
	holder := field(f, "holder", req.GetHolder(), ids.ParseHolder)
	after := optional(f, "page_token", req.GetPageToken(), ids.ParseHold)
	size := f.pageSize(req.GetPageSize())
	if f.err != nil {
		return nil, f.err
	}
	if err := holdersOf(s).checkNumber(ctx, holder); err != nil {
		return nil, err
	}
	list := func(view catalog.Committed) (*api.ListHoldsResponse, error) {
		if !holder.SignedBy([]byte(view.State().Secret)) {
			return nil, schema.UnknownHolder
		}
		reply := &api.ListHoldsResponse{}
		if state := view.State(); state.InDoubt() {
			reply.ShardsInDoubt = []uint32{uint32(s.ID)}
		}
		holds, more := view.PageOfHolds(holder.Number, after.Serial, size)
		if more {
			reply.NextPageToken = holds[len(holds)-1].ID.String()
		}
		for _, h := range holds {
			reply.Holds = append(reply.Holds, holdReply(h, req.Holder))
		}
		return reply, nil
	}
	return lookAnd(ctx, s, list, func(tx *catalog.Tx) {
		tx.AllowEarly()
		tx.RestsOn(max(tx.LastWrite(), tx.State.Shipping.Hold)) // A listing has no ticket, and gives no receipts.
	})
}

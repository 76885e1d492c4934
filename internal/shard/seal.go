package shard

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/transport/fair"
)

// verifyTimeout leaves a call time to decide when the store hangs. If the bytes
// must be read and that takes longer, each retry goes on where the last one stopped.
const verifyTimeout = 10 * time.Second

// Seal verifies a layer and its open ancestors, and makes them pinnable.
func (s *Shard) Seal(ctx context.Context, req *api.SealRequest) (*api.SealResponse, error) {
	return run[*api.SealResponse](ctx, s, s.newSealCall(req))
}

type sealCall struct {
	sealing
	layer    string
	admitted *fair.Turn
}

func (s *Shard) newSealCall(req *api.SealRequest) *sealCall {
	return &sealCall{sealing: sealing{s: s, caller: req.Caller, uploaded: req.Uploaded}, layer: req.Layer}
}

func (c *sealCall) Prepare(ctx context.Context) (err error) {
	f := newForm("seal")
	c.head = field(f, "layer", c.layer, ids.ParseLayer)
	c.decision = func(tx *catalog.Tx, found findings) error { return tx.Seal(c.head, found.verdicts) }
	if f.err != nil {
		return f.err
	}
	c.admitted, err = c.s.Admission.admitSeal(ctx, c.caller)
	return err
}

func (c *sealCall) Reply(ctx context.Context, decided error) (proto.Message, error) {
	return &api.SealResponse{}, c.conclude(ctx, decided)
}

func (c *sealCall) End() { c.admitted.End() }

// A sealing is the part of a call that asks the store about the open part of a chain, and then decides.
// It decides even if the store has failed, because a retry must get its first
// answer whatever has happened to the layer or the store since (I8).
type sealing struct {
	s        *Shard
	caller   *api.Caller
	uploaded bool

	// The call's Prepare sets these.
	head     ids.Layer
	decision func(*catalog.Tx, findings) error
	// fearsLosses has it ask the other shards about their parts of the chain too. With onlyRetry it asks nobody.
	fearsLosses, onlyRetry bool

	found    findings
	storeErr error

	// These are for StartGather.
	next    batch.Step
	turn    *fair.Turn
	awaited atomic.Int32
	// alongside, if set, starts one more thing to wait for, which calls answered.
	alongside func(*batch.Batch)
	// unclear says that some answer was not a plain yes. The call then has yet to gather, and to decide.
	unclear atomic.Bool
}

// findings are what a sealing has learnt from outside its shard.
type findings struct {
	verdicts     catalog.Verdicts
	saidToBeLost bool
}

func (c *sealing) Gather(ctx context.Context) error {
	c.found = findings{}
	if c.onlyRetry {
		return nil
	}
	s := c.s
	if c.fearsLosses {
		c.found.saidToBeLost = lossesOf(s).askAboutLosses(ctx, c.head)
	}
	ctx, cancel := context.WithTimeout(ctx, verifyTimeout)
	defer cancel()
	if c.uploaded {
		ctx = store.AfterUpload(ctx)
	}
	c.storeErr = s.Owner.MaySeal()
	if c.storeErr == nil {
		c.found.verdicts, c.storeErr = s.verifyInTurn(ctx, c.caller, s.Arbiter.Committed().Unsealed(c.head))
	}
	return nil
}

func (c *sealing) StartGather(b *batch.Batch, next batch.Step) bool {
	s := c.s
	switch {
	case s.Batches == nil, c.onlyRetry, s.Owner.MaySeal() != nil:
		return false
	}
	hurry := new(batch.Hurry)
	layers := s.committed(hurry).Unsealed(c.head)
	if hurry.Err() != nil {
		return false
	}
	var err error
	c.turn, err = s.Admission.turnToVerify(hurry, c.caller, countObjects(layers))
	if err != nil {
		return false
	}
	var foreign []foreignPart
	if c.fearsLosses {
		foreign = c.foreignParts()
	}
	c.next = next
	c.awaited.Store(int32(1 + len(foreign)))
	if c.alongside != nil {
		c.awaited.Add(1)
		c.alongside(b)
	}
	for _, part := range foreign {
		lossesOf(s).startAskingAboutLosses(part, func(b *batch.Batch, lost bool) { c.answered(b, !lost) })
	}
	s.Batches.VerifySoon(b, layers, func(b *batch.Batch, verdicts catalog.Verdicts) {
		c.turn.End()
		c.found.verdicts = verdicts
		c.answered(b, len(verdicts) == len(layers))
	})
	return true
}

func (c *sealing) foreignParts() []foreignPart {
	base := c.s.orderedChain(c.s.chains.underUpload(c.head))
	if base == nil {
		return lossesOf(c.s).foreignParts(c.head)
	}
	return lossesOf(c.s).foreignPartsOf(base)
}

func (c *sealing) answered(b *batch.Batch, yes bool) {
	if !yes {
		c.unclear.Store(true)
	}
	left := c.awaited.Add(-1)
	if left == 0 {
		c.next.Continue(b, nil)
	}
}

func (c *sealing) Decide(tx *catalog.Tx) error {
	if c.unclear.Load() {
		tx.AllowEarly() // Nothing is decided, so there is nothing to wait for.
		return nil
	}
	return beginLinking(tx, c.decide)
}

func (c *sealing) decide(tx *catalog.Tx) error { return c.decision(tx, c.found) }

// conclude returns the call's outcome, given that of Decide.
func (c *sealing) conclude(ctx context.Context, decided error) error {
	if c.unclear.Load() && decided == nil {
		if batch.WouldWait(ctx) {
			return ctx.Err()
		}
		c.unclear.Store(false)
		if err := c.Gather(ctx); err != nil {
			return err
		}
		_, decided = decide(ctx, c.s, withoutResult(c.Decide))
	}
	err := c.s.Links().finishLinking(ctx, firm, c.decide, decided)
	switch {
	case c.storeErr == nil, !errors.Is(err, schema.ErrUnchecked):
		return err
	case api.ReasonOf(c.storeErr) == api.Overloaded:
		return c.storeErr
	}
	return fmt.Errorf("%w: %v", err, c.storeErr)
}

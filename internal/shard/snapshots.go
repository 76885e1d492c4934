package shard

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/intent"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/grants"
)

// Publish seals a head and makes it a snapshot.
func (s *Shard) Publish(ctx context.Context, req *api.PublishRequest) (*api.PublishResponse, error) {
	return run[*api.PublishResponse](ctx, s, s.newPublishCall(req))
}

type publishCall struct {
	sealing
	req *api.PublishRequest

	publish   catalog.Publish
	publisher string
	admitted  turns
	intended  uint64 // the serial in its intent, or 0
	snapshot  schema.Snapshot
}

func (s *Shard) newPublishCall(req *api.PublishRequest) *publishCall {
	return &publishCall{sealing: sealing{s: s, caller: req.Caller, uploaded: req.Uploaded}, req: req}
}

func (c *publishCall) Prepare(ctx context.Context) error {
	s, req, publish := c.s, c.req, &c.publish
	f := newForm("publish")
	*publish = catalog.Publish{
		Head:      field(f, "head", req.Head, ids.ParseLayer),
		Namespace: f.namespace(req.Namespace),
		Labels:    f.labels(req.Labels),
		TTL:       f.lifetime("ttl_ms", req.TtlMs),
		Created:   f.created(req),
		Origin:    f.origin(req),
		Marks:     f.marks(req),
	}
	publish.BeganConfirmed = req.BeganConfirmed
	optional(f, "follows", req.Follows, parseFollows)
	optional(f, "copy_of", req.CopyOf, ids.ParseSnapshot)
	if req.Follows != "" && req.CopyOf != "" {
		f.reject("follows", "a copy keeps the age of its original, so it cannot follow anything")
	}
	if req.TtlMs != 0 && req.CopyOf != "" {
		f.reject("ttl_ms", "a copy keeps the expiry of its original")
	}
	checkpoint := f.checkpoint(req, publish.Head)
	publish.Request = f.request(req.Token, req.Holder)
	if f.err != nil {
		return f.err
	}
	if err := holdersOf(s).checkNumber(ctx, publish.Holder); err != nil {
		return err
	}
	key, err := snapshotKeysOf(s).offer(req.EncryptionKey)
	if err != nil {
		return err
	}
	publish.Key = key
	publish.LostElsewhere = lossesOf(s).reportedLost
	permit, denied := authorise(ctx, s, s.Grants.Publish, req)
	applyPermit(&publish.Request, permit, denied)
	publish.Sequencer = sequencer(checkpoint, permit)
	c.publisher = publisherOf(req, permit.Terms)
	c.head = publish.Head
	c.decision = c.decidePublish
	c.fearsLosses = true
	c.onlyRetry = denied != nil // only a retry can succeed, and that needs neither the store nor other shards
	c.admitted, err = s.Admission.admitToStore(ctx, req.Caller, permit, denied)
	if err != nil || c.onlyRetry {
		return err
	}
	return s.completePublish(ctx, publish, req, permit)
}

// completePublish fills in what the permit decides, and what other shards know. None of
// that is in the request's fingerprint, so a retry does not depend on it.
func (s *Shard) completePublish(ctx context.Context, publish *catalog.Publish, req *api.PublishRequest, permit grants.Permit) (err error) {
	f := newForm("publish")
	publish.Namespace = f.namespace(permit.Namespace)
	publish.Labels = f.labels(permit.Labels)
	publish.Confined = permit.Confined
	if f.err != nil {
		return f.err
	}
	publish.Holdings, err = agesOf(s).lookUpHoldings(ctx, publish, permit.Follows)
	if err != nil {
		return err
	}
	publish.CopyOf, err = agesOf(s).original(ctx, req.CopyOf, publish.Namespace, permit.Labels)
	agesOf(s).follow(ctx, publish, permit.Follows, inheritsMarks(req))
	return err
}

func (c *publishCall) decidePublish(tx *catalog.Tx, found findings) (err error) {
	tx.Actor = c.publisher
	c.publish.SaidToBeLost = found.saidToBeLost
	if c.intended != 0 {
		c.snapshot, err = intent.Publish(tx, c.publish, c.intended, found.verdicts)
		return err
	}
	c.snapshot, err = tx.Publish(c.publish, found.verdicts)
	return err
}

func (c *publishCall) Reply(ctx context.Context, decided error) (proto.Message, error) {
	if err := c.conclude(ctx, decided); err != nil {
		return nil, err
	}
	c.End()
	if err := agesOf(c.s).awaitDate(ctx, &c.snapshot); err != nil {
		return nil, err
	}
	return &api.PublishResponse{Snapshot: snapshotReply(c.snapshot), Opened: c.s.openedBy(c.req.Checkpoint, c.snapshot.ID)}, nil
}

func (c *publishCall) End() { c.admitted.end() }

// GetSnapshot reads a snapshot and its chain in one decision.
func (s *Shard) GetSnapshot(ctx context.Context, req *api.GetSnapshotRequest) (*api.GetSnapshotResponse, error) {
	f := newForm("get")
	id := field(f, "snapshot", req.Snapshot, ids.ParseSnapshot)
	insteadOf := f.successors("instead_of", req.InsteadOf)
	if req.OrTrashed && req.OnlyIfIntact {
		f.reject("or_trashed", "nothing may be deleted in favour of a snapshot in the trash, so leave out only_if_intact")
	}
	if f.err != nil {
		return nil, f.err
	}
	if req.OrTrashed {
		return s.Deletions().getEvenIfTrashed(ctx, id)
	}
	var checked *api.Snapshot
	if req.OnlyIfIntact {
		var err error
		checked, err = successorsOf(s).checkRestorable(ctx, id, insteadOf)
		if err != nil {
			return nil, err
		}
	}
	s.replacements.beforeShowing(id, "", s.Admission.readersWait)
	type whole struct {
		snapshot schema.Snapshot
		chain    []schema.Entry
		missing  bool
	}
	w, err := decide(ctx, s, func(tx *catalog.Tx) (w whole, err error) {
		w.snapshot, err = tx.Snapshot(id)
		tx.AllowEarly()
		tx.RestsOn(w.snapshot.Stamp)
		if err == nil {
			w.chain = tx.Chain(w.snapshot.Head)
			_, w.missing = lossesOf(s).findingIn(&tx.View, tx.State, w.snapshot.Head)
		}
		return w, err
	})
	if err != nil {
		return nil, err
	}
	reply := &api.GetSnapshotResponse{Snapshot: snapshotReply(w.snapshot), Chain: s.layersReply(sealedLayers(w.chain))}
	reply.Snapshot.Missing = w.missing
	reply.Snapshot.SandboxExpiresUnixMs = checked.GetSandboxExpiresUnixMs() // A plain read must not wait for the sandbox's row.
	reply.Intact = req.OnlyIfIntact
	reply.Hot = s.heat.isHot(id.Serial, time.Now())
	return reply, nil
}

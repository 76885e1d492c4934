package shard

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/grants"
)

// AddLayers adds open layers on this shard, or forwards the request to the shard that the catalog
// has chosen.
func (s *Shard) AddLayers(ctx context.Context, req *api.AddLayersRequest) (*api.AddLayersResponse, error) {
	if req.Hold != "" {
		return s.renewAdd(ctx, req)
	}
	return run[*api.AddLayersResponse](ctx, s, &addCall{s: s, req: req})
}

func (s *Shard) renewAdd(ctx context.Context, req *api.AddLayersRequest) (*api.AddLayersResponse, error) {
	add, err := s.parseAdd(req)
	if err != nil {
		return nil, err
	}
	if err := holdersOf(s).checkNumber(ctx, add.Holder); err != nil {
		return nil, err
	}
	return s.renewUploads(ctx, req, add)
}

// AddForwarded stacks layers under a link to their parent, or as a new chain.
func (s *Shard) AddForwarded(ctx context.Context, req *api.AddForwardedRequest) (*api.AddLayersResponse, error) {
	return run[*api.AddLayersResponse](ctx, s, &addCall{s: s, req: req.Request, forwarded: req})
}

type addCall struct {
	s   *Shard
	req *api.AddLayersRequest
	// forwarded is nil, unless another shard has authorised the request and sent it on.
	forwarded *api.AddForwardedRequest

	add     catalog.Add
	permit  grants.Permit
	denied  error
	turn    turns
	decided func() // from limitHolds
	added   catalog.Added
	base    *chainOrder // for its publish

	popularParent bool
}

func (c *addCall) Prepare(ctx context.Context) (err error) {
	s, req, add := c.s, c.req, &c.add
	*add, err = s.parseAdd(req)
	if err != nil {
		return err
	}
	if c.forwarded != nil {
		add.ParentPublished = c.forwarded.ParentPublishedUnixMs
		c.permit, c.denied = s.forwardedPermit(c.forwarded)
	} else {
		if err := holdersOf(s).checkNumber(ctx, add.Holder); err != nil {
			return err
		}
		if add.Parent.Serial != 0 && add.Parent.Shard == s.ID {
			c.popularParent = s.popularity.note(s.Arbiter, add.Parent)
			add.FewSiblings = !c.popularParent
		}
		// A forward waits for the bucket, so a stalled shard keeps its layers.
		add.FewSiblings = add.FewSiblings || req.Beside != "" || s.Owner.Stalled()
		c.permit, c.denied = authorise(ctx, s, s.Grants.AddLayers, req)
	}
	applyPermit(&add.Request, c.permit, c.denied)
	s.setPayer(ctx, add, c.permit)
	c.turn, err = s.Admission.admitAdd(ctx, req, c.permit, c.denied)
	if err != nil {
		return err
	}
	c.decided = s.limitHolds(ctx, req.Caller, &add.Request)
	return nil
}

// isPlaced reports whether the layers must be on this shard although their parent is not, as must those of a sandbox's checkpoint.
func (c *addCall) isPlaced() bool {
	if c.forwarded != nil {
		return true
	}
	parentIsElsewhere := c.add.Parent.Serial != 0 && c.add.Parent.Shard != c.s.ID
	_, namesShard := c.add.Token.NamedShard()
	return parentIsElsewhere && (namesShard || c.req.Beside != "")
}

func (c *addCall) Decide(tx *catalog.Tx) error { return beginLinking(tx, c.decide) }

func (c *addCall) decide(tx *catalog.Tx) (err error) {
	tx.AllowEarly()
	if c.isPlaced() {
		c.added, err = tx.AddForwarded(c.add, tx.LinkAnswer)
	} else {
		c.added, err = tx.Add(c.add)
	}
	isNew := err == nil && !c.added.Forwarded && c.added.Layers[0].State == schema.Open
	if parent := c.add.Parent; isNew && parent.Serial != 0 && parent.Shard == c.s.ID {
		c.base = c.s.chains.order(parent)
	}
	return err
}

func (c *addCall) Reply(ctx context.Context, decided error) (proto.Message, error) {
	reply, err := c.reply(ctx, decided)
	if err != nil {
		return nil, err
	}
	reply.PopularParent = c.popularParent && c.parentIsSealed()
	return reply, nil
}

func (c *addCall) parentIsSealed() bool {
	parent, _ := c.s.Arbiter.Committed().LayerOrLink(c.add.Parent.Serial)
	return parent.State == schema.Sealed
}

func (c *addCall) reply(ctx context.Context, decided error) (*api.AddLayersResponse, error) {
	linksFor := firm
	if c.isPlaced() {
		linksFor = c.add.Caller
	}
	if err := c.s.Links().finishLinking(ctx, linksFor, c.decide, decided); err != nil {
		return nil, err
	}
	if c.base != nil {
		c.s.chains.noteUpload(c.added.Hold.Layer, c.base)
	}
	if !c.added.Forwarded || c.forwarded != nil {
		return c.s.addedReply(ctx, c.req, c.added)
	}
	if batch.WouldWait(ctx) {
		return nil, ctx.Err()
	}
	view := c.s.Arbiter.Committed()
	published := policy.LastPublished(view.View, c.add.Parent)
	if view.Err() != nil {
		return nil, view.Err()
	}
	forward := &api.AddForwardedRequest{Shard: uint32(c.added.To), Request: c.req, ParentPublishedUnixMs: published}
	forwardPermit(forward, c.permit, c.denied)
	c.turn.end() // the request takes a new turn on the other shard
	return c.s.Links().forwardAdd(ctx, forward)
}

func (c *addCall) End() {
	if c.decided != nil {
		c.decided()
	}
	c.turn.end()
}

func (s *Shard) parseAdd(req *api.AddLayersRequest) (catalog.Add, error) {
	f := newForm("add")
	if req.GetBeside() != "" {
		field(f, "beside", req.Beside, parseSource)
	}
	add := catalog.Add{
		Parent:  optional(f, "parent", req.GetParent(), ids.ParseLayer),
		Specs:   f.specs(req.GetLayers()),
		Payer:   schema.Payer{Namespace: f.namespace(req.GetNamespace())},
		Merge:   req.GetMerge(),
		Request: f.request(req.GetToken(), req.GetHolder()),
	}
	if len(req.GetReceipt()) > 0 && req.GetHold() == "" {
		f.reject("receipt", "give it together with its hold")
	}
	f.checkParts(req.GetLayers(), add.Specs)
	if f.err != nil {
		return add, f.err
	}
	s.spreadParts(req.Layers, add.Specs)
	if s.Grants != nil { // without TLS, nobody has checked the caller
		add.Payer.Credential = req.GetCaller().GetCredential()
	}
	add.SameMachine = s.sameMachineAs(add.Holder, req.GetGrant())
	var err error
	add.Caller, err = ticketsOf(s).callerOf(add.Holder.Number, req)
	if err != nil {
		return add, err
	}
	add.Key, err = snapshotKeysOf(s).offer(req.GetEncryptionKey())
	return add, err
}

func (s *Shard) addedReply(ctx context.Context, req *api.AddLayersRequest, added catalog.Added) (reply *api.AddLayersResponse, err error) {
	reply = &api.AddLayersResponse{Hold: holdReply(added.Hold, req.Holder), Layers: s.layersReply(added.Layers)}
	receipt := schema.Receipt{Hold: added.Hold, Added: uint8(len(added.Layers)), Namespace: cmp.Or(added.Layers[0].Payer.Namespace, defaultNamespace)}
	if _, err := ticketsOf(s).settle(reply.Hold, receipt, req); err != nil {
		return nil, err
	}
	awaitLink(reply.Hold, added.Layers[0].Parent, added.EarlyLink)
	// Once its grant has lapsed, a retry is answered with no URLs, and a renewal of them is refused.
	lapsed := s.Grants.CheckWriting(reply.Hold.Terms)
	onlySettles := req.Durable && !req.Presign
	if renews := req.Hold != "" && !onlySettles; renews && lapsed != nil {
		return nil, lapsed
	}
	if req.Presign && !added.Hold.Released && lapsed == nil {
		for i, l := range added.Layers {
			if l.State == schema.Open && err == nil {
				reply.Layers[i].Transfer, err = s.presignUpload(l, req.Layers[i])
			}
		}
	}
	return reply, err
}

// GetLayer reads a layer in any state.
func (s *Shard) GetLayer(ctx context.Context, req *api.GetLayerRequest) (*api.GetLayerResponse, error) {
	f := newForm("get")
	id := field(f, "layer", req.Layer, ids.ParseLayer)
	if f.err != nil {
		return nil, f.err
	}
	layer, err := decide(ctx, s, func(tx *catalog.Tx) (schema.Layer, error) { return tx.Layer(id) })
	if err != nil {
		return nil, err
	}
	return &api.GetLayerResponse{Layer: layerReply(s.Store.Repository(), layer)}, nil
}

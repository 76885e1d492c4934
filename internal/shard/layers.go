package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// verifyTimeout leaves a call time to decide when the store hangs. If the bytes
// must be read and that takes longer, each retry goes on where the last one stopped.
const verifyTimeout = 10 * time.Second

// AddLayers adds open layers on this shard, or forwards the request to the shard that the catalog
// has chosen.
func (s *Shard) AddLayers(ctx context.Context, req *api.AddLayersRequest) (*api.AddLayersResponse, error) {
	add, err := s.parseAdd(req)
	if err != nil {
		return nil, err
	}
	if err := s.checkNumber(ctx, add.Holder); err != nil {
		return nil, err
	}
	if req.Hold != "" {
		return s.renewUploads(ctx, req, add)
	}
	if add.Parent.Serial != 0 {
		add.FewSiblings = !s.isBusyParent(add.Parent)
		_, _ = s.Arbiter.Committed().Layer(add.Parent) // prefetch the row, so that the arbiter does not wait for it
	}
	permit, denied := authorise(ctx, s, s.Grants.AddLayers, req)
	applyPermit(&add.Request, permit, denied)
	s.setPayer(ctx, &add, permit)
	turn, err := s.Admission.admit(ctx, req.Caller, permit, denied, len(add.Specs))
	if err != nil {
		return nil, err
	}
	defer turn.end()
	decided := s.limitHolds(req.Caller, &add.Request)
	defer decided()
	added, err := s.addHere(ctx, add, req.Beside)
	if err != nil {
		return nil, err
	}
	if added.Forwarded {
		view := s.Arbiter.Committed()
		published := policy.LastPublished(view.View, add.Parent)
		if view.Err() != nil {
			return nil, view.Err()
		}
		forward := &api.AddForwardedRequest{Shard: uint32(added.To), Request: req, ParentPublishedUnixMs: published}
		forwardPermit(forward, permit, denied)
		turn.end() // the request takes a new turn on the other shard
		return s.forwardAdd(ctx, forward)
	}
	return s.addedReply(ctx, req, added)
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
	if s.Grants != nil { // without TLS, nobody has checked the caller
		add.Payer.Credential = req.GetCaller().GetCredential()
	}
	add.SameMachine = s.sameMachineAs(add.Holder, req.GetGrant())
	var err error
	add.Caller, err = s.callerOf(add.Holder.Number, req)
	if err != nil {
		return add, err
	}
	add.Key, err = s.offer(req.GetEncryptionKey())
	return add, err
}

func (s *Shard) addedReply(ctx context.Context, req *api.AddLayersRequest, added catalog.Added) (reply *api.AddLayersResponse, err error) {
	reply = &api.AddLayersResponse{Hold: holdReply(added.Hold, req.Holder), Layers: s.layersReply(added.Layers)}
	receipt := schema.Receipt{Hold: added.Hold, Added: uint8(len(added.Layers)), Namespace: cmp.Or(added.Layers[0].Payer.Namespace, defaultNamespace)}
	if _, err := s.settle(reply.Hold, receipt, req); err != nil {
		return nil, err
	}
	if settlement, link := reply.Hold.Settlement, added.EarlyLink; settlement != nil && link != nil {
		parent := &api.Progress{Shard: uint32(added.Layers[0].Parent.Shard), Group: link.Group, Awaits: link.EarlyHold}
		settlement.Progress = append(settlement.Progress, parent)
	}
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

// Seal verifies a layer and its open ancestors, and makes them pinnable.
func (s *Shard) Seal(ctx context.Context, req *api.SealRequest) (*api.SealResponse, error) {
	f := newForm("seal")
	id := field(f, "layer", req.Layer, ids.ParseLayer)
	if f.err != nil {
		return nil, f.err
	}
	return sealing(ctx, s, req, id, func(tx *catalog.Tx, verdicts catalog.Verdicts) (*api.SealResponse, error) {
		return &api.SealResponse{}, tx.Seal(id, verdicts)
	})
}

// A sealRequest is a request that seals a chain.
type sealRequest interface {
	GetCaller() *api.Caller
	GetUploaded() bool
}

// sealing asks the store about the open part of a chain, and then decides.
// It decides even if the store has failed, because a retry must get its first
// answer whatever has happened to the layer or the store since (I8).
func sealing[T any](ctx context.Context, s *Shard, req sealRequest, head ids.Layer, f func(*catalog.Tx, catalog.Verdicts) (T, error)) (T, error) {
	storeCtx, cancel := context.WithTimeout(ctx, verifyTimeout)
	defer cancel()
	if req.GetUploaded() {
		storeCtx = store.AfterUpload(storeCtx)
	}
	var verdicts catalog.Verdicts
	storeErr := s.Owner.Outage()
	if storeErr == nil {
		verdicts, storeErr = s.verifyInTurn(storeCtx, req.GetCaller(), s.Arbiter.Committed().Unsealed(head))
	}
	result, err := linking(ctx, s, firm, func(tx *catalog.Tx) (T, error) { return f(tx, verdicts) })
	if errors.Is(err, schema.ErrUnchecked) && api.ReasonOf(storeErr) == api.Overloaded {
		return result, storeErr
	}
	if errors.Is(err, schema.ErrUnchecked) && storeErr != nil {
		err = fmt.Errorf("%w: %v", err, storeErr)
	}
	return result, err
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
	return &api.GetLayerResponse{Layer: s.layerReply(layer)}, nil
}

// isBusyParent reports whether a layer has many children, and has lately been given another.
// Most parents get only one or two, and counting those would cost a cold read each time.
func (s *Shard) isBusyParent(parent ids.Layer) bool {
	previous := schema.Slot(s.recentParents[:], parent.Serial).Swap(parent.Serial)
	return previous == parent.Serial && policy.HasManyChildren(s.Arbiter.Committed().View, parent)
}

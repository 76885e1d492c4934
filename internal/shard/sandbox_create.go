package shard

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/grants"
)

// CountAnchors returns the number of anchors. Shard 0 fixes it when it is first asked, and the others keep a copy.
func (sb Sandboxes) CountAnchors(ctx context.Context, _ *api.CountAnchorsRequest) (*api.CountShardsResponse, error) {
	count := int(sandbox.Anchors(sb.s.Arbiter.Committed().View).Count)
	if count != 0 && sb.s.ID != 0 { // Shard 0 has answered with it, so it is final.
		return &api.CountShardsResponse{Shards: uint32(count)}, nil
	}
	if sb.s.ID != 0 {
		chosen, err := sb.s.Peers.CountAnchors(ctx, &api.CountAnchorsRequest{})
		if err != nil {
			return nil, err
		}
		count = int(chosen.Shards)
	}
	return decide(ctx, sb.s, early(func(tx *catalog.Tx) (*api.CountShardsResponse, error) {
		if sb.s.ID == 0 {
			sandbox.LearnAnchors(tx, policy.ShardsInUse(&tx.Tx))
		} else {
			sandbox.LearnAnchors(tx, count)
		}
		anchors := sandbox.Anchors(&tx.View)
		tx.RestsOn(anchors.Stamp)
		return &api.CountShardsResponse{Shards: anchors.Count}, nil
	}))
}

// FindSandbox reads a sandbox by its name.
func (sb Sandboxes) FindSandbox(ctx context.Context, req *api.FindSandboxRequest) (*api.SandboxResponse, error) {
	f := newForm("get")
	name := field(f, "sandbox", req.Request.GetSandbox(), ids.ParseSandboxName)
	if f.err != nil {
		return nil, f.err
	}
	found, err := decide(ctx, sb.s, func(tx *catalog.Tx) (*api.Sandbox, error) {
		box, err := sandbox.Find(&tx.View, name, readAccess(req.Request.Caller))
		return showSandbox(tx, box, err)
	})
	if to, elsewhere := errors.AsType[sandbox.Elsewhere](err); elsewhere {
		return sb.s.Peers.FindSandbox(ctx, &api.FindSandboxRequest{Shard: uint32(to.Shard), Request: req.Request})
	}
	return sb.sandboxResponse(found, err)
}

// PlaceSandbox creates a sandbox on this shard, or forwards the request to the shard that the catalog has chosen.
func (sb Sandboxes) PlaceSandbox(ctx context.Context, placed *api.PlaceSandboxRequest) (*api.SandboxResponse, error) {
	f := newForm("create sandbox")
	req := placed.Request
	name := field(f, "name", req.GetName(), ids.ParseSandboxName)
	source, nameIsGone := f.source(req)
	creation := sandbox.Creation{
		Name:    name,
		From:    schema.Provenance{Sandbox: source.sandbox, Name: req.GetSourceName()},
		TTL:     f.lifetime("ttl_ms", req.GetTtlMs()),
		Labels:  f.sandboxLabels(req.GetLabels()),
		Anchors: f.anchors(placed.Anchors),
	}
	creation.Request = f.fingerprint(req.GetToken())
	if f.err != nil {
		return nil, f.err
	}
	if placed.OnlyRetry {
		creation.Denied = schema.TokenExpired
	} else if nameIsGone {
		creation.Denied = schema.UnknownSnapshot
	} else if placed.Source != nil {
		creation.Source, creation.Denied = parseFoundSource(placed.Source, creation.IsFork(), readableBy(req.Caller))
	} else if req.Source != "" { // A retry gets its first answer, whatever has become of the source (I8).
		creation.Source, creation.Denied = sb.askForSource(ctx, req.Source, creation.IsFork(), readableBy(req.Caller))
	}
	noteGoneSource(&creation, source)
	created, err := linking(ctx, sb.s, firm, func(tx *catalog.Tx) (*api.Sandbox, error) {
		box, err := sandbox.Create(tx, creation, tx.LinkAnswer)
		return sandboxReply(&tx.View, box), err
	})
	if to, elsewhere := errors.AsType[sandbox.Elsewhere](err); elsewhere {
		return sb.s.Peers.PlaceSandbox(ctx, &api.PlaceSandboxRequest{
			Shard: uint32(to.Shard), Request: req, Anchors: placed.Anchors, OnlyRetry: to.OnlyRetry, Source: placed.Source,
		})
	}
	return sb.sandboxResponse(created, err)
}

func (f *form) anchors(count uint32) int {
	if count == 0 || count > ids.MaxShards {
		f.reject("anchors", "use 1 to %d", ids.MaxShards)
	}
	return int(count)
}

// noteGoneSource leaves it to the decision to refuse a source that is gone, since the sandbox may have been made from it earlier.
func noteGoneSource(creation *sandbox.Creation, source sourceID) {
	switch creation.Denied {
	case schema.SnapshotDeleted, schema.UnknownSnapshot, schema.UnknownSandbox:
		creation.Source = sandbox.Source{Snapshot: source.snapshot, Gone: creation.Denied}
		creation.Denied = nil
	}
}

func readableBy(caller *api.Caller) func(namespace string) bool {
	return func(namespace string) bool { return grants.MayRead(caller, namespace) }
}

// A sourceID has one of its fields set.
type sourceID struct {
	sandbox  ids.Sandbox
	snapshot ids.Snapshot
}

func (f *form) source(req *api.CreateSandboxRequest) (_ sourceID, nameIsGone bool) {
	if req.GetSourceName() == "" {
		return optional(f, "source", req.GetSource(), parseSource), false
	}
	if req.Source == f.text("source_name", req.SourceName, 1, maxText) {
		return sourceID{}, true
	}
	id, err := parseSource(req.Source)
	if err != nil {
		f.reject("source", "%v", err)
	}
	return id, false
}

func parseSource(id string) (sourceID, error) {
	if box, err := ids.ParseSandbox(id); err == nil {
		return sourceID{sandbox: box}, nil
	}
	if snapshot, err := ids.ParseSnapshot(id); err == nil {
		return sourceID{snapshot: snapshot}, nil
	}
	return sourceID{}, fmt.Errorf("%.64q is not the ID of a snapshot or of a sandbox", id)
}

// askForSource reads a creation's source from its shard. One that the caller may not read counts as unknown.
func (sb Sandboxes) askForSource(ctx context.Context, id string, isFork bool, mayRead func(namespace string) bool) (sandbox.Source, error) {
	found, err := sb.lookUpSource(ctx, id, mayRead)
	if err != nil {
		return sandbox.Source{}, err
	}
	return parseFoundSource(found, isFork, mayRead)
}

// lookUpSource returns nil if the source's shard does not exist.
func (sb Sandboxes) lookUpSource(ctx context.Context, id string, mayRead func(namespace string) bool) (*api.SandboxSource, error) {
	found, err := sb.s.Links().askAboutSource(ctx, &api.LookUpSourceRequest{Source: id})
	if err != nil && api.ReasonOf(err) != api.NotFound {
		return nil, fmt.Errorf("reading the source: %v", err)
	}
	if found.GetPopular() && !found.Leased && mayRead(found.Namespace) {
		sb.s.Borrower.NoteUse(id)
	}
	return found, nil
}

// parseFoundSource takes the reply of LookUpSource, or nil if the source's shard does not exist.
func parseFoundSource(found *api.SandboxSource, isFork bool, mayRead func(namespace string) bool) (sandbox.Source, error) {
	unknown := schema.UnknownSnapshot
	if isFork {
		unknown = schema.UnknownSandbox
	}
	switch {
	case found == nil || !mayRead(found.Namespace):
		return sandbox.Source{}, unknown
	case found.Refusal != 0:
		return sandbox.Source{}, schema.Refusal(found.Refusal)
	}
	f := newForm("source")
	source := sandbox.Source{
		Snapshot: field(f, "snapshot", found.Snapshot, ids.ParseSnapshot),
		Layer:    field(f, "layer", found.Layer, ids.ParseLayer),
		Key:      string(found.WrappedKey),
		Missing:  found.Missing,
		Popular:  found.Popular,
	}
	return source, f.err
}

// LookUpSource tells another shard what a new sandbox starts from.
func (sb Sandboxes) LookUpSource(ctx context.Context, req *api.LookUpSourceRequest) (*api.SandboxSource, error) {
	return run[*api.SandboxSource](ctx, sb.s, sb.s.NewCall(req))
}

func (sb Sandboxes) newSourceCall(req *api.LookUpSourceRequest) Call {
	f := newForm("source")
	id := field(f, "source", req.Source, parseSource)
	call := sb.s.plainCall(f.err, func(tx *catalog.Tx) (proto.Message, error) {
		source, err := id.read(&tx.View)
		if refusal, refused := errors.AsType[schema.Refusal](err); refused {
			return &api.SandboxSource{Namespace: source.Namespace, Refusal: uint32(refusal)}, nil
		}
		restOnSource(tx, id, source)
		_, missing := lossesOf(sb.s).findingIn(&tx.View, tx.State, source.Row)
		return &api.SandboxSource{
			Snapshot: source.Snapshot.String(), Layer: source.Layer.String(), WrappedKey: []byte(source.Key), Namespace: source.Namespace,
			Missing: missing || lossesOf(sb.s).reportedLost(&tx.View, source.Row),
			Popular: id.snapshot.Serial != 0 && sb.s.popularity.noteFork(id.snapshot, tx.Env.Uptime),
		}, err
	})
	call.finish = func(reply proto.Message) { reply.(*api.SandboxSource).Group = sb.s.Owner.Group() }
	return call
}

func (id sourceID) shard() ids.Shard { return max(id.sandbox.Shard, id.snapshot.Shard) }

func (id sourceID) read(v *schema.View) (sandbox.Source, error) {
	if id.sandbox.Serial != 0 {
		return sandbox.SourceOfFork(v, id.sandbox)
	}
	return sandbox.SourceOfSnapshot(v, id.snapshot)
}

// restOnSource lets the answer leave once the bucket has the rows that it shows, as those of GetSandbox and GetSnapshot do (W2).
// So no sandbox starts from a checkpoint that can be lost.
func restOnSource(tx *catalog.Tx, id sourceID, source sandbox.Source) {
	tx.AllowEarly()
	if id.sandbox.Serial != 0 {
		box, _ := tx.Sandbox(id.sandbox.Serial)
		tx.RestsOn(box.Stamp) // That covers its head, and the link to its base.
		return
	}
	snapshot, _ := tx.BriefSnapshot(source.Snapshot)
	tx.RestsOn(snapshot.Stamp)
}

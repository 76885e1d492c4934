package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// A Source is what a sandbox starts from. The zero value is nothing.
type Source struct {
	Snapshot  ids.Snapshot
	Layer     ids.Layer
	Key       string // wrapped
	Namespace string
	// Gone is the refusal for a source that is deleted or unknown. At most a snapshot's ID is known then.
	Gone error
	// Row is where its chain begins on the shard that has read it: at Layer, or at a link to Layer.
	Row ids.Layer
	// Missing says that a layer of its chain is known to be missing or damaged, so that no checkpoint could be confirmed on it.
	Missing bool
	// Popular says that many sandboxes have started from it, so a link to it should linger.
	Popular bool
}

// SourceOfSnapshot reads a snapshot as a Source.
func SourceOfSnapshot(v *schema.View, id ids.Snapshot) (Source, error) {
	s, err := v.BriefSnapshot(id)
	return Source{Snapshot: id, Layer: s.Head, Row: s.Head, Key: s.Key, Namespace: s.Namespace}, err
}

// SourceOfFork reads a sandbox's head as a Source.
func SourceOfFork(v *schema.View, id ids.Sandbox) (Source, error) {
	box, err := Live(v, id, nil)
	if err != nil {
		return Source{}, err
	}
	return headOf(v, box)
}

func headOf(v *schema.View, box schema.Sandbox) (Source, error) {
	head := Source{Snapshot: box.Head, Layer: box.Base.Layer, Key: box.Base.Key, Namespace: box.Name.Namespace}
	if box.Head.Serial == 0 {
		return head, schema.SandboxEmpty
	}
	if box.Sequence == 0 {
		if v.HasLostBase(box) {
			return head, fmt.Errorf("the base of %v was lost, so delete it: %w", box.Name, schema.LayerCondemned)
		}
		head.Row = ids.Layer{Shard: box.ID.Shard, Serial: box.Base.Row}
		return head, nil
	}
	checkpoint, err := SourceOfSnapshot(v, box.Head)
	if err != nil { // Only the acceptance of a loss deletes a head.
		return head, fmt.Errorf("the head of %v was lost, so roll it back: %w", box.Name, schema.LayerCondemned)
	}
	return checkpoint, nil
}

// A Creation asks for a new sandbox.
type Creation struct {
	catalog.Request
	Name   ids.SandboxName
	Source Source
	From   schema.Provenance
	Labels []schema.Label
	TTL    int64 // in milliseconds; 0 if it does not expire
	// Anchors is the number of anchors.
	Anchors int
}

// IsFork reports whether the source is a sandbox's head, which may have moved since it was read.
func (req Creation) IsFork() bool { return req.From.Sandbox.Serial != 0 }

// errSourceMoved is not final. A retry reads the source again.
var errSourceMoved = errors.New("the sandbox that is being forked has moved on; retry with the same token")

// Create makes a sandbox, which counts against its namespace's quota as one snapshot. The error may be Elsewhere or NeedLink.
func Create(tx *catalog.Tx, req Creation, answer catalog.LinkAnswer) (schema.Sandbox, error) {
	LearnAnchors(tx, req.Anchors)
	if req.Name.Anchor(req.Anchors) == tx.Shard {
		if err := place(tx, req.Name, req.Token); err != nil {
			return schema.Sandbox{}, err
		}
	}
	box, err := decideOnce(tx, req.Request, func() (ids.Sandbox, error) { return create(tx, req, answer) })
	proposeLink(tx, req, answer, err)
	return box, err
}

// proposeLink follows the decision of a creation, which may not have used the link that it has made.
func proposeLink(tx *catalog.Tx, req Creation, answer catalog.LinkAnswer, decided error) {
	_, pending := errors.AsType[catalog.NeedLink](decided)
	if askedForLink := answer.Token != (ids.Token{}); askedForLink && !pending {
		if link, found := tx.LinkTo(req.Source.Layer); found {
			tx.ProposeRow(link.ID.Serial, schema.Reason{}, tx.Env.Now)
		}
	}
}

func create(tx *catalog.Tx, req Creation, answer catalog.LinkAnswer) (ids.Sandbox, error) {
	if existing, found := named(&tx.View, req.Name); found {
		if !req.wouldMake(existing) {
			return ids.Sandbox{}, cmp.Or(req.Source.Gone, error(schema.SandboxExists))
		}
		prolong(tx, existing, policy.ExpiryAfter(&tx.Tx, req.Token, req.TTL))
		return existing.ID, nil
	}
	if err := cmp.Or(req.Source.Gone, tx.MayIssue()); err != nil {
		return ids.Sandbox{}, err
	}
	if req.Source.Missing {
		return ids.Sandbox{}, schema.ErrMissing
	}
	if err := policy.WithinQuota(&tx.Tx, policy.OneSnapshot, tenants.Namespace(req.Name.Namespace)); err != nil {
		return ids.Sandbox{}, err
	}
	serial := tx.NewID()
	box := schema.Sandbox{
		ID: ids.Sandbox{Shard: tx.Shard, Serial: serial}, Name: req.Name, Generation: serial,
		Head: req.Source.Snapshot, Base: schema.Base{Layer: req.Source.Layer, Key: req.Source.Key},
		Parent: req.From.Sandbox, Labels: req.Labels,
		Created: tx.Env.Now, Expires: policy.ExpiryAfter(&tx.Tx, req.Token, req.TTL),
	}
	if req.IsFork() { // A snapshot's name moves, so it says nothing of what a later request would make.
		box.Base.From = req.From
	}
	if box.Base.Layer.Serial != 0 {
		err := tx.KeepBase(&box, req.Token, req.Source.Popular, answer)
		if collected := err == schema.LayerCondemned || err == schema.UnknownLayer; collected && req.IsFork() {
			return ids.Sandbox{}, errSourceMoved
		}
		if err != nil {
			return ids.Sandbox{}, err
		}
	}
	tx.PutRow(schema.SandboxKey(serial), &box)
	index(tx, &box)
	policy.ChargeSnapshots(&tx.Tx, req.Name.Namespace, 1)
	return box.ID, nil
}

// prolong makes a sandbox last as long as a creation that has found it asks. A late SetExpiry cannot undo that.
func prolong(tx *catalog.Tx, box schema.Sandbox, expires int64) {
	if expires > box.Expires {
		update(tx, &box, func() {
			box.Expires = expires
			box.ExpiryVersion++
		})
	}
}

// wouldMake reports whether a sandbox is what the request asks for. A caller
// that has crashed and lost its token can then simply ask again.
func (req Creation) wouldMake(box schema.Sandbox) bool {
	isUnchanged := box.Sequence == 0 && req.hasSourceOf(box) && slices.Equal(box.Labels, req.Labels)
	return isUnchanged && (box.Expires == 0) == (req.TTL == 0)
}

// hasSourceOf reports whether a sandbox with no checkpoint starts from the request's source.
func (req Creation) hasSourceOf(box schema.Sandbox) bool {
	switch {
	case req.Source.Gone == nil:
		return box.Base.Layer == req.Source.Layer
	case req.IsFork():
		return box.Base.From.Sandbox == req.From.Sandbox
	case req.Source.Snapshot.Serial != 0:
		return box.Head == req.Source.Snapshot
	}
	return req.From.Name != "" && box.Base.From.Name == req.From.Name
}

package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// lookUpTimeout bounds how long a request waits for another shard, if it may do without the answer.
	lookUpTimeout = 2 * time.Second
	// neededLookUpTimeout is for an answer without which it can never succeed, so it outlasts that of a
	// shard with a slow disk or store. It leaves time for the decision, which a retry needs anyway (I8).
	neededLookUpTimeout = 8 * time.Second
)

// LookUpAge returns the age of the snapshot or layer that a publish on another shard names.
func (s *Shard) LookUpAge(ctx context.Context, req *api.LookUpAgeRequest) (*api.Snapshot, error) {
	if layer, err := ids.ParseLayer(req.Id); err == nil {
		if writer, _ := s.Arbiter.Committed().Writer(parseWriter(req.Writer)); writer.Closing {
			_ = s.finishClosings(ctx) // if that fails, the writer counts as open
		}
		return look(ctx, s, func(view catalog.Committed) (*api.Snapshot, error) {
			age := &api.Snapshot{CreatedUnixMs: policy.LastPublished(view.View, layer)}
			describeWriterHere(view.View, req, age)
			if req.HolderNumber != 0 {
				lineage := policy.LineageOf(view.View, req.HolderNumber, layer)
				age.BeganUnixMs = lineage.Since
				age.Writer = formatWriter(lineage.Writer)
			}
			return age, nil
		})
	}
	f := newForm("age")
	id := field(f, "id", req.Id, ids.ParseSnapshot)
	if f.err != nil {
		return nil, f.err
	}
	age, err := look(ctx, s, func(view catalog.Committed) (*api.Snapshot, error) {
		snapshot, err := view.Snapshot(id)
		if err == schema.UnknownSnapshot {
			return nil, err
		}
		age := snapshotReply(snapshot)
		if !req.RowOnly {
			describeWriterOf(view.View, snapshot, age)
		}
		return age, nil
	})
	if err == nil && req.ForCopy {
		s.searchForWriters(ctx, lookUpTimeout, []*api.Snapshot{age})
	}
	return age, err
}

// layerOrZero parses a layer's ID, and returns zero for any other text.
func layerOrZero(id string) ids.Layer {
	layer, err := ids.ParseLayer(id)
	if err != nil {
		return ids.Layer{}
	}
	return layer
}

// formatLayer is the reverse of layerOrZero.
func formatLayer(layer ids.Layer) string {
	if layer.Serial == 0 {
		return ""
	}
	return layer.String()
}

var errLookUpLate = errors.New("a shard has not answered in time")

// lookUp asks a shard, which may be this one, and waits for a limited time.
func lookUp[Req, Reply any](ctx context.Context, limit time.Duration, ask func(context.Context, Req) (Reply, error), req Req) (Reply, error) {
	deadline := time.Now().Add(limit)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	reply, err := ask(ctx, req)
	if err != nil && !time.Now().Before(deadline) {
		err = fmt.Errorf("%w: %w", errLookUpLate, err)
	}
	return reply, err
}

// parseFollows checks the ID of a snapshot or a layer.
func parseFollows(id string) (string, error) {
	if _, err := ids.ParseLayer(id); err == nil {
		return id, nil
	}
	_, err := ids.ParseSnapshot(id)
	return id, err
}

// follow gives a publish the time that its snapshot must come after, the layer from which its writer began, and the one that it
// leaves. A checkpoint does not fail if the lookup fails: the present is later anyway, unless several clocks are wrong at once.
func (s *Shard) follow(ctx context.Context, publish *catalog.Publish, follows string) {
	writer := cmp.Or(publish.Origin.Writer, publish.Holdings.Writer)
	lookUpLast := func(id string, limit time.Duration) *api.Snapshot {
		req := &api.LookUpAgeRequest{Id: id, Writer: formatWriter(writer), HolderNumber: publish.Holder.Number}
		earlier, err := lookUp(ctx, limit, s.Peers.LookUpAge, req)
		publish.Left = layerOrZero(earlier.GetWriterHead())
		if err != nil || earlier.WriterOpen && earlier.WriterHead == "" {
			publish.Left = layerOrZero(id)
		}
		return earlier
	}
	if follows != "" {
		earlier := lookUpLast(follows, lookUpTimeout)
		publish.After = earlier.GetCreatedUnixMs()
		// Only the answer about a snapshot has a head, and only that about a layer is about this writer.
		publish.Base = layerOrZero(cmp.Or(earlier.GetHead(), earlier.GetWriterBase(), follows))
		return
	}
	if writer == 0 && publish.Origin.Began != 0 || publish.Origin.Step == 1 || publish.CopyOf != nil { // it has not published before
		return
	}
	below := policy.PublishedAncestor(s.Arbiter.Committed().View, publish.Head)
	if below.Serial == 0 || below.Shard == s.ID {
		publish.Left = below
		return
	}
	publish.Base = layerOrZero(lookUpLast(below.String(), lossPatience).GetWriterBase())
}

// WaitBeforeConfirming returns how long the answer to a publish must wait. A snapshot's date may be a little in the future.
// Descendants on this shard are dated after it all the same, but those on other shards go by their clocks. So if there may
// be any, the caller hears of the snapshot only once its date has passed.
func (s *Shard) WaitBeforeConfirming(published *api.Snapshot) time.Duration {
	const margin = 100 * time.Millisecond // each ancestor may have added a millisecond
	view := s.Arbiter.Committed()
	head, _ := ids.ParseLayer(published.Head)
	layer, _ := view.LayerOrLink(head.Serial)
	if view.State().Shards < 2 || layer.Published != published.CreatedUnixMs || !policy.MayHaveForeignDescendants(view.View, head) {
		return 0
	}
	return policy.MostAhead + margin
}

// original looks up the snapshot that a publish claims to copy. What it finds
// is left to the decision, because a retry must get its first answer even if
// the original has since been deleted, or its shard is down (I8).
func (s *Shard) original(ctx context.Context, copyOf, namespace string, labels map[string]string) (*policy.Original, error) {
	if copyOf == "" {
		return nil, nil
	}
	found, err := lookUp(ctx, neededLookUpTimeout, s.Peers.LookUpAge, &api.LookUpAgeRequest{Id: copyOf, ForCopy: true})
	switch {
	case api.ReasonOf(err) == api.NotFound:
		return &policy.Original{Refusal: schema.UnknownSnapshot}, nil
	case err != nil:
		return &policy.Original{}, nil
	case found.Deleted:
		return &policy.Original{Refusal: schema.SnapshotDeleted}, nil
	case found.Namespace != namespace || !maps.Equal(found.Labels, labels):
		return nil, api.Errorf(api.InvalidArgument, "copy_of: a copy must have the namespace and the labels of its original")
	}
	id, _ := ids.ParseSnapshot(copyOf) // Publish has checked it
	origin := schema.Origin{Began: found.BeganUnixMs, Writer: parseWriter(found.Writer), Step: found.Step, Uploaded: found.UploadBeganUnixMs}
	if found.WriterHolder != "" {
		origin.Writer = policy.WriterOfCopy(id, origin)
	}
	return &policy.Original{
		ID: id, Created: found.CreatedUnixMs, Expires: found.ExpiresUnixMs, LatestCreated: found.LatestCreatedUnixMs,
		Head: layerOrZero(cmp.Or(found.OriginalHead, found.Head)), Origin: origin,
		Writer: schema.Writer{
			Holder: found.WriterHolder, Base: layerOrZero(found.WriterBase), Head: layerOrZero(found.WriterHead), Closed: found.WriterClosedUnixMs,
		},
		WriterIsOpen: found.WriterOpen, WriterSuccessors: parseWriters(found.WriterSuccessors),
	}, nil
}

// origin checks what a publish says about its writer. It adds nothing to the fingerprint, because a
// node of the previous version may have decided the first try, and ignored these fields.
func (f *form) origin(req *api.PublishRequest) schema.Origin {
	if req.BeganUnixMs < 0 {
		f.reject("began_unix_ms", "give a time in milliseconds since 1970, or 0 for the default")
	}
	if req.BeganConfirmed && req.BeganUnixMs == 0 {
		f.reject("began_confirmed", "it needs began_unix_ms")
	}
	if req.Step < 0 || req.Step != 0 && req.Writer == "" {
		f.reject("step", "it needs a writer, and cannot be negative")
	}
	origin := schema.Origin{Began: req.BeganUnixMs, Step: req.Step}
	if req.Writer != "" {
		origin.Writer = policy.WriterID(cmp.Or(req.FirstHolder, req.Holder), req.Writer)
	}
	return origin
}

// parseWriter returns 0 for none.
func parseWriter(text string) uint64 {
	writer, _ := strconv.ParseUint(text, 16, 64)
	return writer
}

func formatWriter(writer uint64) string {
	if writer == 0 {
		return ""
	}
	return strconv.FormatUint(writer, 16)
}

func parseWriters(texts []string) (writers []uint64) {
	for _, text := range texts {
		writers = append(writers, parseWriter(text))
	}
	return writers
}

func formatWriters(writers []uint64) (texts []string) {
	for _, writer := range writers {
		texts = append(texts, formatWriter(writer))
	}
	return texts
}

// lookUpHoldings finds out what a publisher's holds say about its writer. See policy/origin.go.
func (s *Shard) lookUpHoldings(ctx context.Context, publish *catalog.Publish, follows string) (policy.Holdings, error) {
	view := s.Arbiter.Committed()
	_ = policy.LastPublished(view.View, publish.Head) // prefetch the chain, so that the arbiter does not wait for it
	held := policy.Holdings{Holder: publish.Holder}
	if holds, _ := policy.HoldsOn(view.View, publish.Holder.Number, publish.Head); len(holds) > 0 {
		held.Head = holds[0]
	}
	if publish.Origin.Began != 0 {
		return held, view.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, lookUpTimeout)
	defer cancel()
	head, _ := view.LayerOrLink(publish.Head.Serial)
	followed, _ := ids.ParseLayer(follows) // it is zero for a snapshot's ID
	for _, layer := range []ids.Layer{publish.Head, head.Parent, followed} {
		held.Lineage = held.After(s.lineageOf(ctx, view, publish.Holder, layer))
	}
	return held, view.Err()
}

// lineageOf is policy.LineageOf for a layer of any shard, or for none. A checkpoint does not fail
// if that shard is down. It then begins a writer that displaces nothing that another has published.
func (s *Shard) lineageOf(ctx context.Context, view catalog.Committed, holder ids.Holder, layer ids.Layer) policy.Lineage {
	if layer.Serial == 0 {
		return policy.Lineage{}
	}
	if layer.Shard == s.ID {
		return policy.LineageOf(view.View, holder.Number, layer)
	}
	age, err := lookUp(ctx, lookUpTimeout, s.Peers.LookUpAge, &api.LookUpAgeRequest{Id: layer.String(), HolderNumber: holder.Number})
	if err != nil {
		return policy.Lineage{Since: policy.LongAgo}
	}
	return policy.Lineage{Since: age.BeganUnixMs, Writer: parseWriter(age.Writer)}
}

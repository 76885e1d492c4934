package files

import (
	"context"
	"errors"
	"io"
	"maps"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// These labels let later copies find a copy's layers. They are only hints, for the catalog's checksums decide what is shared.
const (
	CopyRootLabel   = api.CopyRootLabel
	CopyLayersLabel = api.CopyLayersLabel
)

// labelsOfCopy adds the hints to the original's labels.
func labelsOfCopy(original *api.Snapshot, chain []*api.Layer) map[string]string {
	hints := hintsOf(chain)
	labels := map[string]string{}
	maps.Copy(labels, original.Labels)
	labels[CopyRootLabel] = hints[0]
	labels[CopyLayersLabel] = strings.Join(hints, ".")
	return labels
}

func hintsOf(chain []*api.Layer) (hints []string) {
	const digits = 12
	for _, l := range chain {
		hints = append(hints, l.Spec.Sha256[:digits])
	}
	return hints
}

func isGone(err error) bool {
	return errors.Is(err, api.SnapshotDeleted) || errors.Is(err, api.NotFound)
}

// holdBase returns a hold on a snapshot of the destination, and those of its layers that the copy can share. Both may be nil.
func (j *copyJob) holdBase(ctx context.Context, named string) (*client.Hold, []*api.Layer, error) {
	if named != "" {
		return j.tryBase(ctx, named)
	}
	candidates, err := j.findBases(ctx)
	for i, candidate := range candidates {
		hold, shared, err := j.tryBase(ctx, candidate)
		if isGone(err) || api.MissingLayer.In(err) {
			continue
		}
		if err != nil || len(shared) == len(j.original.Chain()) || i == len(candidates)-1 {
			return hold, shared, err
		}
		if err := hold.Release(ctx); err != nil {
			return nil, nil, err
		}
	}
	return nil, nil, err
}

// tryBase reads back the layers that a snapshot has in common with the original, and returns those before the first
// bad one. The destination may not know of its damage, and whoever has copied a snapshot may delete the original.
func (j *copyJob) tryBase(ctx context.Context, snapshot string) (*client.Hold, []*api.Layer, error) {
	hold, err := j.host.Pin(ctx, snapshot)
	if err != nil {
		return nil, nil, err
	}
	shared := commonLayers(hold.Chain(), j.original.Chain())
	for i := range shared {
		err := hold.Copy(ctx, io.Discard, i)
		if errors.Is(err, client.ErrCorrupt) || errors.Is(err, client.ErrMissing) {
			return hold, shared[:i], nil
		}
		if err != nil {
			return nil, nil, hold.ReleaseAfter(ctx, err)
		}
	}
	return hold, shared, nil
}

// findBases returns the earlier copies that claim to be finished, or else the one that claims the most of the original's layers.
func (j *copyJob) findBases(ctx context.Context) (finished []string, _ error) {
	var best []string
	hints := hintsOf(j.original.Chain())
	var most, seen int
	for s, err := range j.host.Client().Find(ctx, client.Query{Namespace: j.options.Namespace, Labels: map[string]string{CopyRootLabel: hints[0]}}) {
		if err != nil {
			return nil, err
		}
		if j.isFinished(s, s.Head) {
			finished = append(finished, s.Id)
		}
		common := commonPrefix(strings.Split(s.Labels[CopyLayersLabel], "."), hints, func(a, b string) bool { return a == b })
		if common > most && !s.Missing {
			best, most = []string{s.Id}, common
		}
		seen++
		if seen == maxCandidates {
			break
		}
	}
	if len(finished) > 0 {
		return finished, nil
	}
	return best, nil
}

// commonLayers returns the first layers of a base, for as far as the original has the same.
func commonLayers(base, original []*api.Layer) []*api.Layer {
	return base[:commonPrefix(base, original, func(a, b *api.Layer) bool {
		sameBytes := a.Spec.Sha256 == b.Spec.Sha256 && a.Spec.Size == b.Spec.Size
		return sameBytes && a.Spec.Kind == b.Spec.Kind && a.Spec.PartSize == b.Spec.PartSize
	})]
}

func commonPrefix[T any](a, b []T, equal func(T, T) bool) (length int) {
	for length < min(len(a), len(b)) && equal(a[length], b[length]) {
		length++
	}
	return length
}

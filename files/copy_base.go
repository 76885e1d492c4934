package files

import (
	"context"
	"errors"
	"maps"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// These labels let later copies find a copy's layers. They are only hints, for the catalog's checksums decide what is shared.
const (
	CopyRootLabel   = "tidemark.copy.root"
	CopyLayersLabel = "tidemark.copy.layers"
)

// labelsOfCopy adds the hints to the original's labels, if there is room for them.
func labelsOfCopy(original *api.Snapshot, chain []*api.Layer) map[string]string {
	const maxLabels = 32
	hints := hintsOf(chain)
	labels := map[string]string{}
	maps.Copy(labels, original.Labels)
	labels[CopyRootLabel] = hints[0]
	labels[CopyLayersLabel] = strings.Join(hints, ".")
	if len(labels) > maxLabels {
		return original.Labels
	}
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

// holdBase returns a hold on the destination's snapshot whose layers may be shared, or nil.
func (j *copyJob) holdBase(ctx context.Context, named string) (*client.Hold, error) {
	if named != "" {
		return j.host.Pin(ctx, named)
	}
	found, err := j.findBase(ctx)
	if found == "" {
		return nil, err
	}
	hold, err := j.host.Pin(ctx, found)
	if isGone(err) {
		return nil, nil
	}
	return hold, err
}

// findBase returns the earlier copy that claims the most of the original's layers, or "".
func (j *copyJob) findBase(ctx context.Context) (best string, _ error) {
	hints := hintsOf(j.original.Chain())
	var most, seen int
	for s, err := range j.host.Client().Find(ctx, client.Query{Namespace: j.options.Namespace, Labels: map[string]string{CopyRootLabel: hints[0]}}) {
		if err != nil {
			return "", err
		}
		if j.isFinished(s, s.Head) {
			return s.Id, nil
		}
		common := commonPrefix(strings.Split(s.Labels[CopyLayersLabel], "."), hints, func(a, b string) bool { return a == b })
		if common > most && !s.Missing {
			best, most = s.Id, common
		}
		seen++
		if seen == maxCandidates {
			break
		}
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

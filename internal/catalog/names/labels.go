package names

import (
	"bytes"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A Query asks for the snapshots of a namespace that have all of some labels.
type Query struct {
	Namespace string
	Labels    []schema.Label
	After     uint64
	Limit     int
}

// FindSnapshots lists the snapshots that match a query, in the order of publication. If there may
// be more, it returns the After of the next page, even if this page is short.
func FindSnapshots(v *schema.View, q Query) (found []schema.Snapshot, next uint64) {
	var serials []uint64
	if len(q.Labels) > 0 {
		serials, next = intersect(v, q)
	} else {
		v.Scan(schema.NamespaceKey(q.Namespace, q.After+1), schema.Table(schema.TableNamespace).Text(q.Namespace).End(), q.Limit+1, func(k schema.Key, _ []byte) {
			serials = append(serials, k.LastSerial())
		})
	}
	if len(serials) > q.Limit {
		serials = serials[:q.Limit]
		next = serials[q.Limit-1]
	}
	labelBytes := 0
	for i, serial := range serials {
		if labelBytes >= schema.MaxPageBytes {
			return found, serials[i-1]
		}
		// The index has only hashes, and outside a decision it may be out of date.
		s, err := v.Snapshot(ids.Snapshot{Shard: v.Shard, Serial: serial})
		for _, l := range s.Labels {
			labelBytes += len(l.Name) + len(l.Value)
		}
		lacks := func(l schema.Label) bool { return !slices.Contains(s.Labels, l) }
		if err == nil && s.Namespace == q.Namespace && !slices.ContainsFunc(q.Labels, lacks) {
			found = append(found, s)
		}
	}
	return found, next
}

// intersect finds the serials that are in the index of every label. It seeks in each index in
// turn to the furthest serial seen so far, so the cost depends on the rarest label. It finds one
// more serial than the limit, or else says where it stopped because it had used up its seeks.
func intersect(v *schema.View, q Query) (serials []uint64, stoppedAt uint64) {
	const spareSeeks = 2048
	indexes := make([]schema.Key, len(q.Labels))
	for i, l := range q.Labels {
		indexes[i] = slices.Clip(schema.LabelKey(q.Namespace, l))
	}
	candidate := q.After + 1
	agreed := 0
	for i := range q.Limit*len(indexes) + spareSeeks {
		index := indexes[i%len(indexes)]
		at := uint64(0)
		v.Scan(index.Serial(candidate), index.End(), 1, func(k schema.Key, _ []byte) { at = k.LastSerial() })
		if at == 0 {
			return serials, 0
		}
		if at > candidate {
			candidate = at
			agreed = 0
		}
		agreed++
		if agreed == len(indexes) {
			serials = append(serials, candidate)
			if len(serials) > q.Limit {
				return serials, 0
			}
			candidate = candidate + 1
			agreed = 0
		}
	}
	return serials, candidate - 1
}

// FindNamespaces lists, in order, up to limit namespaces with a prefix that come after another, and have snapshots.
// If trashed is set, they are those that have snapshots in the trash.
func FindNamespaces(v *schema.View, prefix, after string, trashed bool, limit int) (found []string) {
	index := schema.Table(schema.TableNamespace)
	if trashed {
		index = schema.TrashByNamespace()
	}
	const serialSize = 8
	under := func(text string) schema.Key { return append(slices.Clone(index), text...) }
	for len(found) < limit {
		from := under(max(prefix, after+"\x01"))
		if !bytes.HasPrefix(from, under(prefix)) {
			break
		}
		next := v.Keys(from, under(prefix).End(), 1)
		if len(next) == 0 {
			break
		}
		after = next[0][:len(next[0])-serialSize].TextAt(len(index))
		found = append(found, after)
	}
	return found
}

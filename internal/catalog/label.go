package catalog

import (
	"slices"

	"github.com/tidemark/tidemark/internal/ids"
)

// A Query asks for the snapshots of a namespace that have all of some labels.
type Query struct {
	Namespace string
	Labels    []Label
	After     uint64
	Limit     int
}

// maxPageBytes bounds the labels or the terms that a page reads. A thousand snapshots can have 40 MB of them,
// and one tenant's listings would then take the nodes' memory and CPU from the others.
const maxPageBytes = 512 << 10

// Snapshots lists them in the order of publication. If there may be more, it
// returns the After of the next page, even if this one is short.
func (v *View) Snapshots(q Query) (found []Snapshot, next uint64) {
	var serials []uint64
	if len(q.Labels) > 0 {
		serials, next = v.intersect(q)
	} else {
		v.scan(namespaceKey(q.Namespace, q.After+1), in(tableNamespace).text(q.Namespace).end(), q.Limit+1, func(k key, _ []byte) {
			serials = append(serials, k.lastSerial())
		})
	}
	if len(serials) > q.Limit {
		serials, next = serials[:q.Limit], serials[q.Limit-1]
	}
	labelBytes := 0
	for i, serial := range serials {
		if labelBytes >= maxPageBytes {
			return found, serials[i-1]
		}
		// The index has only hashes, and outside the order it may be out of date.
		s, err := v.Snapshot(ids.Snapshot{Shard: v.shard, Serial: serial})
		for _, l := range s.Labels {
			labelBytes += len(l.Name) + len(l.Value)
		}
		lacks := func(l Label) bool { return !slices.Contains(s.Labels, l) }
		if err == nil && s.Namespace == q.Namespace && !slices.ContainsFunc(q.Labels, lacks) {
			found = append(found, s)
		}
	}
	return found, next
}

// intersect seeks in each label's index in turn, to where the last one got. So
// the rarest label sets the cost, whichever that is. It finds one more serial
// than the limit, or says where its seeks ran out.
func (v *View) intersect(q Query) (serials []uint64, stoppedAt uint64) {
	const spareSeeks = 2048
	indexes := make([]key, len(q.Labels))
	for i, l := range q.Labels {
		indexes[i] = slices.Clip(labelKey(q.Namespace, l))
	}
	candidate, agreed := q.After+1, 0
	for i := range q.Limit*len(indexes) + spareSeeks {
		index, at := indexes[i%len(indexes)], uint64(0)
		v.scan(index.serial(candidate), index.end(), 1, func(k key, _ []byte) { at = k.lastSerial() })
		if at == 0 {
			return serials, 0
		}
		if at > candidate {
			candidate, agreed = at, 0
		}
		if agreed++; agreed == len(indexes) {
			if serials = append(serials, candidate); len(serials) > q.Limit {
				return serials, 0
			}
			candidate, agreed = candidate+1, 0
		}
	}
	return serials, candidate - 1
}

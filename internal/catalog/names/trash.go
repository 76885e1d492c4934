package names

import (
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// FindTrashed is FindSnapshots for the trash. That has no index of labels, so a page is what matches among the next Limit.
func FindTrashed(v *schema.View, q Query) (found []schema.Trashed, next uint64) {
	keys := v.Keys(schema.TrashOf(q.Namespace).Serial(q.After+1), schema.TrashOf(q.Namespace).End(), q.Limit+1)
	textBytes := 0
	for i, k := range keys {
		if i == q.Limit || textBytes >= schema.MaxPageBytes {
			return found, keys[i-1].LastSerial()
		}
		t, stillThere := v.Trashed(k.LastSerial())
		for _, l := range t.Snapshot.Labels {
			textBytes += len(l.Name) + len(l.Value)
		}
		for _, name := range t.Names {
			textBytes += len(name)
		}
		lacks := func(l schema.Label) bool { return !slices.Contains(t.Snapshot.Labels, l) }
		if stillThere && !slices.ContainsFunc(q.Labels, lacks) {
			found = append(found, t)
		}
	}
	return found, 0
}

package sandbox

import (
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// rowsPerSearch is how many sandboxes one page of a search reads. No index lists them by label or by
// parent, since every fork and deletion would pay for it. See journal/sandbox-labels.md.
const rowsPerSearch = 20_000

// A Filter chooses sandboxes. The zero value takes them all.
type Filter struct {
	Labels []schema.Label
	Parent ids.Sandbox
}

// Takes reports whether a sandbox has all of the filter's labels, and its parent.
func (f Filter) Takes(box schema.Sandbox) bool {
	lacks := func(l schema.Label) bool { return !slices.Contains(box.Labels, l) }
	return !slices.ContainsFunc(f.Labels, lacks) && (f.Parent.Serial == 0 || f.Parent == box.Parent)
}

// Search is List for the sandboxes that a filter takes. A page may be empty although more follow.
func Search(v *schema.View, namespace string, trashed bool, filter Filter, after Cursor, limit int) (page []schema.Sandbox, next Cursor) {
	if len(filter.Labels) == 0 && filter.Parent.Serial == 0 {
		return List(v, namespace, trashed, after, limit)
	}
	const rowsAtOnce = 500
	next = after
	for range rowsPerSearch / rowsAtOnce {
		var some []schema.Sandbox
		some, next = List(v, namespace, trashed, next, rowsAtOnce)
		for _, box := range some {
			if filter.Takes(box) {
				page = append(page, box)
			}
			if len(page) == limit {
				return page, Cursor{Own: box.Name.Own, Serial: box.ID.Serial}
			}
		}
		if next.Serial == 0 {
			break
		}
	}
	return page, next
}

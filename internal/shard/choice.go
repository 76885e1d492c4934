package shard

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A choice is a listing of some of a namespace's snapshots, which retention asks for. It goes through one finder after another.
type choice struct {
	finders []finder
	from    choicePlace
}

// A finder is like names.FindSnapshots, for one item of a choice. It may ignore the query's namespace and labels.
type finder func(v *schema.View, q names.Query) (found []schema.Snapshot, next uint64)

// A choicePlace is where a page begins.
type choicePlace struct {
	finder uint
	after  uint64
}

func (p choicePlace) String() string { return fmt.Sprintf("%d:%d", p.finder, p.after) }

func parseChoicePlace(token string) (p choicePlace, _ error) {
	if _, err := fmt.Sscanf(token, "%d:%d", &p.finder, &p.after); err != nil {
		return p, errors.New("it is not from this listing; start again with none")
	}
	return p, nil
}

func (f *form) choice(shard ids.Shard, among *api.SnapshotChoice, token string) choice {
	c := choice{from: optional(f, "page_token", token, parseChoicePlace)}
	if len(among.Values)+len(among.Sandboxes)+len(among.Snapshots) > api.MaxChosen {
		f.reject("among", "name at most %d", api.MaxChosen)
		return c
	}
	mustBeHere := func(text string, on ids.Shard) {
		if on != shard {
			f.reject("among", "%s is not on shard %d", text, shard)
		}
	}
	for _, value := range among.Values {
		c.finders = append(c.finders, func(v *schema.View, q names.Query) ([]schema.Snapshot, uint64) {
			q.Labels = []schema.Label{{Name: among.Label, Value: value}}
			return names.FindSnapshots(v, q)
		})
	}
	for _, text := range among.Sandboxes {
		id := field(f, "among.sandboxes", text, ids.ParseSandbox)
		mustBeHere(text, id.Shard)
		c.finders = append(c.finders, func(v *schema.View, q names.Query) ([]schema.Snapshot, uint64) {
			return sandbox.Checkpoints(v, id, q.After, q.Limit)
		})
	}
	for _, text := range among.Snapshots {
		id := field(f, "among.snapshots", text, ids.ParseSnapshot)
		mustBeHere(text, id.Shard)
		c.finders = append(c.finders, func(v *schema.View, _ names.Query) ([]schema.Snapshot, uint64) {
			if snapshot, gone := v.Snapshot(id); gone == nil {
				return []schema.Snapshot{snapshot}, 0
			}
			return nil, 0
		})
	}
	return c
}

// page returns the next snapshots that match a query, and the token of the page after them.
func (c choice) page(v *schema.View, query names.Query) (page []schema.Snapshot, token string) {
	labelBytes := 0
	for at := c.from; at.finder < uint(len(c.finders)); at = (choicePlace{finder: at.finder + 1}) {
		if query.Limit == 0 || labelBytes >= schema.MaxPageBytes {
			return page, at.String()
		}
		query.After = at.after
		found, next := c.finders[at.finder](v, query)
		query.Limit -= len(found)
		for _, s := range found {
			for _, l := range s.Labels {
				labelBytes += len(l.Name) + len(l.Value)
			}
			lacks := func(l schema.Label) bool { return !slices.Contains(s.Labels, l) }
			if s.Namespace == query.Namespace && !slices.ContainsFunc(query.Labels, lacks) {
				page = append(page, s)
			}
		}
		if next != 0 {
			return page, choicePlace{at.finder, next}.String()
		}
	}
	return page, ""
}

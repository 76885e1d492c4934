package salvage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A family is a sandbox's checkpoints, or a namespace's other snapshots. Its older members may have been deleted in favour of newer ones.
type family struct {
	namespace string
	sandbox   ids.Sandbox
}

func familyOf(s schema.Snapshot) family {
	if s.Checkpoint.Sandbox == 0 {
		return family{namespace: s.Namespace}
	}
	return family{sandbox: ids.Sandbox{Shard: s.ID.Shard, Serial: s.Checkpoint.Sandbox}}
}

func (f family) name(rows *schema.View) string {
	if f.sandbox.Serial == 0 {
		return "namespace " + f.namespace
	}
	box, _ := rows.Sandbox(f.sandbox.Serial)
	return "sandbox " + box.Name.String()
}

// checkOlderSnapshots refuses disks that have deleted a snapshot which the bucket has whole, if the bucket lacks a newer one of
// its family. That is what a backup looks like. The new cluster would drop the newer snapshot, and delete the older one's layers.
func (p *Plan) checkOlderSnapshots(ctx context.Context) error {
	if p.GiveUpOlder {
		return nil
	}
	restorable, err := p.familiesWithOlderSnapshots(ctx)
	if err != nil || len(restorable) == 0 {
		return err
	}
	var names []string
	for _, s := range p.shards {
		if s.superseded == nil {
			continue
		}
		disk, logged := schema.NewView(s.id, s.chosen.Rows), schema.NewView(s.id, s.superseded.Rows)
		isNewer := func(snapshot schema.Snapshot) bool {
			isLast := snapshot.Checkpoint.Sandbox == 0 || disk.IsSandboxHead(snapshot)
			return isLast && restorable[familyOf(snapshot)]
		}
		err := p.visitOnlyIn(ctx, disk, logged, isNewer, func(f family, whole bool) {
			if !whole && restorable[f] {
				delete(restorable, f)
				names = append(names, f.name(disk))
			}
		})
		if err != nil {
			return err
		}
	}
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("the bucket lacks newer snapshots of these, and has older ones that the disks have deleted, so both would be lost:\n  %s\n"+
		"to keep the older ones, salvage with --to and the time of the copy, which tidemark backup list shows; to lose them, add --give-up-older",
		strings.Join(names, "\n  "))
}

// familiesWithOlderSnapshots returns the families of which a log has a whole snapshot that the disks have deleted.
func (p *Plan) familiesWithOlderSnapshots(ctx context.Context) (map[family]bool, error) {
	found := map[family]bool{}
	isOfNewFamily := func(snapshot schema.Snapshot) bool { return !found[familyOf(snapshot)] }
	for _, s := range p.shards {
		if s.superseded == nil {
			continue
		}
		disk, logged := schema.NewView(s.id, s.chosen.Rows), schema.NewView(s.id, s.superseded.Rows)
		err := p.visitOnlyIn(ctx, logged, disk, isOfNewFamily, func(f family, whole bool) {
			if whole {
				found[f] = true
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// visitOnlyIn says whether the bucket has each wanted snapshot that is live in one version of a shard's rows, and not in another.
func (p *Plan) visitOnlyIn(ctx context.Context, rows, other *schema.View, wanted func(schema.Snapshot) bool, visit func(_ family, whole bool)) error {
	const page = 256
	table := schema.Table(schema.TableSnapshot)
	for from := table; ; {
		keys := rows.Keys(from, table.End(), page)
		if err := errors.Join(rows.Err(), other.Err(), ctx.Err()); err != nil || len(keys) == 0 {
			return err
		}
		from = slices.Clone(keys[len(keys)-1]).Tag(0)
		var families []family
		var chains [][]schema.Entry
		for _, k := range keys {
			id := ids.Snapshot{Shard: rows.Shard, Serial: k.LastSerial()}
			snapshot, gone := rows.Snapshot(id)
			if gone != nil || !wanted(snapshot) {
				continue
			}
			if _, gone := other.Snapshot(id); gone != nil {
				families = append(families, familyOf(snapshot))
				chains = append(chains, rows.Chain(snapshot.Head))
			}
		}
		whole, err := p.areWhole(ctx, chains)
		if err != nil {
			return err
		}
		for i, f := range families {
			visit(f, whole[i])
		}
	}
}

// areWhole reports for each of some chains whether the bucket has all its layers.
func (p *Plan) areWhole(ctx context.Context, chains [][]schema.Entry) (whole []bool, _ error) {
	layers := map[ids.Layer]schema.Layer{}
	for _, entry := range slices.Concat(chains...) {
		layers[entry.ID] = schema.Layer{ID: entry.ID, Spec: entry.Spec}
	}
	present, err := p.Store.Present(ctx, slices.Collect(maps.Values(layers)))
	if err != nil {
		return nil, fmt.Errorf("looking for older snapshots that only the bucket has, which --give-up-older skips: %w", err)
	}
	for _, chain := range chains {
		whole = append(whole, !slices.ContainsFunc(chain, func(e schema.Entry) bool { return !present[e.ID] }))
	}
	return whole, nil
}

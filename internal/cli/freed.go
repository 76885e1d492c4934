package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/dustin/go-humanize/english"

	"github.com/tidemark/tidemark/api"
)

func describeFreed(plan *api.PlanDeletionResponse) string {
	freed := byteCount(plan.FreedBytes) + " in " + english.Plural(int(plan.FreedLayers), "layer", "")
	if plan.Incomplete {
		return "at least " + freed
	}
	return freed
}

// printFreed is the dry run of rm.
func (r *remote) printFreed(ctx context.Context, doomed []deletion) error {
	var namespace string
	var snapshots []string
	for _, d := range doomed {
		namespace = cmp.Or(namespace, d.namespace)
		isForeign := d.namespace != "" && d.namespace != namespace
		if d.sandbox != nil || isForeign {
			return fmt.Errorf("%w: --dry-run takes only snapshots, all of one namespace", ErrUsage)
		}
		snapshots = append(snapshots, d.id)
	}
	plan, err := r.PlanDeletion(ctx, namespace, snapshots)
	if err != nil {
		return err
	}
	r.row(fmt.Sprintf("Deleting %s would free %s.", english.Plural(int(plan.Snapshots), "snapshot", ""), describeFreed(plan)))
	return r.object(plan, nil)
}

// measureFreed does nothing without --freed.
func (p *pruning) measureFreed(ctx context.Context, r *remote) error {
	if !p.measure {
		return nil
	}
	plan, err := r.PlanDeletion(ctx, p.query.Namespace, p.measured)
	if err != nil {
		return err
	}
	plan.Incomplete = len(p.measured) < p.doomed.count
	p.freed = describeFreed(plan)
	return r.object(plan, nil)
}

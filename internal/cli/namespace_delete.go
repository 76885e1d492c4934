package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

func init() {
	var how client.NamespaceDeletion
	cmd := &cobra.Command{
		Use:   "delete NAMESPACE",
		Short: "Delete all of a namespace's sandboxes and snapshots",
		Long: `Delete moves a namespace's sandboxes, and its snapshots with their names, to the trash
for 30 minutes, once you agree. It leaves running sandboxes, snapshots that have a name of
another namespace, and all that has ever been undeleted. It lists what it has left, and then
exits with 1. You may repeat it.

Revoke the tenant's keys and stop its VMs first, or they can fill the namespace again.
Its quota, its retention rule and its least time in the trash stay.`,
		Example: `  tidemark namespace delete acme --dry-run
  tidemark namespace delete acme`,
		Args: cobra.ExactArgs(1),
	}
	dryRun := cmd.Flags().Bool("dry-run", false, "say what it has and what deleting that would free, and change nothing")
	cmd.Flags().BoolVar(&how.SkipTrash, "now", false, "delete for good, even what is in the trash already")
	r := newRemote(cmd, untilDone, func(ctx context.Context, r *remote, args []string) error {
		plan, err := r.PlanNamespaceDeletion(ctx, args[0])
		if err != nil {
			return err
		}
		summary := fmt.Sprintf("With its trash, %q has %s. Deleting them all would free %s.",
			args[0], describeContents(plan.Snapshots, plan.Sandboxes), describeFreed(plan))
		if *dryRun {
			r.row(summary)
			return r.object(plan, nil)
		}
		action := "\nThis moves all but running sandboxes to the trash, and deletes them for good after 30 minutes."
		if how.SkipTrash {
			action = "\nThis deletes all but running sandboxes for good, as soon as the namespace allows."
		}
		return r.confirmed(cmd, summary+action, func(ctx context.Context) error { return r.deleteNamespace(ctx, args[0], how) })
	})
	r.addYesFlag(cmd)
	namespaceGroup.AddCommand(cmd)
}

func describeContents(snapshots, sandboxes int64) string {
	return english.Plural(int(snapshots), "snapshot", "") + " and " + english.Plural(int(sandboxes), "sandbox", "")
}

var leftoverAdvice = map[string]string{
	api.LeftRunning: "it has a writer; suspend it, or use `tidemark sandbox delete`",
	api.LeftChanged: "it has changed meanwhile",
	api.LeftNamed:   "it has a name of another namespace; have that removed",
	api.LeftName:    "the snapshot of that name is still there; remove the name if that may go",
}

func (r *remote) deleteNamespace(ctx context.Context, namespace string, how client.NamespaceDeletion) error {
	done, err := r.DeleteNamespace(ctx, namespace, how)
	r.row("deleted " + describeContents(done.Snapshots, done.Sandboxes))
	for _, left := range done.Left {
		advice := cmp.Or(leftoverAdvice[left.Why], left.Why)
		if left.Why == api.LeftUndeleted {
			advice = fmt.Sprintf("it has been undeleted; use `tidemark rm %v`", target{left.What, left.Undeletions})
		}
		r.row("left " + left.What + ": " + advice)
	}
	if err == nil && len(done.Left) > 0 {
		err = fmt.Errorf("%q is not empty; see to what is left, and run this again", namespace)
	}
	return cmp.Or(err, r.object(done, nil))
}

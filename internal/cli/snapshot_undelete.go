package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

func init() {
	snapshotGroup.AddCommand(undeleteCommand())
	root.AddCommand(undeleteCommand())
}

func undeleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "undelete SNAPSHOT...",
		Short: "Bring deleted snapshots back from the trash",
		Long: `Undelete gives a snapshot back its ID, its labels, and the names that were removed
with it, unless another snapshot has them now. Given such a name, it takes the
snapshot that lost it last. "tidemark ls --deleted" lists the trash.

An expiry that has passed is removed. A retention rule spares the snapshot for an
hour, so change the rule, or give the snapshot a name.

"tidemark undelete" also takes a sandbox, such as acme/box.`,
		Example: `  tidemark undelete $SNAPSHOT python:3.11
  tidemark ls --deleted --namespace ci --json | jq -r .id | xargs tidemark undelete`,
		Args: cobra.MinimumNArgs(1),
	}
	namespace := cmd.Flags().String("namespace", "", "whose trash to search for a name; by default, the part of the name before its slash")
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		// The trash does not wait, so one snapshot that is gone must not keep the others there.
		var failures []error
		for _, arg := range args {
			var err error
			if takesSandboxes(cmd) && isSandbox(arg) {
				err = r.undeleteSandbox(ctx, arg)
			} else {
				err = r.undelete(ctx, arg, *namespace)
			}
			if err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", arg, err))
			}
			if ctx.Err() != nil {
				break
			}
		}
		return errors.Join(failures...)
	})
	return cmd
}

func (r *remote) undelete(ctx context.Context, arg, namespace string) (err error) {
	id := arg
	if client.IsName(arg) {
		id, err = r.lastTrashedAs(ctx, arg, namespace)
		if err != nil {
			return err
		}
	}
	s, err := r.Undelete(ctx, id)
	if err != nil {
		return err
	}
	r.row("undeleted " + id)
	names := []string{}
	for _, name := range s.FormerNames {
		switch named, err := r.Resolve(ctx, name); {
		case named == id:
			names = append(names, name)
			r.row(fmt.Sprintf("It is called %s again.", name))
		case err == nil:
			r.row(fmt.Sprintf("Its former name %s is in use, and was left as it is.", name))
		case errors.Is(err, api.NotFound):
			return fmt.Errorf("it is back, but without its name %s, which is over its quota or not yours to set; use tidemark name set", name)
		default:
			return fmt.Errorf("it is back, but its name %s cannot be looked up: %w", name, err)
		}
	}
	return r.object(s, map[string]any{"names": names})
}

// lastTrashedAs returns the ID of the snapshot in the trash that lost a name last.
func (r *remote) lastTrashedAs(ctx context.Context, name, namespace string) (string, error) {
	if prefix, _, hasSlash := strings.Cut(name, "/"); namespace == "" && hasSlash {
		namespace = prefix
	}
	var last *api.Snapshot
	for s, err := range r.Find(ctx, client.Query{Namespace: namespace, Trashed: true}) {
		if err != nil {
			return "", err
		}
		for _, former := range s.FormerNames {
			if former == name && s.DeletedUnixMs > last.GetDeletedUnixMs() {
				last = s
			}
		}
	}
	if last == nil {
		return "", fmt.Errorf("%w: no snapshot in the trash had that name; pass --namespace if it was in another", api.NotFound)
	}
	return last.Id, nil
}

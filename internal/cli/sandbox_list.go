package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/security/certs"
)

func init() { sandboxGroup.AddCommand(sandboxGet(), sandboxList(), sandboxLog()) }

func sandboxGet() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "get SANDBOX",
		Short:   "Show a sandbox's generation, sequence, head and writer",
		Example: `  tidemark sandbox get acme/box --json | jq -r .generation`,
		Args:    cobra.ExactArgs(1),
	}
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		box, err := r.Sandbox(ctx, args[0])
		if box.GetBaseLayer() != "" && r.isKnownToBeGone(ctx, box.Head) {
			box.Head = box.Id + client.HeadSuffix // Only the sandbox has those files now.
		}
		return r.printSandbox(box, err)
	})
	return cmd
}

// isKnownToBeGone does not wait long, since a sandbox can be read while its source's shard is down.
func (r *remote) isKnownToBeGone(ctx context.Context, snapshot string) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	_, _, err := r.Snapshot(ctx, snapshot)
	return errors.Is(err, api.SnapshotDeleted) || errors.Is(err, api.NotFound)
}

func sandboxList() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list [NAMESPACE]",
		Short:   "List the sandboxes of a namespace, or of a host",
		Example: `  tidemark sandbox list acme`,
		Args:    cobra.MaximumNArgs(1),
	}
	namespace := cmd.Flags().String("namespace", "", `another way to give the namespace (default: a user's own, or else "default")`)
	deleted := cmd.Flags().Bool("deleted", false, "list those in the trash instead")
	host := cmd.Flags().String("host", "", "list those that this `HOST` has open, or had when it was fenced, by default in all namespaces")
	labels := cmd.Flags().StringToString("label", nil, "only those with this `NAME=VALUE`; repeat it to require more")
	parent := cmd.Flags().String("parent", "", "only the forks of this `SANDBOX`")
	cmd.MarkFlagsMutuallyExclusive("host", "deleted")
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		if len(args) == 1 {
			*namespace = args[0]
		}
		namespaces := []string{*namespace}
		isUser := r.who != nil && r.who.Role == certs.User
		if unnamed := *namespace == "" && *host == ""; unnamed && isUser {
			var err error
			namespaces, err = r.ownNamespaces(ctx, *deleted)
			if err != nil {
				return err
			}
		}
		if *deleted {
			r.heading("NAME", "ID", "SEQUENCE", "IN THE TRASH UNTIL")
		} else {
			r.heading("NAME", "GENERATION", "SEQUENCE", "HEAD", "WRITER")
		}
		for _, namespace := range namespaces {
			query := client.SandboxQuery{Namespace: namespace, Host: *host, Deleted: *deleted, Labels: *labels, Parent: *parent}
			if err := r.listSandboxes(ctx, query); err != nil {
				return err
			}
		}
		return nil
	})
	return cmd
}

func (r *remote) listSandboxes(ctx context.Context, query client.SandboxQuery) error {
	listing := r.FindSandboxes(ctx, query)
	if query.Deleted {
		return printAll(&r.printer, listing, func(box *api.Sandbox) []any {
			return []any{box.Name, box.Id, box.Sequence, timeOf(box.TrashedUntilUnixMs)}
		})
	}
	return printAll(&r.printer, listing, func(box *api.Sandbox) []any {
		return []any{box.Name, box.Generation, box.Sequence, box.Head, describeWriter(box)}
	})
}

func sandboxLog() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "log SANDBOX",
		Short:   "List a sandbox's checkpoints, oldest first",
		Example: `  tidemark sandbox log acme/box`,
		Args:    cobra.ExactArgs(1),
	}
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		box, err := r.Sandbox(ctx, args[0])
		if err != nil {
			return err
		}
		r.heading("SEQUENCE", "SNAPSHOT", "CREATED", "LABELS")
		return printAll(&r.printer, r.Checkpoints(ctx, box.Id), func(s *api.Snapshot) []any {
			return []any{s.Sequence, s.Id, timeOf(s.CreatedUnixMs), labelList(s.Labels)}
		})
	})
	return cmd
}

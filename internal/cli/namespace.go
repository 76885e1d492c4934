package cli

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

var namespaceGroup = commandGroup("namespace", "List the tenants, and see what each uses")

func init() {
	list := &cobra.Command{
		Use:   "list [PREFIX]",
		Short: "List namespaces, with their usage and limits",
		Long: `List shows each namespace that uses something, or has a quota or a retention rule.
A user sees only their own. A namespace pays for the layers that it added, until
they are deleted from the bucket. The figures can be a second behind.`,
		Example: `  tidemark namespace list
  tidemark namespace list team- --json`,
		Args: cobra.MaximumNArgs(1),
	}
	newRemote(list, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		var prefix string
		if len(args) > 0 {
			prefix = args[0]
		}
		r.heading(namespaceTitles...)
		return printAll(&r.printer, r.Namespaces(ctx, prefix), namespaceCells)
	})

	get := &cobra.Command{
		Use:     "get NAMESPACE",
		Short:   "Show one namespace's usage, limits and retention rule",
		Example: `  tidemark namespace get ci --fresh --json | jq -r .usage.storedBytes`,
		Args:    cobra.ExactArgs(1),
	}
	fresh := get.Flags().Bool("fresh", false, "have every shard report first; only for admins")
	newRemote(get, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		resp, err := r.Raw().GetNamespace(ctx, &api.GetNamespaceRequest{Namespace: args[0], Fresh: *fresh})
		if err != nil {
			return err
		}
		r.heading(namespaceTitles...)
		r.row(namespaceCells(resp.Namespace)...)
		return r.object(resp.Namespace, nil)
	})
	namespaceGroup.AddCommand(list, get)
}

var namespaceTitles = []string{"NAMESPACE", "STORED", "SNAPSHOTS", "NAMES", "OPEN UPLOADS", "RETENTION"}

func namespaceCells(n *api.Namespace) []any {
	used := n.GetUsage()
	quota := n.GetQuota()
	if quota == nil {
		quota = &api.Quota{}
	}
	uploads := usedOf(used.GetOpenUploads(), quota.OpenUploads, humanize.Comma)
	if used.GetOpenUploads() > 0 {
		uploads += ", " + byteCount(used.OpenUploadBytes)
	}
	return []any{
		n.Name, usedOf(used.GetStoredBytes(), quota.Bytes, byteCount), usedOf(used.GetSnapshots(), quota.Snapshots, humanize.Comma),
		usedOf(used.GetNames(), quota.Names, humanize.Comma), uploads, describeRule(n.Retention) + describeTrash(n),
	}
}

// usedOf shows an amount, and its limit if it has one.
func usedOf(used int64, limit *int64, format func(int64) string) string {
	if limit == nil {
		return format(used)
	}
	return fmt.Sprintf("%s of %s", format(used), format(*limit))
}

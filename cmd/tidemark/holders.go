package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "holders [HOST]",
		Short: "List the lives of a host, or of all hosts",
		Example: `  tidemark holders
  tidemark holders web-17 --json`,
		Args: cobra.MaximumNArgs(1),
	}
	newRemote(cmd, briefly, func(ctx context.Context, r *remote, args []string) error {
		r.row("HOLDER", "HOST", "BOOT ID", "FENCED")
		return printAll(&r.printer, r.Holders(ctx, strings.Join(args, "")), func(h *api.Holder) []any {
			return []any{h.Id, h.Host, h.BootId, h.Fenced}
		})
	})
	root.AddCommand(cmd)
}

package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	var since time.Duration
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "List the fences and the deletions, with their times and reasons",
		Long: `Audit lists the fences, and then each shard's deletions, oldest first. Fences are
on record for ever, and deletions for collector.token_window plus collector.keep_deletions.`,
		Example: `  tidemark audit --since 10m
  tidemark audit --since 35m --json >> audit.jsonl    # every half hour, to keep it all`,
		Args: cobra.NoArgs,
	}
	newRemote(cmd, untilDone, func(ctx context.Context, r *remote, _ []string) error {
		shards, err := countShards(ctx, r)
		if err != nil {
			return err
		}
		from := time.Now().Add(-since).UnixMilli()
		err = r.printFences(ctx, from)
		for shard := 0; shard < shards && err == nil; shard++ {
			err = r.printDeletions(ctx, &api.ListDeletionsRequest{Shard: uint32(shard), SinceUnixMs: from, PageSize: 1000})
		}
		return err
	})
	cmd.Flags().DurationVar(&since, "since", time.Hour, "how far back to go")
	root.AddCommand(cmd)
}

// The lines are not aligned as a table, which would keep millions in memory.
const auditLine = "%s  %-7s  %s  %s"

func (r *remote) printFences(ctx context.Context, from int64) error {
	for h, err := range r.Holders(ctx, "") {
		if err == nil && h.Fenced && h.FencedUnixMs >= from {
			r.row(fmt.Sprintf(auditLine, timeOf(h.FencedUnixMs), "fenced", h.Id, fmt.Sprintf("host %q: %q", h.Host, h.FenceReason)))
			err = r.object(h, map[string]any{"event": "fenced"})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// printDeletions stops at the present, which a busy shard would never let it pass.
func (r *remote) printDeletions(ctx context.Context, req *api.ListDeletionsRequest) error {
	for until := time.Now().UnixMilli(); ; {
		page, err := r.Raw().ListDeletions(ctx, req)
		if err != nil {
			return err
		}
		for _, d := range page.Deletions {
			r.row(fmt.Sprintf(auditLine, timeOf(d.UnixMs), "deleted", d.Id, d.Why))
			if err := r.object(d, map[string]any{"event": "deleted"}); err != nil {
				return err
			}
		}
		caughtUp := len(page.Deletions) > 0 && page.Deletions[0].UnixMs > until
		if req.PageToken = page.NextPageToken; req.PageToken == "" || caughtUp {
			return nil
		}
	}
}

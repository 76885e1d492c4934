package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	var since time.Duration
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "List who fenced, was denied and deleted, with the times and reasons",
		Long: `Audit lists the fences, then the calls that each node has denied, and then each shard's
deletions, oldest first. Fences are on record for ever, denials until a node has 64 MiB
of later ones, and deletions for collector.token_window plus collector.keep_deletions.`,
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
		if err == nil && r.who != nil && strings.HasPrefix(r.nodes[0], "https:") {
			err = r.printDenials(ctx, from)
		}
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
			r.row(fmt.Sprintf(auditLine, timeOf(h.FencedUnixMs), "fenced", h.Id, fmt.Sprintf("host %q: %q", h.Host, h.FenceReason)+byWhom(h.FencedBy)))
			err = r.object(h, map[string]any{"event": "fenced"})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func byWhom(who *api.Actor) string {
	if who.GetName() == "" {
		return ""
	}
	return "; by " + describeActor(who)
}

func describeActor(who *api.Actor) string {
	text := cmp.Or(who.GetName(), who.GetHolder())
	if who.GetCredential() != "" {
		text += " (" + who.Credential + ")"
	}
	if who.GetGrantedBy() != "" {
		text += " under a grant of " + who.GrantedBy
	}
	return text
}

// printDenials goes on without a node that does not answer, because an audit is most wanted when something is wrong.
func (r *remote) printDenials(ctx context.Context, from int64) error {
	nodes, err := r.accessNodes(ctx)
	if err != nil {
		return err
	}
	for _, url := range nodes {
		denials, err := r.denialsOf(ctx, url, from)
		if err != nil {
			fmt.Fprintf(os.Stderr, "tidemark: the denials of %s are missing: %s\n", url, escapeLines(err.Error()))
		}
		for _, d := range denials {
			r.row(fmt.Sprintf(auditLine, timeOf(d.UnixMs), "denied", describeActor(d.Who), fmt.Sprintf("%s (%d calls): %s", d.Call, d.Count, d.Why)))
			if err := r.object(d, map[string]any{"event": "denied", "node": url}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *remote) denialsOf(ctx context.Context, node string, from int64) (denials []*api.Denial, _ error) {
	ctx, cancel := context.WithTimeout(ctx, shortTimeout)
	defer cancel()
	for {
		page, err := api.NewAccessServiceClient(r.http, node).ListDenials(ctx, &api.ListDenialsRequest{SinceUnixMs: from})
		if err != nil || len(page.Denials) == 0 {
			return denials, err
		}
		denials = append(denials, page.Denials...)
		from = denials[len(denials)-1].UnixMs + 1
	}
}

// printDeletions prints a shard's deletions up to the time of the call. Without that limit, it
// would never finish on a busy shard.
func (r *remote) printDeletions(ctx context.Context, req *api.ListDeletionsRequest) error {
	for until := time.Now().UnixMilli(); ; {
		page, err := r.Raw().ListDeletions(ctx, req)
		if err != nil {
			return err
		}
		for _, d := range page.Deletions {
			r.row(fmt.Sprintf(auditLine, timeOf(d.UnixMs), "deleted", d.Id, d.Why+byWhom(d.By)))
			if err := r.object(d, map[string]any{"event": "deleted"}); err != nil {
				return err
			}
		}
		caughtUp := len(page.Deletions) > 0 && page.Deletions[0].UnixMs > until
		req.PageToken = page.NextPageToken
		if req.PageToken == "" || caughtUp {
			return nil
		}
	}
}

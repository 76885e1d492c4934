package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

func init() {
	var limit int32
	cmd := &cobra.Command{
		Use:   "why LAYER|SNAPSHOT",
		Short: "Say what keeps a layer, or when and why it was deleted",
		Long: `Why names the snapshots and holds that keep a layer, on it or on any descendant.
Given a snapshot, even one in the trash, it does so for that snapshot's head.
A template can have millions, so it stops at --limit, and says so.`,
		Example: `  tidemark why $LAYER
  tidemark why $LAYER --json | jq -r '.holders[].host'`,
		Args: cobra.ExactArgs(1),
	}
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		layer, unconfirmed, err := r.layerOrHead(ctx, args[0])
		if err != nil {
			return err
		}
		tree, err := r.Raw().ExplainLayer(ctx, &api.ExplainLayerRequest{Layer: layer, Limit: limit})
		if err != nil {
			return err
		}
		switch d := tree.Relatives[0].Deletion; {
		case d == nil:
			r.printReferences(tree)
		case tree.Relatives[0].Layer.State == api.LayerState_LAYER_STATE_CONDEMNED:
			r.row(fmt.Sprintf("%s is condemned, and waits for the store to delete it: %s.", d.Id, d.Why))
		case d.UnixMs == 0:
			r.row(fmt.Sprintf("%s was deleted: %s.", d.Id, d.Why))
		default:
			r.row(fmt.Sprintf("%s was deleted at %s: %s.", d.Id, timeOf(d.UnixMs), d.Why))
		}
		if tree.Unconfirmed || unconfirmed {
			tree.Unconfirmed = true
			r.row("This may be out of date: the nodes cannot reach the bucket, so a recovery may have replaced them; see tidemark status.")
		}
		return r.object(tree, nil)
	})
	cmd.Flags().Int32Var(&limit, "limit", 1000, "about how many layers, snapshots and holds to look at")
	root.AddCommand(cmd)
}

// layerOrHead returns the head of a snapshot that is given by its ID or name. Anything else is taken for a layer's ID.
func (r *remote) layerOrHead(ctx context.Context, arg string) (layer string, unconfirmed bool, _ error) {
	if _, notAnID := ids.ParseSnapshot(arg); notAnID != nil && !ids.IsName(arg) {
		return arg, false, nil
	}
	chain, err := r.Raw().ExplainLayer(ctx, &api.ExplainLayerRequest{Snapshot: arg, Limit: 1}) // Unlike GetSnapshot, this needs no bucket.
	return chain.GetLayer(), chain.GetUnconfirmed(), err
}

func (r *remote) printReferences(tree *api.ExplainLayerResponse) {
	hosts := map[string]string{}
	for _, h := range tree.Holders {
		state, _ := holderState(h)
		hosts[h.Id] = fmt.Sprintf("host %s, %s, %s", h.Host, h.Id, state)
	}
	var rows [][]any
	for _, relative := range tree.Relatives {
		for _, s := range relative.Snapshots {
			if s.TrashedUntilUnixMs != 0 {
				rows = append(rows, []any{"trash", s.Id, s.Head, fmt.Sprintf("namespace %s, until %s", s.Namespace, timeOf(s.TrashedUntilUnixMs))})
				continue
			}
			if s.Deleted {
				rows = append(rows, []any{"reserve", s.Id, s.Head, "deleted before the upgrade, and kept until that is finished"})
				continue
			}
			rows = append(rows, []any{"snapshot", s.Id, s.Head, fmt.Sprintf("namespace %s, %s", s.Namespace, timeOf(s.CreatedUnixMs))})
		}
		for _, box := range relative.Sandboxes {
			rows = append(rows, []any{"sandbox", box.Id, relative.Layer.Id, box.Name + ", until its first checkpoint"})
		}
		for _, h := range relative.Holds {
			rows = append(rows, []any{"hold", h.Id, h.Layer, hosts[h.Holder]})
		}
	}
	if len(rows) > 0 {
		r.heading("KEPT BY", "ID", "ON LAYER", "DETAILS")
	}
	for _, row := range rows {
		r.row(row...)
	}
	inDoubt := slices.ContainsFunc(tree.Relatives, (*api.Relative).GetInDoubt)
	if inDoubt {
		r.row("It is kept for any holds that hosts have yet to restore after an unclean stop; see tidemark status.")
	}
	if slices.ContainsFunc(tree.Relatives, (*api.Relative).GetMore) {
		r.row(fmt.Sprintf("There is more: this is from only %s of its family.", english.Plural(len(tree.Relatives), "layer", "")))
	} else if len(rows) == 0 && !inDoubt {
		waits := "It waits for the collector"
		if n := len(tree.Relatives) - 1; n > 0 {
			waits += ", behind " + english.Plural(n, "descendant", "")
		}
		r.row(fmt.Sprintf("No snapshot or hold keeps %s. %s; see tidemark status.", tree.Layer, waits))
	}
}

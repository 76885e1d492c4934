package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/ids"
)

func init() {
	var order raft.Order
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Bring back the shards that have lost their nodes or their disks",
		Long: `Recover starts the shards that cannot start by themselves, and skips the others. It
keeps a shard's disks if a majority of them is in reach and up to date, and otherwise
loads the shard from its log in the bucket. No acknowledged publish, deletion, name,
setting or fence is lost. The holds of the last seconds may be, and their holders
restore them. Older layers are kept until they have.

First start all the nodes that you have, with an empty dir where a disk is lost. Turn
the others off, and name each with --without. They may be started again afterwards.

The nodes do the work, and go on if you interrupt the command. It is safe to repeat.

With PostgreSQL, give --config instead. The command then loads the database itself.`,
		Example: `  tidemark recover --node http://10.0.0.1:7401
  tidemark recover --without http://10.0.0.2:7401 --without http://10.0.0.3:7401`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	only := flags.UintSlice("shard", nil, "recover only this shard; repeat it to name more (default all)")
	flags.StringSliceVar(&order.Without, "without", nil, "the `URL` of a node that you have turned off; repeat it to name more")
	r := newRemote(cmd, untilDone, func(ctx context.Context, r *remote, _ []string) error {
		for _, shard := range *only {
			if shard >= ids.MaxShards {
				return fmt.Errorf("%w: there is no shard %d", ErrUsage, shard)
			}
			order.Only = append(order.Only, ids.Shard(shard))
		}
		for i, url := range order.Without {
			order.Without[i] = strings.TrimSuffix(url, "/")
		}
		return r.recover(cmd, order)
	})
	r.addYesFlag(cmd)
	r.addDatabaseFlag(cmd)
	flags.Lookup("json").Hidden = true
	root.AddCommand(cmd, &cobra.Command{
		Use: "force-start", Hidden: true, DisableFlagParsing: true,
		RunE: func(*cobra.Command, []string) error {
			return fmt.Errorf("%w: run `tidemark recover` instead, which loses nothing that was acknowledged, or `tidemark salvage --disk` in place of a takeover", ErrUsage)
		},
	})
}

const afterRecovery = "Holders now restore any holds that were lost. tidemark status shows what deletion waits for."

func (r *remote) recover(cmd *cobra.Command, order raft.Order) error {
	// Only the recovery itself may take as long as it needs.
	ctx, cancel := context.WithTimeout(cmd.Context(), shortTimeout)
	defer cancel()
	shards, err := r.awaitVerdicts(ctx, cmd, nil)
	if err != nil {
		return err
	}
	for id, shard := range shards {
		if shard.Collector.GetOwnership().GetState() == api.OwnershipState_OWNERSHIP_STATE_FOREIGN {
			order.Foreign = append(order.Foreign, ids.Shard(id))
		}
	}
	var recovered []ids.Shard
	if operator, hasReplicas := r.operator(ctx); hasReplicas { // PostgreSQL's nodes have none
		if recovered, err = r.recoverReplicas(ctx, cmd, operator, order); err != nil {
			return err
		}
	}
	if err := r.requireOwners(cmd, order, recovered); err != nil {
		return err
	}
	if len(recovered) > 0 {
		fmt.Fprintln(cmd.ErrOrStderr(), afterRecovery)
	} else {
		r.row("no shard needs a recovery; nothing was changed")
	}
	return nil
}

// operator returns the way to give orders to the first node that answers for its replicas.
func (r *remote) operator(ctx context.Context) (_ raft.Operator, found bool) {
	for _, url := range r.nodes {
		if status, err := r.probe(ctx, url); err == nil {
			return raft.Operator{HTTP: r.http, Node: url, Repository: status.Repository}, true
		}
	}
	return raft.Operator{}, false
}

func (r *remote) probe(ctx context.Context, url string) (raft.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	return raft.StatusOf(ctx, r.http, url)
}

// recoverReplicas has the nodes carry out an order, and returns the shards that they have recovered.
func (r *remote) recoverReplicas(ctx context.Context, cmd *cobra.Command, operator raft.Operator, order raft.Order) (recovered []ids.Shard, _ error) {
	var probes errgroup.Group
	for _, url := range order.Without {
		probes.Go(func() error {
			if status, err := r.probe(ctx, url); err == nil && status.Repository == operator.Repository {
				return fmt.Errorf("%s still answers; turn it off, or leave it out of --without. Nothing was changed", url)
			}
			return nil
		})
	}
	if err := probes.Wait(); err != nil {
		return nil, err
	}
	shards, err := operator.Plan(ctx, order)
	if err != nil {
		return nil, err
	}
	plan, err := recoveryPlan(order, shards)
	if plan == "" {
		return nil, err
	}
	err = r.confirmed(cmd, plan, func(ctx context.Context) error {
		return operator.Recover(ctx, order, func(s raft.ShardRecovery) {
			switch {
			case s.Step == raft.StepRecovered:
				recovered = append(recovered, s.Shard)
				r.row(s.String())
			case !s.Step.Final():
				fmt.Fprintln(cmd.ErrOrStderr(), s)
			}
		})
	})
	return recovered, err
}

// recoveryPlan returns what to tell the operator, or "" if there is nothing to do.
func recoveryPlan(order raft.Order, shards []raft.ShardRecovery) (string, error) {
	var waiting []ids.Shard
	var silent []string
	for _, s := range shards {
		if s.Step == raft.StepFailed {
			return "", fmt.Errorf("shard %d: %s; nothing was changed. Use --shard to recover the others", s.Shard, s.Error)
		}
		if s.Step == raft.StepWaiting {
			waiting = append(waiting, s.Shard)
			silent = append(silent, s.Silent...)
		}
	}
	if slices.Sort(silent); len(silent) > 0 {
		return "", fmt.Errorf("some nodes do not answer, and may still be running, so nothing was changed; "+
			"bring them back, or turn them off and add --without %s", strings.Join(slices.Compact(silent), ","))
	}
	if len(waiting) == 0 {
		return "", nil
	}
	plan := fmt.Sprintf("The shards %v are recovered. They keep all that was acknowledged, but for the holds of their\n"+
		"last seconds, which their holders restore.", waiting)
	if len(order.Without) > 0 {
		plan += fmt.Sprintf("\nYou vouch that these nodes are off: %s. If they are not, they may give stale answers.", strings.Join(order.Without, ", "))
	}
	return plan, nil
}

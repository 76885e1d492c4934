package cli

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

var retentionGroup = commandGroup("retention", "Have the cluster delete a namespace's old snapshots by itself")

const keepLastHelp = `With --keep-last N, a snapshot stays until N others displace it. Those are its
descendants and, if it was pushed, later pushes. So each sandbox, fork and abandoned
branch keeps its own last N. Unless you give --label, --per-label or --across-labels,
only a volume's own checkpoints count against each other across different labels.
With --per-label, snapshots without that label are left alone.`

// ruleFlags are the flags that describe a rule, apart from its labels.
type ruleFlags struct {
	olderThan, abandonedAfter age
	keepLast                  int32
	perLabel                  string
	acrossLabels              bool
}

func (f *ruleFlags) addTo(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.Var(&f.olderThan, "older-than", "delete only snapshots older than this, such as 90m, 12h or 30d")
	flags.Int32Var(&f.keepLast, "keep-last", 0, "keep the last `N`, whatever their age (at most 1,000)")
	flags.StringVar(&f.perLabel, "per-label", "", "count for each value of the label with this `NAME`")
	flags.BoolVar(&f.acrossLabels, "across-labels", false, "count snapshots against each other whatever their labels")
	flags.Var(&f.abandonedAfter, "abandoned-after", "delete a branch that others have overtaken, once its last snapshot is this old")
}

func (f *ruleFlags) rule(labels map[string]string) *api.RetentionRule {
	return &api.RetentionRule{
		Labels: labels, OlderThanMs: f.olderThan.milliseconds(), KeepLast: f.keepLast, PerLabel: f.perLabel,
		AcrossLabels: f.acrossLabels, AbandonedAfterMs: f.abandonedAfter.milliseconds(),
	}
}

func init() {
	var given ruleFlags
	var labels map[string]string
	cmd := &cobra.Command{
		Use:   "set NAMESPACE",
		Short: "Give a namespace a retention rule, in place of the one that it has",
		Long: `Set shows what the rule would delete now, and then, once you agree, has the cluster
apply it from now on. Of the snapshots that have every --label, the rule keeps the
last --keep-last, those younger than --older-than, and those with a name. It
ignores snapshots that have an expiry of their own, and never ends a hold.

` + keepLastHelp,
		Example: `  tidemark retention set ci --older-than 30d --dry-run
  tidemark retention set agents --keep-last 3 --per-label sandbox --older-than 1h --yes`,
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	given.addTo(cmd)
	flags.StringToStringVar(&labels, "label", nil, "only snapshots with this `NAME=VALUE`; repeat it to require more")
	dryRun := flags.Bool("dry-run", false, "list what would go, and change nothing")
	now := flags.Bool("now", false, "skip the trash, to which a new rule's deletions go for 30 minutes")
	cmd.MarkFlagsOneRequired("older-than", "keep-last")
	r := newRemote(cmd, 2*time.Minute, func(ctx context.Context, r *remote, args []string) error {
		rule := given.rule(labels)
		if flags.Changed("older-than") && rule.OlderThanMs == 0 || flags.Changed("keep-last") && rule.KeepLast == 0 {
			return fmt.Errorf("%w: 0 would keep nothing; leave the flag out if you mean that", ErrUsage)
		}
		plan, err := r.PlanRetention(ctx, args[0], rule)
		if err != nil {
			return err
		}
		if *dryRun {
			return r.printPlan(plan)
		}
		return r.confirmed(cmd, describeNewRule(args[0], rule, plan), func(ctx context.Context) error {
			return r.setRetention(ctx, args[0], rule, *now)
		})
	})
	r.addYesFlag(cmd)
	retentionGroup.AddCommand(cmd)
}

func init() {
	plan := &cobra.Command{
		Use:   "plan NAMESPACE",
		Short: "List what the namespace's rule and its snapshots' expiries would delete now",
		Long: `Plan changes nothing. It also works while retention waits, as it does after a salvage,
and then shows what "gc resume" would let it delete.`,
		Example: `  tidemark retention plan ci`,
		Args:    cobra.ExactArgs(1),
	}
	newRemote(plan, 2*time.Minute, func(ctx context.Context, r *remote, args []string) error {
		resp, err := r.PlanRetention(ctx, args[0], nil)
		if err != nil {
			return err
		}
		return r.printPlan(resp)
	})

	remove := &cobra.Command{
		Use:   "remove NAMESPACE",
		Short: "Remove a namespace's retention rule",
		Long: `Once remove has succeeded, nothing more is deleted under the rule. Snapshots keep
their own expiries.`,
		Example: `  tidemark retention remove ci`,
		Args:    cobra.ExactArgs(1),
	}
	newRemote(remove, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		return r.setRetention(ctx, args[0], nil, false)
	})
	retentionGroup.AddCommand(plan, remove)
}

func (r *remote) setRetention(ctx context.Context, namespace string, rule *api.RetentionRule, skipTrash bool) error {
	set := r.SetRetention
	if skipTrash {
		set = r.SetRetentionNow
	}
	if err := set(ctx, namespace, rule); err != nil {
		return err
	}
	r.row(fmt.Sprintf("The retention of %s is now: %s.", namespace, describeRule(rule)))
	return r.object(&api.SetRetentionResponse{}, nil)
}

func describeRule(rule *api.RetentionRule) string {
	if rule == nil {
		return "none"
	}
	var kept []string
	if rule.KeepLast > 0 {
		last := fmt.Sprintf("the last %d", rule.KeepLast)
		if rule.PerLabel != "" {
			last += " of each " + rule.PerLabel
		}
		if rule.AcrossLabels {
			last += " across labels"
		}
		kept = append(kept, last)
	}
	if rule.OlderThanMs > 0 {
		younger := age(time.Duration(rule.OlderThanMs) * time.Millisecond)
		kept = append(kept, "all younger than "+younger.String())
	}
	text := "keep " + strings.Join(kept, " and ")
	if len(rule.Labels) > 0 {
		text += ", among those with " + labelList(rule.Labels)
	}
	if rule.AbandonedAfterMs > 0 {
		after := age(time.Duration(rule.AbandonedAfterMs) * time.Millisecond)
		text += ", but abandoned branches only for " + after.String()
	}
	return text
}

func planTotals(plan *api.PlanRetentionResponse) string {
	totals := fmt.Sprintf("Of %d snapshots, the rule would delete %d now, and %d have expired. Spared for their names: %d.",
		plan.Examined, plan.ByRule, plan.ByExpiry, plan.Named)
	if plan.Incomplete {
		totals += " The namespace is too large to judge in one run, so more may go than that."
	}
	return totals + describeAbandoned(plan.Abandoned)
}

// describeAbandoned returns a sentence to add to some totals, or nothing.
func describeAbandoned(kept int64) string {
	if kept == 0 {
		return ""
	}
	return fmt.Sprintf(" Kept on branches that others have overtaken: %d; see --abandoned-after.", kept)
}

func describePlanned(s *api.Snapshot) string {
	return strings.TrimSpace(fmt.Sprintf("%s from %s %s", s.Id, timeOf(s.CreatedUnixMs), labelList(s.Labels)))
}

// describeNewRule describes what a rule would delete. It shows the newest snapshots, because
// deleting those is the most likely to be a mistake.
func describeNewRule(namespace string, rule *api.RetentionRule, plan *api.PlanRetentionResponse) string {
	const shown = 20
	text := fmt.Sprintf("From now on, %s will %s. The others are deleted.\n%s", namespace, describeRule(rule), planTotals(plan))
	for _, s := range plan.Snapshots[:min(len(plan.Snapshots), shown)] {
		text += "\n  " + escapeLine(describePlanned(s))
	}
	return text
}

func (r *remote) printPlan(plan *api.PlanRetentionResponse) error {
	for _, s := range plan.Snapshots {
		r.row("would delete " + describePlanned(s))
	}
	if unseen := plan.ByRule + plan.ByExpiry - int64(len(plan.Snapshots)); unseen > 0 {
		r.row(fmt.Sprintf("and %d older ones", unseen))
	}
	for _, s := range plan.AbandonedSnapshots {
		r.row("keeps abandoned " + describePlanned(s))
	}
	r.row(planTotals(plan))
	return r.object(plan, nil)
}

// printDueSnapshots says what retention would delete now, in each namespace where that is anything. It writes to
// standard error, so that a script finds only its command's own rows on standard output.
func (r *remote) printDueSnapshots(ctx context.Context) error {
	seen := map[string]bool{}
	req := &api.ListNamespacesRequest{WithSnapshots: true}
	for more := true; more; more = req.PageToken != "" {
		page, err := r.Raw().ListNamespaces(ctx, req)
		if err != nil {
			return err
		}
		for _, namespace := range page.Namespaces {
			if seen[namespace.Name] {
				continue
			}
			seen[namespace.Name] = true
			plan, err := r.PlanRetention(ctx, namespace.Name, nil)
			if err != nil {
				return err
			}
			if plan.ByRule+plan.ByExpiry > 0 || plan.Incomplete {
				fmt.Fprintln(os.Stderr, escapeLine("In "+namespace.Name+": "+planTotals(plan)))
			}
		}
		req.PageToken = page.NextPageToken
	}
	return nil
}

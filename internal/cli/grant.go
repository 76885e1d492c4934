package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/apikey"
)

func init() {
	commandGroup("grant", "Sign, show and revoke the grants that hosts need").AddCommand(
		grantSign(),
		grantShow(),
		revokeCommand("Make every node refuse a grant, and all writing under its terms", "grant revoke grant-01a2ce8b-d400-7abc-8def-0123456789ab",
			`Revoke needs an admin. It ends no hold, so the host's VM reads on.
"tidemark grant show" prints a grant's ID.`),
	)
}

func grantSign() *cobra.Command {
	var g client.Grant
	cmd := &cobra.Command{
		Use:   "sign --host HOST [--snapshot SNAPSHOT] [--namespace NAMESPACE]",
		Short: "Let a host make one hold, and print the grant",
		Long: `Sign uses the key in TIDEMARK_API_KEY, and needs the cluster only to look up a name. With
--snapshot the host may pin that snapshot, and without it start a new chain. With --namespace
it may publish there, until --valid has passed. The host must use the grant within the cluster's
token window, and only once. docs/how-to/grants.md has the rules.`,
		Example: `  tidemark grant sign --host vm-17 --snapshot $SNAPSHOT --namespace ml --label sandbox=42
  tidemark grant sign --host vm-17 --snapshot $SNAPSHOT      # only for reading
  tidemark grant sign --host vm-17 --new-sandbox ml/box --from $SNAPSHOT
  tidemark grant sign --host vm-17 --sandbox ml/box`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&g.Host, "host", "", "the `name` in the host's certificate")
	flags.StringVar(&g.Snapshot, "snapshot", "", "the `SNAPSHOT` that it may pin")
	flags.StringVar(&g.Sandbox, "sandbox", "", "the `SANDBOX` that it may open; with an ID, give its --namespace too")
	flags.BoolVar(&g.MayRollBack, "may-roll-back", false, "allow \"volume rollback\" of the sandbox that the host writes")
	flags.Uint64Var(&g.TakeOver, "take-over", 0, "the `GENERATION` of the sandbox's writer, which it may depose")
	flags.StringVar(&g.NewSandbox, "new-sandbox", "", "the `NAME` of a sandbox that it may create and open; give --from too")
	flags.StringVar(&g.Source, "from", "", "the `SOURCE` of the new sandbox, which is a snapshot or a sandbox")
	flags.Var((*age)(&g.TTL), "ttl", "have the cluster delete the new sandbox after this long, once it has no writer")
	flags.StringVar(&g.Namespace, "namespace", "", "where it may publish")
	flags.StringToStringVar(&g.Labels, "label", nil, "a `NAME=VALUE` that its snapshots get; repeat it for more")
	flags.StringSliceVar(&g.HostLabels, "host-label", nil, "the `NAME` of a further label, whose value the host may choose")
	valid := flags.Duration("valid", 24*time.Hour, "for how long it may publish")
	cobra.CheckErr(cmd.MarkFlagRequired("host"))
	var cluster remote
	cluster.addClusterFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		signer, err := client.NewSigner(textVariable(apiKeyVariable))
		if err != nil {
			return fmt.Errorf("%s: %w", apiKeyVariable, err)
		}
		if err := cluster.resolveGrant(cmd.Context(), &g); err != nil {
			return err
		}
		if g.Namespace != "" || g.NewSandbox != "" {
			g.Deadline = time.Now().Add(*valid)
		}
		g.Token = ids.NewToken().String()
		grant, err := signer.Sign(g)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), grant)
		return err
	}
	return cmd
}

// resolveGrant puts IDs in the place of a grant's names.
func (r *remote) resolveGrant(ctx context.Context, g *client.Grant) (err error) {
	if !strings.ContainsAny(g.Snapshot+g.Sandbox+g.Source, "/:") {
		return nil
	}
	if err := r.connect(); err != nil {
		return fmt.Errorf("%w: %w", ErrUsage, err)
	}
	defer tellWaits()()
	ctx, cancel := context.WithTimeout(ctx, shortTimeout)
	defer cancel()
	defer r.Close(ctx)
	if name, err := ids.ParseSandboxName(g.Sandbox); err == nil {
		g.Namespace = cmp.Or(g.Namespace, name.Namespace)
	}
	for _, target := range []*string{&g.Snapshot, &g.Sandbox, &g.Source} {
		resolve := r.SandboxID
		if strings.Contains(*target, ":") {
			resolve = r.Resolve
		}
		if *target, err = resolve(ctx, *target); err != nil {
			return err
		}
	}
	return nil
}

func grantShow() *cobra.Command {
	return &cobra.Command{
		Use:     "show GRANT",
		Short:   "Print what a grant says, and its ID, as JSON",
		Long:    "Show needs no cluster, and cannot tell whether the grant is genuine.",
		Example: `  tidemark grant show "$GRANT" | jq -r .id`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			g, err := apikey.ParseGrant(args[0])
			if err != nil {
				return fmt.Errorf("%w: %w", ErrUsage, err)
			}
			return json.NewEncoder(jsonEscaper{cmd.OutOrStdout()}).Encode(struct {
				ID string `json:"id"`
				*apikey.Grant
			}{apikey.GrantID(g.Token), g})
		},
	}
}

// addGrantFlags gives cmd the flags with which a host or a user shows its right to a chain.
func (r *remote) addGrantFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&r.grant, "grant", "", "the `GRANT` from a scheduler, where hosts need one")
	addCiteFlag(cmd, &r.cited)
	cmd.MarkFlagsMutuallyExclusive("grant", "cite")
}

func addCiteFlag(cmd *cobra.Command, holds *[]string) {
	cmd.Flags().StringSliceVar(holds, "cite", nil, "a live `HOLD` of yours on the chain, which hosts and users must name")
}

// refuseUsedGrant returns an error if another run on this machine has used the grant. This run
// would otherwise get that run's hold, and release it.
func (r *remote) refuseUsedGrant(dir string) error {
	if r.grant == "" {
		return nil
	}
	g, err := client.ParseGrant(r.grant)
	if err != nil {
		return err
	}
	paths, _ := journalsIn(dir, func(string) bool { return true }) // one that cannot be read is reported elsewhere
	for _, path := range paths {
		if client.JournalHasToken(path, g.Token) {
			return client.ErrGrantUsed
		}
	}
	return nil
}

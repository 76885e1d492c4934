package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/waits"
	"github.com/tidemark/tidemark/internal/security/certs"
)

func init() {
	commandGroup("certs", "Make and revoke credentials").AddCommand(certsInit(), certsIssue(), certsRevoke(), certsServe(), certsEnrol())
}

func certsInit() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Make the authority that signs a cluster's credentials",
		Long: `Init makes a new authority. Whoever can read its directory can make any credential.
No node needs it, so keep it off them. docs/how-to/security.md has the whole procedure.`,
		Example: "  tidemark certs init --dir certs",
		Args:    cobra.NoArgs,
	}
	dir := cmd.Flags().String("dir", "certs", "the authority's `directory`")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := certs.Init(*dir); err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Made an authority in %s. It is a secret. Next, see `tidemark certs issue --help`.\n", *dir)
		return nil
	}
	return cmd
}

func certsIssue() *cobra.Command {
	var o certs.Order
	cmd := &cobra.Command{
		Use:   "issue node|host|user|admin|mirror NAME",
		Short: "Make a credential, and print its ID",
		Long: `Issue writes a credential to a new file. It needs no cluster. A node's NAME is the
host name or address in its URL, and a host's is what it registers as.`,
		Example: `  tidemark certs issue node catalog-1
  tidemark certs issue host vm-host-17 --out /tmp/host.pem
  tidemark certs issue user ada --namespace ml,ci --valid 720h`,
		Args: cobra.ExactArgs(2),
	}
	dir := cmd.Flags().String("dir", "certs", "the authority's `directory`")
	out := cmd.Flags().String("out", "", "the `file` to write (default DIR/ROLE-NAME.pem)")
	cmd.Flags().StringSliceVar(&o.Namespaces, "namespace", nil, "a user's namespaces")
	cmd.Flags().DurationVar(&o.Valid, "valid", 0, "how long it works (default a year, and ten for a node)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		o.Role = certs.Role(args[0])
		o.Name = args[1]
		path := cmp.Or(*out, filepath.Join(*dir, args[0]+"-"+args[1]+".pem"))
		who, err := certs.Issue(*dir, o, path)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Wrote %s, which works until %s. It is a secret.\n", path, who.Expires.Format(time.DateOnly))
		fmt.Fprintln(cmd.OutOrStdout(), who.ID)
		return nil
	}
	return cmd
}

func certsRevoke() *cobra.Command {
	var issued string
	var unlisted bool
	check := func(r *remote, id string) error {
		if unlisted || !certs.IsID(id) {
			return nil
		}
		own := cmp.Or(r.credentialFile, os.Getenv("TIDEMARK_CREDENTIAL"))
		return checkIssued(cmp.Or(issued, filepath.Join(filepath.Dir(own), certs.IssuedFile)), id)
	}
	cmd := checkedRevokeCommand("Make every node refuse a credential, for ever", "certs revoke host-9f2c41d07be35a6c88d1",
		`Revoke needs an admin's credential. The authority's issued.txt has the IDs. It fences
nobody: a host's holds stay until it releases them with a new credential, or is fenced.
A node that cannot be reached learns of it from the bucket, within seconds of its return.
An ID that is not in issued.txt is revoked too, but the command fails, as it may be mistyped.`, check)
	cmd.Flags().StringVar(&issued, "issued", "", "the authority's list, or a copy of that `file` (default issued.txt beside your credential)")
	cmd.Flags().BoolVar(&unlisted, "unlisted", false, "succeed without checking that a credential has the ID")
	return cmd
}

// checkIssued fails unless an authority's list has an ID. No node can tell, since credentials are made without the cluster.
func checkIssued(list, id string) error {
	listed, err := certs.IsListed(list, id)
	if err != nil {
		return fmt.Errorf("%w: %s is revoked, but whether a credential has that ID is unknown: %v; give --issued, or --unlisted if you are sure", ErrUsage, id, err)
	}
	if !listed {
		return fmt.Errorf("%w: %s has no credential %s, so the one that you mean may still work", api.NotFound, list, id)
	}
	return nil
}

// revokeCommand returns the command that revokes certificates, API keys or grants. All three are on
// one list.
func revokeCommand(short, example, long string) *cobra.Command {
	return checkedRevokeCommand(short, example, long, func(*remote, string) error { return nil })
}

// checkedRevokeCommand runs a check after the revocation, so that a lost record keeps no credential alive.
func checkedRevokeCommand(short, example, long string, check func(r *remote, id string) error) *cobra.Command {
	cmd := &cobra.Command{Use: "revoke ID", Short: short, Long: long, Example: "  tidemark " + example, Args: cobra.ExactArgs(1)}
	r := newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		nodes, err := r.accessNodes(ctx)
		if err != nil {
			return err
		}
		if strings.HasPrefix(args[0], "tm") { // do not print it
			return fmt.Errorf("%w: that is a secret or a grant; give its ID", ErrUsage)
		}
		return r.confirmed(cmd, args[0]+" will never work again.", func(ctx context.Context) error {
			if err := r.revoke(ctx, nodes, args[0]); err != nil {
				return err
			}
			return check(r, args[0])
		})
	})
	r.addYesFlag(cmd)
	cmd.Flags().Lookup("json").Hidden = true
	return cmd
}

// revoke tells every node, so that those that can be reached refuse the credential at once. It is
// enough that one confirms it.
func (r *remote) revoke(ctx context.Context, nodes []string, id string) (err error) {
	wait := waits.For("a node to confirm")
	defer wait.End()
	for {
		done := false
		for _, url := range nodes {
			try, cancel := context.WithTimeout(ctx, 3*time.Second)
			_, err = api.NewAccessServiceClient(r.http, url).Revoke(try, &api.RevokeRequest{Credential: id})
			cancel()
			switch reason := api.ReasonOf(err); {
			case err == nil:
				done = true
				r.row(url, "refuses it")
			case done || reason.Retryable():
				r.row(url, "did not confirm: "+err.Error())
			default:
				return errors.Join(reason, err)
			}
		}
		if done {
			return nil
		} else if !clock.Sleep(ctx, time.Second) {
			return errors.Join(api.Unavailable, err)
		}
		wait.Failed(err)
	}
}

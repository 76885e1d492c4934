package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

func init() {
	commandGroup("api-key", "Make, list and revoke API keys").AddCommand(
		apiKeyCreate(),
		apiKeyList(),
		revokeCommand("Make every node refuse an API key and its grants, for ever", "api-key revoke key-5d0c9a7e41b2f3860c17",
			`Revoke needs an admin. Hosts that write under the key's grants are refused from then on,
but no hold ends. Those that the key took itself end when its holders are fenced.

The ID root-1 stands for every key that was made under the first root key, and so on.
That is for when a root key has leaked; see docs/how-to/encryption.md.`),
	)
}

func apiKeyCreate() *cobra.Command {
	key := &api.ApiKey{}
	cmd := &cobra.Command{
		Use:   "create NAME",
		Short: "Make an API key, and print its secret",
		Long: `Create needs an admin. The secret is printed only this once. Its bearer puts it in
TIDEMARK_API_KEY. A namespace that may be written may be read too, and one that ends
in * stands for all that begin with the rest. docs/how-to/grants.md says more.`,
		Example: `  tidemark api-key create ada --write ml --read templates
  tidemark api-key create scheduler --write '*' --sign-grants --hosts 'pool-a-*'`,
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&key.Read, "read", nil, "the `namespaces` that it may only read")
	flags.StringSliceVar(&key.Write, "write", nil, "the `namespaces` that it may read and write")
	flags.BoolVar(&key.SignsGrants, "sign-grants", false, "let it sign grants for hosts, within those namespaces")
	flags.StringSliceVar(&key.Hosts, "hosts", nil, "the `hosts` that it may list, and fence once they are silent, such as pool-a-*")
	flags.BoolVar(&key.Admin, "admin", false, "let it do all that an admin may")
	flags.BoolVar(&key.Metrics, "metrics", false, "show it the metrics of every namespace, as Prometheus needs")
	manyQuotas := flags.Bool("many-quotas", false, "accept that with a pattern it gets the default quota for each namespace that it invents")
	valid := flags.Duration("valid", 365*24*time.Hour, "how long it works")
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		if *valid <= 0 {
			return fmt.Errorf("%w: --valid must be more than 0", ErrUsage)
		}
		key.Name = args[0]
		key.ExpiresUnixMs = time.Now().Add(*valid).UnixMilli()
		made, err := onAnyNode(ctx, r, api.AccessServiceClient.CreateApiKey, &api.CreateApiKeyRequest{Token: ids.NewToken().String(), Key: key, ManyQuotas: *manyQuotas})
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Made %s, which works until %s. Keep its secret; it cannot be shown again.\n", made.Key.Id, timeOf(made.Key.ExpiresUnixMs))
		r.row(made.Secret)
		return r.object(made, nil)
	})
	return cmd
}

func apiKeyList() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List the API keys, without their secrets",
		Example: "  tidemark api-key list",
		Args:    cobra.NoArgs,
	}
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, _ []string) error {
		r.heading("KEY", "NAME", "READ", "WRITE", "EXPIRES", "NOTES")
		req := &api.ListApiKeysRequest{}
		for {
			page, err := onAnyNode(ctx, r, api.AccessServiceClient.ListApiKeys, req)
			if err != nil {
				return err
			}
			for _, key := range page.Keys {
				r.row(key.Id, key.Name, strings.Join(key.Read, ","), strings.Join(key.Write, ","), timeOf(key.ExpiresUnixMs), notesOn(key))
				if err := r.object(key, nil); err != nil {
					return err
				}
			}
			if page.NextPageToken == "" {
				return nil
			}
			req.PageToken = page.NextPageToken
		}
	})
	return cmd
}

func notesOn(key *api.ApiKey) string {
	var notes []string
	if key.Admin {
		notes = append(notes, "admin")
	}
	if key.SignsGrants {
		notes = append(notes, "signs grants")
	}
	if len(key.Hosts) > 0 {
		notes = append(notes, "manages "+strings.Join(key.Hosts, ","))
	}
	if key.Metrics {
		notes = append(notes, "metrics")
	}
	if key.Revoked {
		notes = append(notes, "revoked")
	}
	return strings.Join(notes, ", ")
}

// accessNodes returns the URLs of the nodes, which serve AccessService only if they have credentials.
func (r *remote) accessNodes(ctx context.Context) ([]string, error) {
	if r.who == nil {
		return nil, fmt.Errorf("%w: this needs a cluster with credentials, and an admin's --credential, TIDEMARK_CREDENTIAL or TIDEMARK_API_KEY", ErrUsage)
	}
	topology, err := r.Raw().GetTopology(ctx, &api.GetTopologyRequest{})
	return topology.GetNodes(), err
}

// onAnyNode makes a call of AccessService on one node after another, until one answers.
func onAnyNode[Req, Reply any](ctx context.Context, r *remote, call func(api.AccessServiceClient, context.Context, *Req) (*Reply, error), req *Req) (*Reply, error) {
	nodes, err := r.accessNodes(ctx)
	if err != nil {
		return nil, err
	}
	var reply *Reply
	for _, url := range nodes {
		try, cancel := context.WithTimeout(ctx, 10*time.Second)
		reply, err = call(api.NewAccessServiceClient(r.http, url), try, req)
		cancel()
		if err == nil {
			return reply, nil
		}
		if !api.ReasonOf(err).Retryable() {
			break
		}
	}
	return nil, errors.Join(api.ReasonOf(err), err)
}

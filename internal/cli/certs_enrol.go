package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"github.com/BurntSushi/toml"
	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/security/enrol"
)

func certsServe() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Issue credentials to the pods of a Kubernetes cluster",
		Long: `Serve runs in a pod that has the authority. It gives each pod of some service accounts a
credential for its own name, and logs that credential's ID. The Helm chart runs it;
see docs/how-to/kubernetes.md.`,
		Example: "  tidemark certs serve --name issuer.tm.svc --hosts tm:agent --nodes tm:node --node-domain nodes.tm.svc",
		Args:    cobra.NoArgs,
	}
	var issuer enrol.Issuer
	flags := cmd.Flags()
	flags.StringVar(&issuer.Authority, "dir", "certs", "the authority's `directory`")
	listen := flags.String("listen", ":7403", "the `address` to listen on")
	name := flags.String("name", "", "the host `name` under which pods reach it")
	flags.StringVar(&issuer.HostAccount, "hosts", "", "the agents' service account, as `NAMESPACE:NAME`")
	flags.StringVar(&issuer.NodeAccount, "nodes", "", "the nodes' service account, as `NAMESPACE:NAME`")
	flags.StringVar(&issuer.MirrorAccount, "mirrors", "", "the mirror's service account, as `NAMESPACE:NAME`")
	flags.StringVar(&issuer.NodeDomain, "node-domain", "", "what follows a pod's name in a node's URL, such as its service's `name`")
	for _, required := range []string{"name", "hosts", "nodes", "node-domain"} {
		cobra.CheckErr(cmd.MarkFlagRequired(required))
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		issuer.Log = slog.New(slog.NewJSONHandler(jsonEscaper{os.Stderr}, nil))
		issuer.Kubernetes, err = enrol.InCluster()
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", *listen)
		if err != nil {
			return err
		}
		return issuer.Serve(cmd.Context(), listener, *name)
	}
	return cmd
}

func certsEnrol() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "enrol URL",
		Short: "Get this pod's credential from an issuer",
		Long: `Enrol shows a service account's token to "tidemark certs serve", and waits for that if need be.
It writes credential.pem, and a node.toml that has the zone of the pod's machine.`,
		Example: "  tidemark certs enrol https://issuer.tm.svc:7403 --authority authority.crt --token token --out /run/enrolled",
		Args:    cobra.ExactArgs(1),
	}
	authority := cmd.Flags().String("authority", "", "the `file` by which to trust the issuer")
	token := cmd.Flags().String("token", "", fmt.Sprintf("the `file` of a token for the audience %q", enrol.Audience))
	out := cmd.Flags().String("out", "", "the `directory` to write to")
	for _, required := range []string{"authority", "token", "out"} {
		cobra.CheckErr(cmd.MarkFlagRequired(required))
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		enrolment, err := enrol.Ask(cmd.Context(), args[0], *authority, *token)
		if err != nil {
			return err
		}
		settings, err := toml.Marshal(map[string]string{"zone": enrolment.Zone})
		if err != nil {
			return err
		}
		return errors.Join(
			dirs.WriteFile(filepath.Join(*out, "credential.pem"), []byte(enrolment.Credential)),
			dirs.WriteFile(filepath.Join(*out, "node.toml"), settings),
		)
	}
	return cmd
}

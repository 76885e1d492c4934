package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local/clusterfile"
	"github.com/tidemark/tidemark/internal/security/apikey"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// The default --timeout of a command.
const (
	shortTimeout = 30 * time.Second
	// untilDone is for commands whose time grows with the data.
	untilDone = 0
)

// A remote is what a command that talks to a cluster works with.
type remote struct {
	*client.Client
	printer

	nodes          []string
	clusterFile    string
	credentialFile string
	authorityFile  string
	who            *certs.Identity // of the API key or the credential, or nil
	http           *http.Client    // presents that identity to nodes
	timeout        time.Duration
	holder         string
	grant          string
	cited          []string
	journal        *client.Journal // set by ownHost
	lastReports    []func()        // from registerRunning
	takesTickets   bool            // set by a command that stays to answer roll calls
	yes            bool
}

// newRemote gives cmd the common flags, and makes it call run with a client.
func newRemote(cmd *cobra.Command, timeout time.Duration, run func(ctx context.Context, r *remote, args []string) error) *remote {
	r := &remote{}
	flags := cmd.Flags()
	r.addClusterFlags(cmd)
	flags.DurationVar(&r.timeout, "timeout", timeout, "how long to keep trying; 0 is until done")
	flags.BoolVar(&r.json, "json", false, "print JSON, one object on each line")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := r.connect(); err != nil {
			return fmt.Errorf("%w: %w", ErrUsage, err)
		}
		r.open(cmd.OutOrStdout())
		defer tellWaits()()
		ctx, cancel := r.limit(cmd.Context())
		defer cancel()
		err := errors.Join(run(ctx, r, args), r.flush())
		if errors.Is(err, api.Unauthenticated) && strings.HasPrefix(r.nodes[0], "https:") {
			err = r.adviseOnCredentials(err)
		}
		if r.journal != nil && api.UnknownHolder.In(err) || api.Overtaken.In(err) {
			err = interrupted(err)
		}
		return errors.Join(err, r.disconnect(ctx))
	}
	return r
}

// disconnect closes the client even after Ctrl-C, so that an interrupted request leaves no hold.
func (r *remote) disconnect(ctx context.Context) error {
	for _, report := range r.lastReports {
		report()
	}
	closing, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
	defer cancel()
	err := r.Close(closing)
	if errors.Is(err, client.ErrTicketKept) {
		fmt.Fprintln(os.Stderr, "tidemark: this run's ticket was not handed back; a later command on this machine will do that")
		err = nil
	}
	if r.journal != nil {
		err = errors.Join(err, r.journal.Close())
	}
	return err
}

// addClusterFlags gives cmd the flags that r.connect needs.
func (r *remote) addClusterFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&r.clusterFile, "cluster", "", "the cluster.json that tidemark up wrote (default $TIDEMARK_CLUSTER)")
	flags.StringSliceVar(&r.nodes, "node", nil, "the `URL` of a node; repeat it to name more (default $TIDEMARK_NODE)")
	flags.StringVar(&r.credentialFile, "credential", "", "the `file` that says who you are (default $TIDEMARK_CREDENTIAL)")
	flags.StringVar(&r.authorityFile, "authority", "", "with TIDEMARK_API_KEY, the `file` by which to trust the nodes (default $TIDEMARK_AUTHORITY)")
	cmd.MarkFlagsMutuallyExclusive("cluster", "node")
}

// machineName is the name under which this machine registers.
func (r *remote) machineName() (string, error) {
	if r.who != nil && r.who.Role == certs.Host {
		return r.who.Name, nil
	}
	if r.who != nil && r.who.Role == certs.User && r.who.IsKey {
		return r.who.ID, nil
	}
	return os.Hostname()
}

func (r *remote) connect() (err error) {
	if r.clusterFile == "" && len(r.nodes) == 0 {
		r.nodes, err = nodesFromEnvironment()
		if err != nil {
			return err
		}
	}
	if r.clusterFile == "" {
		r.clusterFile = os.Getenv("TIDEMARK_CLUSTER")
	}
	if len(r.nodes) == 0 {
		if r.clusterFile == "" {
			return errors.New("name the cluster with --cluster FILE, TIDEMARK_CLUSTER or --node URL, or TIDEMARK_NODE")
		}
		file, err := clusterfile.Load(r.clusterFile)
		if err != nil {
			return err
		}
		r.nodes = file.URLs()
	}
	config := client.Config{
		Credential: cmp.Or(r.credentialFile, os.Getenv("TIDEMARK_CREDENTIAL")),
		Authority:  cmp.Or(r.authorityFile, os.Getenv("TIDEMARK_AUTHORITY")),
	}
	if r.credentialFile == "" { // the flag takes precedence over the environment
		config.APIKey = textVariable(apiKeyVariable)
	}
	return r.connectAs(config)
}

// connectAs makes the client for r.nodes.
func (r *remote) connectAs(config client.Config) (err error) {
	r.who, err = identityIn(config)
	if err != nil {
		return err
	}
	r.http, err = config.HTTP()
	if err != nil {
		return err
	}
	r.Client, err = client.New(client.Config{Nodes: r.nodes, NodeHTTP: r.http})
	return err
}

// apiKeyVariable is the only way to give a key, because other users can see a command line.
const apiKeyVariable = "TIDEMARK_API_KEY"

func identityIn(config client.Config) (*certs.Identity, error) {
	if config.APIKey != "" {
		key, err := apikey.ParseKey(config.APIKey)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", apiKeyVariable, err)
		}
		return key.Identity(), nil
	}
	if config.Credential == "" {
		return nil, nil
	}
	credential, err := certs.Load(config.Credential)
	if err != nil {
		return nil, err
	}
	return credential.Identity, nil
}

func (r *remote) adviseOnCredentials(err error) error {
	switch {
	case r.who == nil:
		return fmt.Errorf("%w\na node with TLS wants --credential or TIDEMARK_CREDENTIAL, or else %s", err, apiKeyVariable)
	case r.who.IsKey && api.UntrustedNode.In(err):
		return fmt.Errorf("%w\nwith an API key, name the cluster's %s with --authority or TIDEMARK_AUTHORITY", err, certs.PublicFile)
	}
	return err
}

func (r *remote) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	if r.timeout == untilDone {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, r.timeout)
}

// addHolderFlag gives cmd the flag that r.host needs.
func (r *remote) addHolderFlag(cmd *cobra.Command) {
	cmd.Flags().StringVar(&r.holder, "holder", "", "the `ID` that tidemark register printed (default $TIDEMARK_HOLDER)")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if r.holder == "" {
			r.holder = os.Getenv("TIDEMARK_HOLDER")
		}
		if r.holder == "" {
			return fmt.Errorf("%w: give --holder or set TIDEMARK_HOLDER; `tidemark register` makes one", ErrUsage)
		}
		return nil
	}
}

func (r *remote) host() *client.Host { return r.Host(r.holder) }

// addYesFlag gives cmd the flag that r.confirmed needs.
func (r *remote) addYesFlag(cmd *cobra.Command) {
	cmd.Flags().BoolVarP(&r.yes, "yes", "y", false, "do not ask first")
}

// confirmed shows the plan, and acts once the user agrees. The time that the
// user takes does not count against --timeout.
func (r *remote) confirmed(cmd *cobra.Command, plan string, act func(context.Context) error) error {
	fmt.Fprintln(cmd.ErrOrStderr(), escapeLines(plan))
	if !r.yes {
		fmt.Fprint(cmd.ErrOrStderr(), "Go ahead? [y/N] ")
		answers := make(chan string, 1)
		go func() {
			line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n')
			answers <- strings.ToLower(strings.TrimSpace(line))
		}()
		var answer string
		select {
		case answer = <-answers:
		case <-cmd.Context().Done():
		}
		if answer != "y" && answer != "yes" {
			return errors.New("nothing was changed; answer y, or pass --yes")
		}
	}
	ctx, cancel := r.limit(cmd.Context())
	defer cancel()
	return act(ctx)
}

// commandGroup returns a command that only has others under it.
func commandGroup(name, short string) *cobra.Command {
	cmd := &cobra.Command{
		Use: name, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	root.AddCommand(cmd)
	return cmd
}

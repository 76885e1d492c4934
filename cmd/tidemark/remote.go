package main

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
	"github.com/tidemark/tidemark/client/route"
	"github.com/tidemark/tidemark/internal/certs"
	"github.com/tidemark/tidemark/internal/clusterfile"
)

// The default --timeout of a command.
const (
	briefly = 30 * time.Second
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
	credential     *certs.Credential // or nil
	http           *http.Client      // presents it to nodes
	timeout        time.Duration
	holder         string
	journal        *client.Journal // set by ownHost
	yes            bool
}

// newRemote gives cmd the common flags, and makes it call run with a client.
func newRemote(cmd *cobra.Command, timeout time.Duration, run func(ctx context.Context, r *remote, args []string) error) *remote {
	r := &remote{}
	flags := cmd.Flags()
	r.namesCluster(cmd)
	flags.DurationVar(&r.timeout, "timeout", timeout, "how long to keep trying; 0 is until done")
	flags.BoolVar(&r.json, "json", false, "print JSON, one object on each line")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := r.connect(); err != nil {
			return fmt.Errorf("%w: %w", errUsage, err)
		}
		r.open(cmd.OutOrStdout())
		ctx, cancel := r.limit(cmd.Context())
		defer cancel()
		err := errors.Join(run(ctx, r, args), r.table.Flush())
		if errors.Is(err, api.Unauthenticated) && r.credential == nil && strings.HasPrefix(r.nodes[0], "https:") {
			err = fmt.Errorf("%w\na node with TLS wants --credential or TIDEMARK_CREDENTIAL", err)
		}
		// After Ctrl-C too, so that a request which was cut short leaves no hold.
		settle, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
		defer cancel()
		if err = errors.Join(err, r.Close(settle)); r.journal != nil {
			err = errors.Join(err, r.journal.Close())
		}
		return err
	}
	return r
}

// namesCluster gives cmd the flags that r.connect needs.
func (r *remote) namesCluster(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&r.clusterFile, "cluster", "", "the cluster.json that tidemark up wrote (default $TIDEMARK_CLUSTER)")
	flags.StringSliceVar(&r.nodes, "node", nil, "the `URL` of a node; repeat it to name more (default $TIDEMARK_NODE)")
	flags.StringVar(&r.credentialFile, "credential", "", "the `file` that says who you are (default $TIDEMARK_CREDENTIAL)")
	cmd.MarkFlagsMutuallyExclusive("cluster", "node")
}

// machineName is the name under which this machine registers.
func (r *remote) machineName() (string, error) {
	if r.credential != nil && r.credential.Role == certs.Host {
		return r.credential.Name, nil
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
	if path := cmp.Or(r.credentialFile, os.Getenv("TIDEMARK_CREDENTIAL")); path != "" {
		if r.credential, err = certs.Load(path); err != nil {
			return err
		}
	}
	r.http = route.DefaultHTTP(r.credential.ClientTLS())
	r.Client, err = client.New(client.Config{Nodes: r.nodes, NodeHTTP: r.http})
	return err
}

func (r *remote) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	if r.timeout == untilDone {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, r.timeout)
}

// asHolder gives cmd the flag that r.host needs.
func (r *remote) asHolder(cmd *cobra.Command) {
	cmd.Flags().StringVar(&r.holder, "holder", "", "the `ID` that tidemark register printed (default $TIDEMARK_HOLDER)")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if r.holder == "" {
			r.holder = os.Getenv("TIDEMARK_HOLDER")
		}
		if r.holder == "" {
			return fmt.Errorf("%w: give --holder or set TIDEMARK_HOLDER; `tidemark register` makes one", errUsage)
		}
		return nil
	}
}

func (r *remote) host() *client.Host { return r.Host(r.holder) }

// asksFirst gives cmd the flag that r.confirmed needs.
func (r *remote) asksFirst(cmd *cobra.Command) {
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

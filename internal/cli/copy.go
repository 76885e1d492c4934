package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/local/clusterfile"
)

// A destination is the other repository of a copy. None of the source's settings apply to it, so it is never shown the source's key.
type destination struct {
	remote
	config client.Config
}

func init() {
	var o files.CopyOptions
	var to destination
	cmd := &cobra.Command{
		Use:   "copy SNAPSHOT|SANDBOX (--to-node URL | --to-cluster FILE)",
		Short: "Copy a snapshot to another repository, and print its ID there",
		Long: `Copy publishes a snapshot, or a sandbox's head, in another repository, with the same
layers and labels. It sends only the layers that no earlier copy in that namespace
has, and a repeat prints the same ID. The layers wait in $TMPDIR until they are uploaded.

The destination has its own --to-credential, or its own API key in TIDEMARK_TO_API_KEY.`,
		Example: `  tidemark copy app:v1 --to-cluster other/cluster.json
  tidemark copy acme/box --to-node https://eu:7401 --to-credential eu.pem --ttl 7d`,
		Args: cobra.ExactArgs(1),
	}
	ttl := addTTLFlag(cmd)
	newRemote(cmd, untilDone, func(ctx context.Context, r *remote, args []string) (err error) {
		o.TTL = time.Duration(*ttl)
		if err := to.connect(); err != nil {
			return fmt.Errorf("%w: the destination: %w", ErrUsage, err)
		}
		defer func() { err = errors.Join(err, to.disconnect(ctx)) }()
		receiver, err := to.register(ctx)
		if err != nil {
			return fmt.Errorf("the destination: %w", err)
		}
		copied, err := r.copyTo(ctx, receiver, args[0], o)
		if copied.Snapshot != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "Sent %s in %s.\n", byteCount(copied.Bytes), english.Plural(copied.Layers, "layer", ""))
		}
		return errors.Join(err, r.published(copied.Snapshot))
	})
	flags := cmd.Flags()
	flags.StringVar(&to.clusterFile, "to-cluster", "", "the destination's cluster.json")
	flags.StringSliceVar(&to.nodes, "to-node", nil, "the `URL` of a node of the destination; repeat it to name more")
	flags.StringVar(&to.config.Credential, "to-credential", "", "the `file` that says who you are there")
	flags.StringVar(&to.config.Authority, "to-authority", "", "with TIDEMARK_TO_API_KEY, the `file` by which to trust its nodes")
	flags.StringVar(&o.Namespace, "namespace", "", "where to list the copy (default: the original's namespace)")
	flags.StringVar(&o.Base, "base", "", "share layers with this `SNAPSHOT` of the destination (default: the best earlier copy)")
	cmd.MarkFlagsOneRequired("to-cluster", "to-node")
	cmd.MarkFlagsMutuallyExclusive("to-cluster", "to-node")
	root.AddCommand(cmd)
}

func (d *destination) connect() error {
	if d.clusterFile != "" {
		file, err := clusterfile.Load(d.clusterFile)
		if err != nil {
			return err
		}
		d.nodes = file.URLs()
	}
	if d.config.Credential == "" {
		d.config.APIKey = strings.TrimSpace(os.Getenv("TIDEMARK_TO_API_KEY"))
	}
	return d.connectAs(d.config)
}

// register is ownHost, but ignores TIDEMARK_HOLDER, which is the source's.
func (d *destination) register(ctx context.Context) (*client.Host, error) {
	reach, cancel := context.WithTimeout(ctx, shortTimeout)
	defer cancel()
	dir, err := d.journalDir(reach)
	if err != nil {
		return nil, err
	}
	host, err := d.registerCLI(reach, dir)
	if err != nil {
		return nil, err
	}
	d.holder = host.ID()
	return d.ownHost(ctx)
}

func (r *remote) copyTo(ctx context.Context, receiver *client.Host, snapshot string, o files.CopyOptions) (files.Copied, error) {
	sender, err := r.ownHost(ctx)
	if err != nil {
		return files.Copied{}, err
	}
	progress, erase := progressBars()
	defer erase()
	o.Progress = progress
	return files.Copy(ctx, sender, receiver, snapshot, o)
}

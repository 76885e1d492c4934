package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/internal/store"
)

func init() {
	add := &cobra.Command{
		Use:   "add FILE",
		Short: "Make a master key, and add it to a file",
		Long: `Add makes the file if it does not exist, and never removes a key from it. Run it once,
copy the file to every node, and name it as master_key in their configuration.
Keep a copy somewhere safe: if the key is lost, so is every snapshot.`,
		Example: `  tidemark keys add master.key`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			fingerprint, err := keyring.AddMaster(args[0])
			if err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), fingerprint)
			}
			return err
		},
	}
	status := &cobra.Command{
		Use:     "status --config FILE",
		Short:   "Say which master key wraps the root keys",
		Long:    "Status reads the bucket that a node's configuration names, and fails if that node's master key does not open the keyring.",
		Example: `  tidemark keys status --config /etc/tidemark/node.toml`,
	}
	rotate := &cobra.Command{
		Use:   "rotate --config FILE",
		Short: "Wrap the root keys under the newest master key",
		Long: `Rotate makes the last key in the master key's file the only one that opens the keyring
in the bucket. It rewrites no layer, row or log, and can be repeated. It refuses
while a running node lacks that key; docs/how-to/encryption.md has the steps.`,
		Example: `  tidemark keys rotate --config /etc/tidemark/node.toml`,
	}
	addRoot := &cobra.Command{
		Use:   "add-root --config FILE",
		Short: "Add a root key, for everything that is made from now on",
		Long: `Add-root is for when somebody else may have seen the root keys. Rotate the master key
first. The older root keys stay, since snapshots depend on them. Replace the API keys
next, and end the old ones with "tidemark api-key revoke root-1".`,
		Example: `  tidemark keys add-root --config /etc/tidemark/node.toml`,
	}
	var change keyChange
	for _, cmd := range []*cobra.Command{rotate, addRoot} {
		cmd.Flags().BoolVar(&change.nodesStopped, "nodes-stopped", false, "go on if no node answers; you vouch that each has the master key")
	}
	onKeyring(status, nil)
	onKeyring(rotate, change.rotate)
	onKeyring(addRoot, change.addRoot)
	commandGroup("keys", "Make and rotate the master key, which protects the layers' encryption keys").AddCommand(add, status, rotate, addRoot)
}

// A keyChange has the flags of the commands that change the keyring.
type keyChange struct{ nodesStopped bool }

func (k *keyChange) rotate(ctx context.Context, layers *store.Layers, c config.Node) error {
	masters := keyring.MastersIn(c.MasterKey)
	if err := k.requireOnNodes(ctx, c, masters[len(masters)-1]); err != nil {
		return err
	}
	return keyring.Rotate(ctx, store.PatientKeyring{Layers: layers}, c.MasterKey)
}

// addRoot adds a root key unless the keyring has lost one, with which the new one would conflict.
func (k *keyChange) addRoot(ctx context.Context, layers *store.Layers, c config.Node) error {
	status, err := keyring.Inspect(ctx, layers, c.MasterKey)
	if err == nil {
		err = k.requireOnNodes(ctx, c, status.WrappedBy)
	}
	// Without a master key AddRoot refuses, and that must use up no number.
	if err == nil && c.MasterKey != "" {
		err = layers.ClaimRootKey(ctx, status.RootKeys+1)
	}
	if err != nil {
		return err
	}
	return keyring.AddRoot(ctx, store.PatientKeyring{Layers: layers}, c.MasterKey)
}

// requireOnNodes fails if a running node lacks a master key, and so could not learn of another root key.
// Most nodes must show that they have it, unless none answers and the operator says that all are stopped.
func (k *keyChange) requireOnNodes(ctx context.Context, c config.Node, master string) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	r := &remote{}
	r.nodes, r.credentialFile = slices.Concat([]string{c.URL}, c.Founders, c.Join), c.Credential
	if err := r.connect(); err != nil {
		return err
	}
	defer r.disconnect(ctx)
	status, err := r.Raw().GetStatus(ctx, &api.GetStatusRequest{})
	if api.ReasonOf(err).Retryable() {
		if k.nodesStopped {
			return nil
		}
		return fmt.Errorf("%w: no node says whether it has the master key %s; if all are stopped and have it, give --nodes-stopped", api.Unavailable, master)
	} else if err != nil {
		return err
	}
	silent := 0
	for _, node := range status.Nodes {
		if node.Error != "" {
			silent++
		} else if !slices.Contains(node.MasterKeys, master) {
			return fmt.Errorf("%s lacks the master key %s; copy the file to every node first", node.Url, master)
		}
	}
	if 2*silent >= len(status.Nodes) {
		return fmt.Errorf("%w: %d of %d nodes do not say which master keys they have", api.Unavailable, silent, len(status.Nodes))
	}
	return nil
}

// onKeyring makes cmd apply a change, if there is one, and then describe the keyring.
func onKeyring(cmd *cobra.Command, change func(ctx context.Context, layers *store.Layers, c config.Node) error) {
	cmd.Args = cobra.NoArgs
	onBucket(cmd, func(ctx context.Context, c config.Node, layers *store.Layers, _ []string) error {
		if change != nil {
			if err := layers.Check(ctx); err != nil {
				return err
			}
			if err := change(ctx, layers, c); err != nil {
				return err
			}
		}
		status, err := keyring.Inspect(ctx, layers, c.MasterKey)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "root keys:   %d\nwrapped by:  %s\nin the file: %s\n", status.RootKeys, status.WrappedBy, strings.Join(status.InFile, " "))
		return nil
	})
}

package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/mirror"
	"github.com/tidemark/tidemark/internal/salvage"
	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/internal/shipper"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const promotionPlan = `The mirror of repository %s, in %s, passes to a new cluster, founded by %s.
The repository goes BACK to %v, which is %v ago. All that was done since is lost.
The mirror ends, and cannot be resumed. The first site is not changed, so keep its hosts
and its users away from it, or their work will be in only one of the two.`

const afterPromotion = `The cluster serves the repository. It deletes nothing before tidemark gc resume --restored, so go on with docs/how-to/mirror.md.`

// A secondSite is a mirror's buckets, as the file of a node that would run on them names them.
type secondSite struct {
	path, to, work string

	node   config.Node
	mirror *mirror.Copy
	layers *store.Layers
}

func (s *secondSite) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&s.path, "config", config.DefaultPath, "the configuration `file` of a new node, with the mirror's stores and the master key")
	flags.StringVar(&s.to, "to", "", "take the mirror's last whole `time` up to this one, as in 2027-01-04T11:00:00Z (default its last of all)")
	flags.StringVar(&s.work, "work", "", "keep a copy of the catalog in this `dir` meanwhile (default the node's dir)")
}

func (s *secondSite) open(ctx context.Context) (err error) {
	if s.node, err = loadConfig(s.path); err != nil {
		return err
	}
	buckets, err := s3.OpenAll(s.node.Stores)
	if err != nil {
		return err
	}
	if s.mirror, err = mirror.Open(ctx, buckets); errors.Is(err, mirror.ErrNoMirror) {
		return fmt.Errorf("%w; give the file the mirror's [[to]] tables as [[store]]", err)
	} else if err != nil {
		return err
	}
	_, s.layers, err = openBucket(ctx, s.path)
	return err
}

// hasCluster reports whether a promotion has got as far as the new logs.
func (s *secondSite) hasCluster() bool {
	return s.mirror.Promoted() && s.layers.UnfinishedSalvage() != store.MirrorSalvage
}

// prepare reads the rows, and changes nothing.
func (s *secondSite) prepare(cmd *cobra.Command, report func(string)) (_ *salvage.Plan, err error) {
	var latest time.Time
	if s.to != "" {
		if latest, err = parsePoint(s.to); err != nil {
			return nil, err
		}
	}
	if err := s.mirror.Choose(cmd.Context(), latest); err != nil {
		return nil, err
	}
	ring, err := keyring.OpenStored(s.mirror.Repository(), s.mirror.Keyring(), s.node.MasterKey)
	if err != nil {
		return nil, fmt.Errorf("opening the keyring: %w; see docs/how-to/encryption.md", err)
	}
	plan, err := salvage.Prepare(cmd.Context(), salvage.Options{
		Node: s.node, Store: s.layers, Keys: shipper.KeysOf(ring), Work: s.work, Mirror: s.mirror,
		Progress: linesTo(cmd.ErrOrStderr()), Report: report,
	})
	if errors.Is(err, salvage.ErrOptions) {
		err = fmt.Errorf("%w: %w", ErrUsage, err)
	}
	return plan, err
}

// linesTo returns a function that any goroutine may call.
func linesTo(w io.Writer) func(string) {
	var printing sync.Mutex
	return func(line string) {
		printing.Lock()
		defer printing.Unlock()
		fmt.Fprintln(w, line)
	}
}

func mirrorTimes() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "times --config FILE",
		Short:   "List the times as of which a mirror has the whole repository, oldest first",
		Long:    "Times reads only the mirror's bucket, so it works when the first site is gone.",
		Example: "  tidemark mirror times --config second-site.toml | tail -1",
		Args:    cobra.NoArgs,
	}
	var site secondSite
	cmd.Flags().StringVar(&site.path, "config", config.DefaultPath, "the configuration `file` of a new node, with the mirror's stores")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		defer tellWaits()()
		if err := site.open(cmd.Context()); err != nil {
			return err
		}
		if site.hasCluster() {
			return mirror.ErrPromoted
		}
		if err := site.mirror.Choose(cmd.Context(), time.Time{}); err != nil {
			return err
		}
		cuts, err := site.mirror.Cuts(cmd.Context())
		for _, cut := range cuts {
			fmt.Fprintln(cmd.OutOrStdout(), cut)
		}
		return err
	}
	return cmd
}

func mirrorDrill() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drill --config FILE",
		Short: "Prove that a cluster could start on a mirror",
		Long: `Drill takes the steps of promote on this machine's disk. It opens the catalog with the
master key, and checks the size and the checksum of every layer. It writes to no bucket,
and calls no node, so the mirror goes on. It exits with 1 if anything is not whole.`,
		Example: "  tidemark mirror drill --config second-site.toml",
		Args:    cobra.NoArgs,
	}
	var site secondSite
	site.addFlags(cmd)
	// This finds bytes that the store has damaged without noticing. It is off because it downloads the whole
	// mirror. Use it on a store that does not scrub itself. See journal/mirror.md.
	read := cmd.Flags().Bool("read", false, "read every byte, and do not rely on the store's checksums")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		defer tellWaits()()
		if err := site.open(cmd.Context()); err != nil {
			return err
		}
		if site.hasCluster() {
			return mirror.ErrPromoted
		}
		return site.drill(cmd, *read)
	}
	return cmd
}

func (s *secondSite) drill(cmd *cobra.Command, read bool) error {
	var faults atomic.Int64
	show := linesTo(cmd.OutOrStdout())
	plan, err := s.prepare(cmd, func(line string) {
		faults.Add(1)
		show(line)
	})
	if err != nil {
		return err
	}
	defer plan.Close()
	found, err := plan.Rehearse(cmd.Context(), func(ctx context.Context, layers []schema.Layer) ([]schema.Layer, error) {
		return s.mirror.Absent(ctx, layers, read)
	})
	if err != nil {
		return err
	}
	if faults.Load() > 0 {
		notWhole := fmt.Errorf("the mirror is NOT whole as of %v; see \"The drill fails\" in docs/how-to/mirror.md", s.mirror.Cut)
		return cmp.Or(s.mirror.CheckKept(cmd.Context()), notWhole)
	}
	show(fmt.Sprintf("the mirror is whole as of %v: %d snapshots, %d layers, %s", s.mirror.Cut, found.Snapshots, found.Layers, byteCount(found.Bytes)))
	return nil
}

func mirrorPromote() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "promote --config FILE",
		Short: "Start a cluster on a mirror, after the first site is lost",
		Long: `Promote ends the mirror, and hands its buckets to a new cluster. It says to what time
that goes back, and asks. It then waits until the founders run, with empty directories,
and recovers every shard on them. It needs nothing of the first site but the master key.

If it is interrupted, run it again. Read docs/how-to/mirror.md first.`,
		Example: "  tidemark mirror promote --config second-site.toml",
		Args:    cobra.NoArgs,
	}
	var site secondSite
	site.addFlags(cmd)
	r := &remote{}
	r.addYesFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		stopTelling := tellWaits()
		err := r.promote(cmd, &site)
		stopTelling()
		if err != nil {
			return err
		}
		r.yes = true
		if site.node.Engine == config.EnginePostgres {
			err = r.recoverDatabase(cmd, site.path)
			fmt.Fprintln(cmd.ErrOrStderr(), "now start the new nodes, with empty directories")
		} else {
			err = r.recoverFounders(cmd, site.node)
		}
		if err != nil {
			return fmt.Errorf("%w; the mirror is promoted, so run this command again", err)
		}
		if err := site.mirror.Clear(cmd.Context()); err != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "The mirror's copy of the catalog is no longer needed. Run this command again to delete it: %v.\n", err)
		}
		fmt.Fprintln(cmd.ErrOrStderr(), afterPromotion)
		return nil
	}
	return cmd
}

func (r *remote) promote(cmd *cobra.Command, site *secondSite) error {
	if err := site.open(cmd.Context()); err != nil {
		return err
	}
	if site.hasCluster() {
		if site.to != "" {
			return fmt.Errorf("%w: %w, so it can go to no other time; leave --to out to finish that", ErrUsage, mirror.ErrPromoted)
		}
		fmt.Fprintln(cmd.ErrOrStderr(), "the mirror is promoted already")
		return site.layers.CheckNoSalvage()
	}
	plan, err := site.prepare(cmd, linesTo(cmd.OutOrStdout()))
	if err != nil {
		return fmt.Errorf("%w; nothing was changed", err)
	}
	defer plan.Close()
	cut := site.mirror.Cut
	age := time.Since(time.UnixMilli(cut.UnixMs)).Round(time.Second)
	question := fmt.Sprintf(promotionPlan, site.mirror.Repository(), site.node.Stores[0].Place(), strings.Join(site.node.Founders, ", "), cut, age)
	return r.confirmed(cmd, question, func(ctx context.Context) error {
		if err := store.Patiently(ctx, func() error { return site.layers.Check(ctx) }); err != nil {
			return err
		}
		if err := site.mirror.Promote(ctx); err != nil {
			return fmt.Errorf("%w; run this command again", err)
		}
		if _, err := plan.Carry(ctx); err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), "the repository went back to", cut)
		return nil
	})
}

// recoverFounders waits until every founder runs, and recovers all shards with the node's own credential.
func (r *remote) recoverFounders(cmd *cobra.Command, node config.Node) error {
	r.nodes = node.Founders
	if err := r.connectAs(client.Config{Credential: cmp.Or(node.Credential, os.Getenv("TIDEMARK_CREDENTIAL"))}); err != nil {
		return err
	}
	defer r.Close(cmd.Context())
	r.open(cmd.OutOrStdout())
	for _, url := range r.nodes {
		var told time.Time
		for {
			_, err := r.probe(cmd.Context(), url)
			if err == nil {
				break
			}
			if time.Since(told) > 30*time.Second {
				told = time.Now()
				fmt.Fprintf(cmd.ErrOrStderr(), "waiting for %s; start the new nodes now, with empty directories (%v)\n", url, err)
			}
			if !clock.Sleep(cmd.Context(), 200*time.Millisecond) {
				return cmd.Context().Err()
			}
		}
	}
	return errors.Join(r.recover(cmd, raft.Order{}), r.flush())
}

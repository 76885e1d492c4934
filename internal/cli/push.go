package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/cache"
)

func init() {
	var o files.PushOptions
	var diffs, wholes []string
	var keepHold bool
	var cacheDir, sandbox string
	var sequence uint64
	cmd := &cobra.Command{
		Use:   "push [--parent SNAPSHOT|LAYER|HOLD] [--diff|--whole NAME=FILE]... NAME=FILE...",
		Short: "Store files as a snapshot, and print its ID",
		Long: `Push publishes a snapshot of some files. Each replaces the parent's file of that
name, and only the blocks that changed are stored. The parent's other files carry
over. In a file given with --diff, a hole means "as in the parent", and with
--whole it means zeros. A file needs one of them if it has a hole where the
parent's file has data.

A VM that holds a chain should give its hold, or the held layer, as the parent.
That works even if the snapshot that it started from has been deleted.
With --hold, push also prints a hold on the new chain, to be the next parent.

Compressed data waits in $TMPDIR until it is uploaded. The chain's indexes are kept
in a cache, so that the next push on this machine need not fetch them again.`,
		Example: `  BASE=$(tidemark push memory=mem.img disk=rootfs.img state=vm.state)
  tidemark push --parent $BASE --diff memory=mem.diff disk=rootfs.img state=vm.state`,
	}
	ttl := addTTLFlag(cmd)
	r := newRemote(cmd, untilDone, func(ctx context.Context, r *remote, args []string) (err error) {
		o.Started = time.Now()
		o.TTL = time.Duration(*ttl)
		o.Files, err = parseFiles(args, wholes, diffs)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUsage, err)
		}
		if strings.Contains(o.Namespace, "=") {
			return fmt.Errorf("%w: the namespace %s looks like a file; is a shell variable not set?", ErrUsage, o.Namespace)
		}
		host, err := r.ownHost(ctx)
		if err != nil {
			return err
		}
		o.Cache, err = openPushCache(ctx, r, cacheDir)
		if err != nil {
			return err
		}
		defer o.Cache.Close()
		var hold *client.Hold
		if keepHold {
			o.OnHold = func(h *client.Hold) { hold = h }
		}
		send := files.Push
		if sandbox != "" {
			send = func(ctx context.Context, host *client.Host, o files.PushOptions) (*api.Snapshot, error) {
				return files.PushToSandbox(ctx, host, sandbox, sequence, o)
			}
		}
		snapshot, err := push(ctx, host, o, send)
		if snapshot != nil {
			warnOfBackingFiles(cmd.ErrOrStderr(), o.Files)
		}
		if hold != nil {
			return errors.Join(err, r.publishedAndHeld(ctx, snapshot, hold))
		}
		return errors.Join(err, r.published(snapshot))
	})
	r.addOwnHolderFlag(cmd)
	flags := cmd.Flags()
	flags.StringVar(&o.Parent, "parent", "", "the `SNAPSHOT`, layer or hold to build on")
	flags.BoolVar(&keepHold, "hold", false, "keep a hold on the new chain, and print its ID after the snapshot's")
	flags.StringArrayVar(&diffs, "diff", nil, "a sparse diff, as `NAME=FILE`; repeat it for more")
	flags.StringArrayVar(&wholes, "whole", nil, "a sparse file whose holes are zeros, as `NAME=FILE`; repeat it for more")
	// See files.PushOptions.AsIs for what this gains, and when to turn it on.
	flags.BoolVar(&o.AsIs, "as-is", false, "change files although the parent's saved VM carries over")
	flags.StringVar(&o.Namespace, "namespace", "", `where to list it (default "default")`)
	flags.StringToStringVar(&o.Labels, "label", nil, "a `NAME=VALUE` to attach; repeat it for more")
	flags.StringVar(&cacheDir, "cache", "", "the `DIR` of a cache to share, such as the agent's (default: 256 MiB in $TIDEMARK_STATE)")
	flags.Int64Var(&o.PartSize, "part-size", 0, "store a layer of more `BYTES` than this in parts; a power of two (default: from 2 MiB, by its size)")
	flags.StringVar(&sandbox, "sandbox", "", "make it the next checkpoint of this `SANDBOX`, whose head is then the default parent")
	flags.Uint64Var(&sequence, "sequence", 0, "the `NUMBER` of the sandbox's last checkpoint, which this one replaces as its head")
	cmd.MarkFlagsRequiredTogether("sandbox", "sequence")
	addNoEncryptionFlag(cmd, &o.NoEncryption)
	root.AddCommand(cmd)
}

// addNoEncryptionFlag gives a command that builds layers the flag that turns their encryption off.
func addNoEncryptionFlag(cmd *cobra.Command, noEncryption *bool) {
	// See files.PushOptions.NoEncryption and agent.Options.NoEncryption for what this gains, and when to turn it
	// on.
	cmd.Flags().BoolVar(noEncryption, "no-encryption", false, "store new layers in the clear, unless they lie on encrypted ones")
}

// pushCacheBytes has room for the sums of 50 GiB of files.
const pushCacheBytes = 256 << 20

// openPushCache opens the cache in dir, or else one beside the journals of holds.
func openPushCache(ctx context.Context, r *remote, dir string) (*cache.Cache, error) {
	// No guest waits for a push, so a damaged parent is an error at once.
	o := cache.Options{GiveUpAfter: time.Nanosecond, NoHedging: true}
	if dir != "" {
		return cache.Open(dir, o)
	}
	journals, err := r.journalDir(ctx)
	if err != nil {
		return nil, err
	}
	o.DiskBytes = pushCacheBytes
	return cache.Open(filepath.Join(filepath.Dir(journals), "cache"), o)
}

func parseFiles(plain, wholes, diffs []string) (all []files.File, err error) {
	for i, arg := range slices.Concat(wholes, plain, diffs) {
		name, path, ok := strings.Cut(arg, "=")
		if !ok || path == "" {
			return nil, fmt.Errorf("%q is not like disk=rootfs.img", arg)
		}
		if err := layer.CheckNewName(name); err != nil {
			return nil, err
		}
		if slices.ContainsFunc(all, func(f files.File) bool { return f.Name == name }) {
			return nil, fmt.Errorf("two files are named %s", name)
		}
		all = append(all, files.File{Name: name, Path: path, Whole: i < len(wholes), Diff: i >= len(wholes)+len(plain)})
	}
	if len(all) == 0 {
		return nil, errors.New("give at least one file, like disk=rootfs.img")
	}
	return all, nil
}

// published prints a new snapshot, if there is one.
func (p *printer) published(snapshot *api.Snapshot) error {
	if snapshot == nil {
		return nil
	}
	p.row(snapshot.Id)
	return p.object(&api.PublishResponse{Snapshot: snapshot}, nil)
}

// publishedAndHeld prints a new snapshot, and hands a hold on it over to the user.
func (p *printer) publishedAndHeld(ctx context.Context, snapshot *api.Snapshot, hold *client.Hold) error {
	err := p.handOver(ctx, hold, func() error {
		p.row(snapshot.Id, hold.ID())
		return p.object(&api.PublishResponse{Snapshot: snapshot}, map[string]any{"hold": hold.ID()})
	})
	if err != nil {
		return fmt.Errorf("%s is published, but has no hold: %w", snapshot.Id, err)
	}
	return nil
}

type pusher func(context.Context, *client.Host, files.PushOptions) (*api.Snapshot, error)

// push calls send with progress bars, and with errors that tell a missing parent from the loss of its own work.
func push(ctx context.Context, host *client.Host, o files.PushOptions, send pusher) (*api.Snapshot, error) {
	bars, erase := progressBars()
	defer erase()
	var hasParent atomic.Bool // No step begins before the parent is held.
	o.Progress = func(step string, total int64) func(int64) {
		hasParent.Store(true)
		if bars == nil {
			return func(int64) {}
		}
		return bars(step, total)
	}
	snapshot, err := send(ctx, host, o)
	switch {
	case errors.Is(err, api.SnapshotDeleted):
		err = fmt.Errorf("%w; if you hold its chain, give that hold or its layer as --parent", err)
	case api.UnknownSandbox.In(err):
	case errors.Is(err, api.NotFound) && hasParent.Load(), errors.Is(err, api.TokenExpired):
		err = interrupted(err)
	}
	return snapshot, err
}

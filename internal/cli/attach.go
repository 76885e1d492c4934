package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"net/url"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/nbd"
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/cache"
)

type attachment struct {
	*remote
	socket, listen string
	insecure       bool
	cacheDir       string
	cacheMiB       uint32
	giveUpAfter    time.Duration

	// served describes what this run serves at its address. It is saved once the run is listening
	// there, and then listening is set.
	served    served
	listening bool

	// users counts the clients that are connected. It is no longer updated once attach is stopping.
	users atomic.Int64
	// awaited is set once we take over an earlier run's hold or address. That run's VM may
	// reconnect at any time, and NBD does not tell it from other clients.
	awaited atomic.Bool
}

func init() {
	var a attachment
	cmd := &cobra.Command{
		Use:   "attach SNAPSHOT|LAYER|HOLD [NAME...]",
		Short: "Serve a snapshot's files over NBD, fetching blocks as they are read",
		Long: `Attach pins a snapshot, and serves its files, or the named ones, as read-only
NBD exports. Once they are ready it prints the URI of each. For a disk that a VM
writes to, put an overlay on top.

The hold lasts until Ctrl-C (SIGINT), even if the snapshot is deleted. SIGTERM
ends it too, unless a client is connected or an earlier run has left it.
While the store is away or gives wrong answers, reads wait. If the holder is
fenced, attach ends with exit code 4 once it learns that the hold is gone.
--timeout bounds only the start.

If attach ends in any other way, its VM may live on, so the hold stays. The same
command, with the same --socket or --listen, serves the same bytes again from
that hold. tidemark leftovers lists such holds, and tidemark release ends them.
If the catalog has lost that hold and the name has moved, the command is refused.

Given the ID of a HOLD, attach reads from that hold and never releases it. If the
catalog loses that hold, attach takes one of its own, which ends as above.

NBD has no authentication. By default the socket is in a new directory that
only you can enter. An address that other machines can reach needs --insecure.`,
		Example: `  tidemark attach $SNAPSHOT disk --socket /run/vm1/nbd &
  qemu-img create -f qcow2 -F raw -b 'nbd+unix:///disk?socket=/run/vm1/nbd' overlay.qcow2`,
		Args: cobra.MinimumNArgs(1),
	}
	a.remote = newRemote(cmd, shortTimeout, func(ctx context.Context, _ *remote, args []string) error {
		outliveLogReader()
		// The heap is mostly the cache, which Go's default would let double.
		debug.SetGCPercent(25)
		return a.run(ctx, cmd.Context(), args[0], args[1:])
	})
	a.addOwnHolderFlag(cmd)
	cmd.Flags().StringVar(&a.socket, "socket", "", "listen on a unix socket at this `PATH`")
	cmd.Flags().StringVar(&a.listen, "listen", "", "listen on this TCP `ADDRESS`, such as 127.0.0.1:10809")
	cmd.Flags().Uint32Var(&a.cacheMiB, "cache-mib", 256, "how much of what was read to keep in memory")
	// With a cache on disk, what was read outlives the process and is shared with others. The gain for attach was
	// not measured. It is off because it takes a directory and its room. Set it if the same chains are read again
	// on this machine. See journal/host-cache.md.
	cmd.Flags().StringVar(&a.cacheDir, "cache", "", "keep what was read in the cache in this `DIR` too, which the agent and others may share")
	// See cache.Options.GiveUpAfter for what this gains, and when to set it.
	cmd.Flags().DurationVar(&a.giveUpAfter, "give-up-after", 0, "fail a read whose bytes have been missing or wrong for this long; 0 is never")
	// With this, VMs on other machines can read the disk. It is off because anybody else there can read the decrypted
	// bytes too. Turn it on only in a network that you trust. See journal/push-does-not-guess.md.
	cmd.Flags().BoolVar(&a.insecure, "insecure", false, "listen beyond loopback, so that whoever reaches the port can read the snapshot")
	cmd.MarkFlagsMutuallyExclusive("socket", "listen")
	root.AddCommand(cmd)
}

// run starts under one context, and serves under another.
func (a *attachment) run(starting, serving context.Context, target string, names []string) error {
	if err := a.checkExposure(); err != nil {
		return err
	}
	interrupts := make(chan os.Signal, 1)
	signal.Notify(interrupts, os.Interrupt)
	defer signal.Stop(interrupts)
	layers, err := cache.Open(a.cacheDir, cache.Options{MemoryBytes: max(1, int64(a.cacheMiB)<<20), GiveUpAfter: a.giveUpAfter})
	if err != nil {
		return err
	}
	defer layers.Close()
	hold, err := a.hold(starting, target)
	if err != nil {
		return err
	}
	a.served, err = a.checkServed(starting, target, hold.ID(), hold.Head())
	if err != nil && a.awaited.Load() {
		return err // the hold is from an earlier run, so keep it
	}
	if err != nil {
		return errors.Join(err, hold.Release(starting))
	}
	chain, err := layers.OpenChainWith(starting, hold, layer.OpenOptions{Required: true})
	if err == nil {
		err = a.serve(serving, chain, names)
	}
	if hold.ID() == target { // it was given to us, and we have not had to replace it
		return err
	}
	signal.Stop(interrupts) // this waits for any signal that is being delivered
	inUse := a.users.Load() > 0 || a.awaited.Load()
	vmMayLive := inUse && len(interrupts) == 0
	lost := errors.Is(err, client.ErrReleased) // a read has found that the hold has ended
	if a.listening && !vmMayLive && !lost {
		a.served.forget()
	}
	if vmMayLive && !lost {
		fmt.Fprintf(os.Stderr, "tidemark: hold %s stays, because a VM may be using it; attach again, or end it with tidemark release\n", hold.ID())
		return err
	}
	// Do not use the context that Ctrl-C cancels, so that the release can outlast a failover.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(serving), shortTimeout)
	defer cancel()
	return hold.ReleaseAfter(ctx, err)
}

// serve serves the files until ctx ends, or until a read finds that the hold has ended.
func (a *attachment) serve(ctx context.Context, chain *cache.Chain, names []string) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	if len(names) == 0 {
		for _, image := range chain.Layers().Images() {
			if !image.Hidden() {
				names = append(names, image.Name)
			}
		}
	}
	exports := map[string]nbd.Export{}
	for _, name := range names {
		file := chain.File(ctx, name)
		if file == nil {
			return fmt.Errorf("%w: the snapshot has no file named %s", api.NotFound, name)
		}
		exports[name] = heldFile{file, chain.Layers().Image(name), stop}
	}
	if a.socket == "" && a.listen == "" {
		dir, err := os.MkdirTemp("", "tidemark-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		a.socket = filepath.Join(dir, "nbd")
	}
	listener, base, err := a.bind()
	if err != nil {
		return err
	}
	if err := a.served.save(); err != nil {
		return errors.Join(err, listener.Close())
	}
	a.listening = true
	if a.served.resumed { // the earlier run's hold may be lost, but its VM can return all the same
		a.awaited.Store(true)
	}
	if err := a.announce(base, names, exports); err != nil {
		return errors.Join(err, listener.Close())
	}
	err = nbd.Serve(ctx, countingListener{listener, ctx, a}, exports)
	if cause := context.Cause(ctx); errors.Is(cause, client.ErrReleased) {
		return cause
	}
	return err
}

// checkExposure refuses an address at which other machines could read the snapshot.
func (a *attachment) checkExposure() error {
	if a.listen == "" || a.insecure {
		return nil
	}
	address, err := net.ResolveTCPAddr("tcp", a.listen)
	if err != nil {
		return fmt.Errorf("%w: --listen: %w", ErrUsage, err)
	}
	if !address.IP.IsLoopback() {
		return fmt.Errorf("%w: anybody who reaches %s could read the decrypted snapshot; listen on loopback, or give --insecure", ErrUsage, a.listen)
	}
	return nil
}

// bind starts to listen. It also returns the URI of the exports, without an export's name.
func (a *attachment) bind() (net.Listener, url.URL, error) {
	if a.listen != "" {
		listener, err := net.Listen("tcp", a.listen)
		if err != nil {
			return nil, url.URL{}, err
		}
		return listener, url.URL{Scheme: "nbd", Host: listener.Addr().String()}, nil
	}
	path, err := filepath.Abs(a.socket)
	if err != nil {
		return nil, url.URL{}, err
	}
	removeDeadSocket(path)
	listener, err := net.Listen("unix", path)
	return listener, url.URL{Scheme: "nbd+unix", RawQuery: "socket=" + socketEscaper.Replace(url.QueryEscape(path))}, err
}

// socketEscaper keeps a path readable, and spells a space as NBD clients expect.
var socketEscaper = strings.NewReplacer("%2F", "/", "+", "%20")

// removeDeadSocket clears away what a killed attach left, so that another can
// take its place. If that fails, so will listening.
func removeDeadSocket(path string) {
	if info, err := os.Lstat(path); err != nil || info.Mode().Type() != os.ModeSocket {
		return
	}
	if live, err := net.Dial("unix", path); err == nil {
		_ = live.Close()
	} else if errors.Is(err, syscall.ECONNREFUSED) {
		_ = os.Remove(path)
	}
}

func (a *attachment) announce(uri url.URL, names []string, exports map[string]nbd.Export) error {
	for _, name := range names {
		uri.Path = "/" + name
		a.row(uri.String())
		if err := a.object(&emptypb.Empty{}, map[string]any{"name": name, "size": exports[name].Size(), "uri": uri.String()}); err != nil {
			return err
		}
	}
	return a.table.Flush()
}

// A heldFile reports a read that finds the hold gone.
type heldFile struct {
	*io.SectionReader
	image *layer.Image
	lost  func(error)
}

// Extents implements nbd.Sparse.
func (f heldFile) Extents(offset, length int64) iter.Seq2[int64, bool] {
	return func(yield func(int64, bool) bool) {
		for piece := range f.image.Pieces(offset, length) {
			if !yield(piece.Length, piece.Chunk == nil) {
				return
			}
		}
	}
}

func (f heldFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.SectionReader.ReadAt(p, offset)
	if errors.Is(err, client.ErrReleased) {
		f.lost(err)
	}
	return n, err
}

// A countingListener keeps an attachment's count of users until ctx ends.
type countingListener struct {
	net.Listener
	ctx context.Context
	a   *attachment
}

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.a.users.Add(1)
	left := sync.OnceFunc(func() {
		if l.ctx.Err() == nil {
			l.a.users.Add(-1)
		}
	})
	return countedConn{conn, left}, nil
}

type countedConn struct {
	net.Conn
	left func()
}

func (c countedConn) Close() error {
	c.left()
	return c.Conn.Close()
}

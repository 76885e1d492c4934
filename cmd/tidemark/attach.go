package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/nbd"
	"github.com/tidemark/tidemark/lazy"
)

type attachment struct {
	*remote
	socket, listen string
	cacheMiB       uint32
}

func init() {
	var a attachment
	cmd := &cobra.Command{
		Use:   "attach SNAPSHOT|LAYER [NAME...]",
		Short: "Serve a snapshot's files over NBD, fetching blocks as they are read",
		Long: `Attach pins a snapshot, and serves its files, or the named ones, as read-only
NBD exports. Once they are ready it prints the URI of each. For a disk that a VM
writes to, put an overlay on top.

The hold lasts until Ctrl-C, even if the snapshot is deleted. While the store is
away, reads wait. If the holder is fenced, attach ends with exit code 4 at the
first read that finds its bytes gone. --timeout bounds only the start.

If attach is killed, a later command on this machine releases its hold. For a VM
that must outlive that, also take a hold with tidemark pin. A new attach can
then name that hold's layer, even once the snapshot is deleted.

NBD has no authentication. By default the socket is in a new directory that
only you can enter.`,
		Example: `  tidemark attach $SNAPSHOT disk --socket /run/vm1/nbd &
  qemu-img create -f qcow2 -F raw -b 'nbd+unix:///disk?socket=/run/vm1/nbd' overlay.qcow2`,
		Args: cobra.MinimumNArgs(1),
	}
	a.remote = newRemote(cmd, briefly, func(ctx context.Context, _ *remote, args []string) error {
		// The heap is mostly the cache, which Go's default would let double.
		debug.SetGCPercent(25)
		hold, err := a.pin(ctx, args[0])
		if err != nil {
			return err
		}
		snapshot, err := lazy.Open(ctx, hold, lazy.Options{Cache: max(1, int64(a.cacheMiB)<<20)})
		if err == nil {
			err = a.serve(cmd.Context(), snapshot, args[1:])
		}
		// Not under Ctrl-C's context, so that the release can outlast a failover.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), briefly)
		defer cancel()
		return errors.Join(err, hold.Release(ctx))
	})
	a.holdsWhileRunning(cmd)
	cmd.Flags().StringVar(&a.socket, "socket", "", "listen on a unix socket at this `PATH`")
	cmd.Flags().StringVar(&a.listen, "listen", "", "listen on this TCP `ADDRESS`, such as 127.0.0.1:10809")
	cmd.Flags().Uint32Var(&a.cacheMiB, "cache-mib", lazy.DefaultCache>>20, "how much of what was read to keep in memory")
	cmd.MarkFlagsMutuallyExclusive("socket", "listen")
	root.AddCommand(cmd)
}

// serve returns when ctx ends, or the hold turns out to have.
func (a *attachment) serve(ctx context.Context, snapshot *lazy.Snapshot, names []string) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	context.AfterFunc(ctx, snapshot.Close) // which frees the reads that wait for the store
	if len(names) == 0 {
		for _, file := range snapshot.Files() {
			names = append(names, file.Name())
		}
	}
	exports := map[string]nbd.Export{}
	for _, name := range names {
		file := snapshot.File(name)
		if file == nil {
			return fmt.Errorf("%w: the snapshot has no file named %s", api.NotFound, name)
		}
		exports[name] = heldFile{file, stop}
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
	if err := a.announce(base, names, exports); err != nil {
		return errors.Join(err, listener.Close())
	}
	err = nbd.Serve(ctx, listener, exports)
	if cause := context.Cause(ctx); errors.Is(cause, client.ErrReleased) {
		return cause
	}
	return err
}

// bind also returns the URI of the exports, but for their names.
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
	*lazy.File
	lost func(error)
}

func (f heldFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if errors.Is(err, client.ErrReleased) {
		f.lost(err)
	}
	return n, err
}

// Package localstore serves one bucket from a directory, for clusters on one machine. The S3
// protocol and its signatures are versitygw's. The way objects reach the disk is ours, because
// versitygw never syncs.
//
// Whatever a reply to a PUT, HEAD or GET shows, even a 412, survives a power cut. A DELETE promises
// less: a power cut can bring the object back. It is then an orphan object, and the collector's
// bucket scan removes it again. There are no multipart uploads, because Tidemark makes none.
package localstore

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/versity/versitygw/backend/meta"
	"github.com/versity/versitygw/backend/posix"
	"github.com/versity/versitygw/embedgw"
	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/base/shortage"
	"github.com/tidemark/tidemark/internal/config"
)

// maxWrites bounds the PUTs under way, so that a stalled disk leaves room for
// reads, and no long queue of PUTs whose clients have given up.
const maxWrites = 2048

// connectionLimit returns how many connections to allow. It reserves three file descriptors for
// each (a socket, a file and a directory), because versitygw stops serving if an accept fails.
func connectionLimit() (int, error) {
	const reserve = 48 + 3*parallelSyncs
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return (int(min(limit.Cur, 1<<20)) - reserve) / 3, err
}

// Serve runs the store until the context ends. It changes the working
// directory, and a process can run only one store.
func Serve(ctx context.Context, c config.LocalStore) error {
	dir, err := filepath.Abs(c.Dir)
	if err != nil {
		return err
	}
	root, err := dirs.Lock(dir, "another store")
	if err != nil {
		return err
	}
	defer root.Close()
	if err := (meta.XattrMeta{}).Test(dir); err != nil {
		return fmt.Errorf("%s: %w; choose a dir on ext4 or XFS", dir, err)
	}

	objects, err := openFiles(dir, c.Bucket, diskOf(root))
	if err != nil {
		return err
	}
	var checkpoints sync.WaitGroup
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	checkpoints.Go(func() { objects.runCheckpoints(running) })
	defer checkpoints.Wait()
	defer stop()
	plain, err := posix.New(dir, meta.XattrMeta{}, posix.PosixOpts{})
	if err != nil {
		return err
	}
	defer plain.Shutdown()
	maxConnections, err := connectionLimit()
	if err != nil {
		return err
	}
	writes := semaphore.NewWeighted(int64(min(maxWrites, maxConnections/2)))
	backend := &gateway{bucket: c.Bucket, files: objects, posix: plain, writes: writes}
	backend.quota, err = newQuota(objects.bucket, c.QuotaKiB<<10)
	if err != nil {
		return err
	}
	if c.HostAccessKey != "" {
		backend.policy = bucketPolicy(c.Bucket, c.AccessKey, c.HostAccessKey)
	}
	err = runGateway(ctx, backend, &embedgw.Config{
		RootUserAccess:    c.AccessKey,
		RootUserSecret:    c.SecretKey,
		IAMService:        newAccounts(c),
		Ports:             []string{c.Listen},
		MaxConnections:    maxConnections,
		MaxRequests:       maxConnections,
		MultipartMaxParts: 10_000,
		HealthPath:        "/healthz",
		KeepAlive:         true,
		Quiet:             true,
		DisableACLs:       true,
		IAMCacheDisable:   true,
	})
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("serve on %s: %w", c.Listen, err)
	}
	return nil
}

// runGateway starts versitygw again if an accept has failed for a shortage. The limit of connections
// cannot rule that out, since the whole machine may run out of descriptors.
func runGateway(ctx context.Context, backend *gateway, settings *embedgw.Config) error {
	for {
		err := embedgw.RunVersityGW(ctx, backend, settings)
		if !shortage.Caused(err) {
			return err
		}
		slog.Warn("the store cannot accept connections, and will listen again", "error", err)
		if !clock.Sleep(ctx, 250*time.Millisecond) {
			return nil
		}
	}
}

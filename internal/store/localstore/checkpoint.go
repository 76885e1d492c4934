package localstore

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/base/clock"
)

// A checkpoint syncs the files that a log segment has records for, and then retires the segment
// (see rule 5 at the type files). It is delayed, so that short-lived files are gone by then. It
// also proceeds slowly, because the catalog's log may be waiting for the same disk.

const (
	// grace is how long an ended segment waits for its checkpoint, unless there are more than
	// maxWaitingSegments.
	grace              = time.Minute
	maxWaitingSegments = maxSegments - 4
	// manyFiles is the number of files above which a checkpoint in a hurry syncs the whole file
	// system instead.
	manyFiles = 4096
	// parallelSyncs is how many files are synced at once, so that they share the disk's flushes.
	parallelSyncs = 16
)

// runCheckpoints returns once the context has ended and the log is empty.
func (f *files) runCheckpoints(ctx context.Context) {
	pause := func(d time.Duration) { f.pause(ctx, d) }
	for stopping := false; !stopping; {
		var err error
		stopping = ctx.Err() != nil
		ended := f.log.ended(segmentAge)
		sawDiskFull := f.sawDiskFull.Swap(false)
		switch {
		case stopping || sawDiskFull || len(ended) >= maxSegments-1:
			err = f.checkpointAll()
		case len(ended) > maxWaitingSegments || len(ended) > 0 && time.Since(ended[0].ended) >= grace:
			// Take a little less time than the segment took to write, so that checkpoints keep up.
			err = f.checkpoint(ended[0], ended[0].ended.Sub(ended[0].begun)*3/4, pause)
		default:
			if len(f.log.list()) == 0 {
				f.log.shred(f.log.spare(), pause)
			}
			clock.Sleep(ctx, 100*time.Millisecond)
		}
		if err != nil {
			slog.Error("The log cannot be shortened", "error", err)
			clock.Sleep(ctx, time.Second)
		}
	}
}

// pause leaves the disk to others for a while, unless the log needs room.
func (f *files) pause(ctx context.Context, d time.Duration) {
	const look = 100 * time.Millisecond
	for ; d > 0 && ctx.Err() == nil; d -= look {
		if f.sawDiskFull.Load() || len(f.log.ended(segmentAge)) >= maxSegments-2 {
			return
		}
		clock.Sleep(ctx, min(d, look))
	}
}

func noPause(time.Duration) {}

// checkpoint syncs the files of the oldest segment and retires it, spreading the work over a span
// of time. It works one directory at a time, because each sync of a directory writes most of its
// blocks.
func (f *files) checkpoint(s *segment, span time.Duration, pause func(time.Duration)) error {
	began := time.Now()
	total := 0
	alive := f.survivors(s)
	for _, keys := range alive {
		total += len(keys) + 1
	}
	done := 0
	for dir, keys := range alive {
		if err := f.syncNames(filepath.Clean(f.path(dir))); err != nil {
			return err
		}
		done++
		for some := range slices.Chunk(keys, parallelSyncs) {
			pause(span*time.Duration(done)/time.Duration(total) - time.Since(began))
			var syncs errgroup.Group
			for _, key := range some {
				syncs.Go(func() error { return f.syncFile(key) })
			}
			if err := syncs.Wait(); err != nil {
				return err
			}
			done += len(some)
		}
		pause(span*time.Duration(done)/time.Duration(total) - time.Since(began))
	}
	return f.log.retire(pause)
}

// survivors returns those of a segment's keys that have a file, by directory. It waits for the PUTs
// that have written their log record but not yet named their file.
func (f *files) survivors(s *segment) map[string][]string {
	alive := make(map[string][]string, len(s.names))
	for dir, names := range s.names {
		alive[dir] = nil
		for _, name := range names {
			key := dir + name
			lock := f.lock(key)
			lock.RLock()
			if !noFile(unix.Access(f.path(key), unix.F_OK)) {
				alive[dir] = append(alive[dir], key)
			}
			lock.RUnlock()
		}
	}
	return alive
}

// checkpointAll empties the log as fast as it can, and frees its space.
func (f *files) checkpointAll() error {
	ended := f.log.ended(0)
	count := 0
	for _, s := range ended {
		for _, keys := range f.survivors(s) {
			count += len(keys) + 1
		}
	}
	each := func(s *segment) error { return f.checkpoint(s, 0, noPause) }
	if count >= manyFiles {
		if err := f.disk.syncAll(); err != nil {
			return err
		}
		each = func(*segment) error { return f.log.retire(noPause) }
	}
	for _, s := range ended {
		if err := each(s); err != nil {
			return err
		}
	}
	f.log.shred(f.log.spare(), noPause)
	return nil
}

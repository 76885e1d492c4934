package mirror

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/store/pace"
	"github.com/tidemark/tidemark/internal/store/parts"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const (
	// lookFirstBytes is the size from which an object is looked for in the mirror, in case an earlier try has copied it.
	lookFirstBytes = 1 << 20
	// stallTimeout ends a transfer that makes no progress.
	stallTimeout = 20 * time.Second
	copyTries    = 3
)

var errSpoilt = fmt.Errorf("in the mirror, %w", s3.ErrMismatch)

// A sourceError is one of the first site's buckets. It costs a round its layer, and does not stop the others.
type sourceError struct{ error }

func (e sourceError) Unwrap() error { return e.error }

// A copier copies layers, and checks each against its row.
type copier struct {
	from, to buckets
	places   chan struct{} // one for each request or transfer that may be under way
	// These count what has been sent to the mirror.
	objects, bytes atomic.Int64
	repaired       atomic.Int64 // layers
}

// copyAll returns the layers that the first site has not given.
func (c *copier) copyAll(ctx context.Context, layers []layer) (result outcome, _ error) {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cap(c.places))
	for _, l := range layers {
		group.Go(func() error {
			err := c.copyLayer(ctx, l)
			if err == nil && l.Repair {
				c.repaired.Add(1)
			}
			if _, atSource := errors.AsType[sourceError](err); !atSource || ctx.Err() != nil {
				return errors.Join(err, ctx.Err())
			}
			if l.Repair && isDefinite(err) { // The first site has deleted it since its base, or has lost it too and reports that.
				return nil
			}
			// A row is also written when its layer is published again, so the mirror may have had the layer for long.
			if c.check(ctx, l, false) == nil {
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			result.Missed, result.Why = append(result.Missed, l), fmt.Sprintf("%v: %v", l.id(), err)
			return nil
		})
	}
	err := group.Wait()
	return result, err
}

// onEachObject works on a layer's objects side by side, and repeats what fails with no definite answer.
func (c *copier) onEachObject(ctx context.Context, l layer, work func(ctx context.Context, n int, key string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for n, key := range l.keys(c.to.repository) {
		select {
		case c.places <- struct{}{}:
		case <-ctx.Done():
			group.Go(ctx.Err)
			return group.Wait()
		}
		group.Go(func() error {
			defer func() { <-c.places }()
			for try := 1; ; try++ {
				err := work(ctx, n, key)
				if err == nil || isDefinite(err) || try == copyTries || !clock.Sleep(ctx, time.Duration(try)*200*time.Millisecond) {
					return err
				}
			}
		})
	}
	return group.Wait()
}

func (c *copier) copyLayer(ctx context.Context, l layer) error {
	spec := l.spec()
	sums := [][sha256.Size]byte{spec.SHA256}
	if spec.PartShift != 0 {
		var err error
		if sums, err = c.sumsIn(pace.As(ctx, pace.Background), c.from, l, false); err != nil {
			return sourceError{err}
		}
	}
	return c.onEachObject(ctx, l, func(ctx context.Context, n int, key string) error {
		err := c.copyObject(ctx, l, key, spec.ObjectSize(n), sums[n])
		if errors.Is(err, errSpoilt) {
			return c.replace(ctx, l, key, spec.ObjectSize(n), sums[n])
		}
		return err
	})
}

// replace deletes an object that is not the layer's, and copies it again. What is left of it stays unless the first site has it whole (M8).
func (c *copier) replace(ctx context.Context, l layer, key string, size int64, sum [sha256.Size]byte) error {
	found, err := sumOf(pace.As(ctx, pace.Background), c.from.of(l.id()), key, size, true)
	if err == nil && found != sum {
		err = s3.ErrMismatch
	}
	if err != nil {
		return sourceError{fmt.Errorf("reading %s: %w", key, err)}
	}
	deleting, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := c.to.of(l.id()).Delete(deleting, []string{key})[0]; err != nil {
		return err
	}
	return c.copyObject(ctx, l, key, size, sum)
}

// check fails unless the mirror has a layer. It goes by the store's checksums, unless it must read or there are none.
func (c *copier) check(ctx context.Context, l layer, mustRead bool) error {
	_, err := c.sumsIn(ctx, c.to, l, mustRead)
	return err
}

// sumsIn returns the checksum of each of a layer's objects, given that together they are those of its row.
func (c *copier) sumsIn(ctx context.Context, in buckets, l layer, mustRead bool) ([][sha256.Size]byte, error) {
	spec := l.spec()
	sums := make([][sha256.Size]byte, spec.Objects())
	err := c.onEachObject(ctx, l, func(ctx context.Context, n int, key string) (err error) {
		sums[n], err = sumOf(ctx, in.of(l.id()), key, spec.ObjectSize(n), mustRead)
		return err
	})
	if err != nil {
		return nil, err
	}
	whole := sums[0]
	if spec.PartShift != 0 {
		whole = parts.Join(sums)
	}
	if whole != spec.SHA256 {
		return nil, s3.ErrMismatch
	}
	return sums, nil
}

func sumOf(ctx context.Context, bucket s3.Bucket, key string, size int64, mustRead bool) (sum [sha256.Size]byte, _ error) {
	ctx, progress, stop := watch(ctx)
	defer stop()
	if !mustRead {
		head, err := bucket.Head(ctx, key)
		if err == nil && head.Size != size {
			err = s3.ErrMismatch
		}
		if err != nil || head.HasChecksum {
			return head.SHA256, err
		}
	}
	body, err := bucket.Open(ctx, key)
	if err != nil {
		return sum, err
	}
	defer body.Close()
	hash := sha256.New()
	_, err = io.Copy(io.MultiWriter(hash, progress), body)
	return [sha256.Size]byte(hash.Sum(nil)), err
}

// copyObject streams an object through this process. It never sends the last bytes of one that is damaged.
func (c *copier) copyObject(ctx context.Context, l layer, key string, size int64, sum [sha256.Size]byte) error {
	target := c.to.of(l.id())
	if size >= lookFirstBytes {
		if err := verify(ctx, target, key, size, sum); !errors.Is(err, s3.ErrMissing) {
			return err
		}
	}
	sending, progress, stop := watch(ctx)
	defer stop()
	body, err := c.from.of(l.id()).Open(pace.As(sending, pace.Background), key)
	if err != nil {
		return sourceError{err}
	}
	defer body.Close()
	source := &checkedReader{from: io.TeeReader(body, progress), left: size, sum: sum, hash: sha256.New()}
	err = s3.Upload(sending, target, key, size, sum, source)
	switch failure := source.failure.Load(); {
	case err == nil:
		c.objects.Add(1)
		c.bytes.Add(size)
	case errors.Is(err, s3.ErrExists):
		return verify(ctx, target, key, size, sum)
	case failure != nil:
		return sourceError{fmt.Errorf("reading %s: %w", key, *failure)}
	}
	return err
}

// verify makes sure that the mirror's object is the one that it would have stored.
func verify(ctx context.Context, target s3.Bucket, key string, size int64, sum [sha256.Size]byte) error {
	found, err := sumOf(ctx, target, key, size, false)
	if errors.Is(err, s3.ErrMismatch) || err == nil && found != sum {
		return fmt.Errorf("%s: %w", key, errSpoilt)
	}
	return err
}

// A checkedReader fails in place of an object's last bytes, unless it has the size and the checksum.
type checkedReader struct {
	from    io.Reader
	left    int64
	sum     [sha256.Size]byte
	hash    hash.Hash
	failure atomic.Pointer[error] // The transport may still be reading when the upload has failed.
}

func (r *checkedReader) Read(p []byte) (int, error) {
	if r.left == 0 {
		return 0, io.EOF
	}
	n, err := r.from.Read(p[:min(int64(len(p)), r.left)])
	r.hash.Write(p[:n])
	r.left -= int64(n)
	switch {
	case r.left == 0 && [sha256.Size]byte(r.hash.Sum(nil)) == r.sum:
		return n, nil
	case r.left == 0, err == io.EOF:
		err = s3.ErrMismatch
	case err == nil:
		return n, nil
	}
	r.failure.Store(&err)
	return 0, err
}

// A watchdog is a writer that shows progress.
type watchdog struct{ *time.Timer }

func (w watchdog) Write(p []byte) (int, error) {
	w.Reset(stallTimeout)
	return len(p), nil
}

// watch returns a context that ends once nothing has been written to progress for stallTimeout.
func watch(ctx context.Context) (_ context.Context, progress io.Writer, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(stallTimeout, func() { cancel(fmt.Errorf("the store has sent nothing for %v", stallTimeout)) })
	return ctx, watchdog{timer}, func() {
		timer.Stop()
		cancel(nil)
	}
}

// Package probe tests whether a bucket enforces the conditions of its writes.
package probe

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// Prefix is where probes put their objects, each for a moment.
const Prefix = s3.ProbePrefix

// A Probe tries a bucket's conditional writes on an object of its own. Each check
// fails with ErrUnfit if the store gave a wrong answer. Any other error means
// that the check could not run.
type Probe struct {
	bucket s3.Bucket
	Key    string
	Races  int // of each kind; see races.go
	// Write makes each of the probe's writes.
	Write func(context.Context, func() error) error
}

// New returns a probe that is thorough enough to accept a bucket for the first time.
func New(bucket s3.Bucket) *Probe {
	return &Probe{
		bucket: bucket,
		Races:  racesToAccept,
		Key:    Prefix + rand.Text(),
		Write:  func(_ context.Context, write func() error) error { return write() },
	}
}

// Run makes all the checks, and removes the object.
func (p *Probe) Run(ctx context.Context) error {
	// Only a clear answer counts here. The store may refuse this request, since its replies to the
	// writes below reveal versioning too.
	if err := p.bucket.CheckVersioning(ctx); errors.Is(err, s3.ErrUnfit) {
		return err
	}
	defer p.bucket.Delete(ctx, []string{p.Key})
	for _, check := range []func(context.Context) error{p.CreateOnly, p.IfMatch, p.RaceCreates, p.RaceReplaces} {
		if err := check(ctx); err != nil {
			return err
		}
	}
	return nil
}

// outwaitKeyLimit repeats a write that gets a 429, since some stores allow a key only one write a second.
func outwaitKeyLimit(ctx context.Context, write func() error) error {
	const tries, pause = 3, 1100 * time.Millisecond
	for try := 1; ; try++ {
		err := write()
		if !s3.IsTooManyRequests(err) || try == tries || !clock.Sleep(ctx, pause) {
			return err
		}
	}
}

func (p *Probe) create(ctx context.Context) error {
	return p.Write(ctx, func() error { return p.bucket.Create(ctx, p.Key, []byte(rand.Text())) })
}

func (p *Probe) replace(ctx context.Context, version string) error {
	return p.Write(ctx, func() error {
		_, err := p.bucket.Replace(ctx, p.Key, []byte(rand.Text()), version)
		return err
	})
}

// CreateOnly makes the object, and checks that it cannot be made again.
func (p *Probe) CreateOnly(ctx context.Context) error {
	if err := p.create(ctx); err != nil {
		return err
	}
	err := outwaitKeyLimit(ctx, func() error { return p.create(ctx) })
	switch {
	case err == nil:
		return fmt.Errorf("%w: it ignores If-None-Match on a PUT", s3.ErrUnfit)
	case errors.Is(err, s3.ErrExists):
		return nil
	}
	return err
}

// IfMatch checks that the object's ETag is accepted once, and only once. A store that refuses every
// ETag would pass a check that tried only the stale one.
func (p *Probe) IfMatch(ctx context.Context) error {
	version, err := p.replacePresent(ctx)
	if err != nil {
		return err
	}
	err = outwaitKeyLimit(ctx, func() error { return p.replace(ctx, version) })
	switch {
	case err == nil:
		return fmt.Errorf("%w: it ignores If-Match on a PUT", s3.ErrUnfit)
	case errors.Is(err, s3.ErrStale):
		return nil
	}
	return err
}

// replacePresent replaces the object on its present ETag, which it returns. One refusal may come from
// a stale read, or from a proxy that has sent the write twice. It endangers nothing, so it counts only if it repeats.
func (p *Probe) replacePresent(ctx context.Context) (version string, err error) {
	const tries, pause = 4, 100 * time.Millisecond
	for range tries {
		_, version, err = p.bucket.Read(ctx, p.Key)
		if err != nil {
			return "", err
		}
		err = outwaitKeyLimit(ctx, func() error { return p.replace(ctx, version) })
		if !errors.Is(err, s3.ErrStale) {
			return version, err
		}
		clock.Sleep(ctx, pause)
	}
	return "", fmt.Errorf("%w: it refuses If-Match on a PUT with the right ETag, with and without quotes", s3.ErrUnfit)
}

// RemoveOld deletes the objects of probes that were cut short.
func RemoveOld(ctx context.Context, bucket s3.Bucket) {
	objects, _, _ := bucket.List(ctx, Prefix, "") // the next call finds what this one misses
	var old []string
	for _, o := range objects {
		if time.Since(time.UnixMilli(o.Written)) > time.Hour {
			old = append(old, o.Key)
		}
	}
	if len(old) > 0 {
		bucket.Delete(ctx, old)
	}
}

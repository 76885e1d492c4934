package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/store/s3"
)

// probePrefix is where probes put their objects, each for a moment.
const probePrefix = s3.OwnPrefix + "probes/"

// A probe tries a bucket's conditional writes on an object of its own. Each check
// fails with ErrUnfit if the store gave a wrong answer. Any other error means
// that the check could not run.
type probe struct {
	bucket s3.Bucket
	key    string
	races  int // of each kind; see probe_races.go
	// write makes each of the probe's writes.
	write func(context.Context, func() error) error
}

func newProbe(bucket s3.Bucket) *probe {
	return &probe{
		bucket: bucket,
		races:  racesToAccept,
		key:    probePrefix + rand.Text(),
		write:  func(_ context.Context, write func() error) error { return write() },
	}
}

// run makes all the checks, and removes the object.
func (p *probe) run(ctx context.Context) error {
	// Only a clear answer counts here. The store may refuse this request, since its replies to the
	// writes below reveal versioning too.
	if err := p.bucket.CheckVersioning(ctx); errors.Is(err, s3.ErrUnfit) {
		return err
	}
	defer p.bucket.Delete(ctx, []string{p.key})
	for _, check := range []func(context.Context) error{p.createOnly, p.ifMatch, p.raceCreates, p.raceReplaces} {
		if err := check(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (p *probe) create(ctx context.Context) error {
	return p.write(ctx, func() error { return p.bucket.Create(ctx, p.key, []byte(rand.Text())) })
}

func (p *probe) replace(ctx context.Context, version string) error {
	return p.write(ctx, func() error {
		_, err := p.bucket.Replace(ctx, p.key, []byte(rand.Text()), version)
		return err
	})
}

// createOnly makes the object, and checks that it cannot be made again.
func (p *probe) createOnly(ctx context.Context) error {
	if err := p.create(ctx); err != nil {
		return err
	}
	err := p.create(ctx)
	switch {
	case err == nil:
		return fmt.Errorf("%w: it ignores If-None-Match on a PUT", s3.ErrUnfit)
	case errors.Is(err, s3.ErrExists):
		return nil
	}
	return err
}

// ifMatch checks that the object's ETag is accepted once, and only once. A store that refuses every
// ETag would pass a check that tried only the stale one.
func (p *probe) ifMatch(ctx context.Context) error {
	_, version, err := p.bucket.Read(ctx, p.key)
	if err != nil {
		return err
	}
	err = p.replace(ctx, version)
	if errors.Is(err, s3.ErrStale) {
		return fmt.Errorf("%w: it refuses If-Match on a PUT with the right ETag, with and without quotes", s3.ErrUnfit)
	} else if err != nil {
		return err
	}
	err = p.replace(ctx, version)
	switch {
	case err == nil:
		return fmt.Errorf("%w: it ignores If-Match on a PUT", s3.ErrUnfit)
	case errors.Is(err, s3.ErrStale):
		return nil
	}
	return err
}

// removeOldProbes deletes the objects of probes that were cut short.
func removeOldProbes(ctx context.Context, bucket s3.Bucket) {
	objects, _, _ := bucket.List(ctx, probePrefix, "") // the next call finds what this one misses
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

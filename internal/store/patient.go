package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/waits"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A node comes back to whatever has failed, but a command has only one run. So it repeats its
// requests on the spot, and believes neither an error nor a 404 at once.
const (
	patientTries = 3
	patientPause = 200 * time.Millisecond
	// patientOutage is how long it goes on while the store gives no answer. Such faults come in spells.
	patientOutage = 15 * time.Second
)

// Patiently calls try until it succeeds, and returns its last error. It believes a refusal after a few
// tries, and outlasts a short outage.
func Patiently(ctx context.Context, try func() error) error {
	began := time.Now()
	wait := waits.For(waits.Store)
	defer wait.End()
	for tries := 1; ; tries++ {
		err := try()
		again := tries < patientTries || isOutage(err) && time.Since(began) < patientOutage
		if err == nil || !again || !clock.Sleep(ctx, patientPause) {
			return err
		}
		wait.Failed(err)
	}
}

// isOutage reports whether a request failed on its way, or the store had a fault of its own.
func isOutage(err error) bool {
	_, ofNetwork := errors.AsType[net.Error](err)
	reply, _ := errors.AsType[minio.ErrorResponse](err)
	return ofNetwork || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || reply.StatusCode >= http.StatusInternalServerError
}

// Patient returns buckets that repeat each read which fails or finds nothing. They read each object
// into memory, so they are not for layers.
func Patient(buckets []s3.Bucket) []s3.Bucket {
	var wrapped []s3.Bucket
	for _, b := range buckets {
		wrapped = append(wrapped, patientBucket{b})
	}
	return wrapped
}

type patientBucket struct{ s3.Bucket }

// confirm returns the error of a read, but ErrMissing only if a listing agrees.
func (b patientBucket) confirm(ctx context.Context, key string, err error) error {
	if !errors.Is(err, s3.ErrMissing) {
		return err
	}
	objects, _, listErr := b.Bucket.List(ctx, key, "")
	if listErr != nil {
		return listErr
	}
	if len(objects) > 0 && objects[0].Key == key {
		return fmt.Errorf("the store lists %s, but says that there is no such object; try again", key)
	}
	return err
}

func (b patientBucket) Read(ctx context.Context, key string) (data []byte, version string, err error) {
	err = Patiently(ctx, func() (err error) {
		data, version, err = b.Bucket.Read(ctx, key)
		return b.confirm(ctx, key, err)
	})
	return data, version, err
}

func (b patientBucket) Head(ctx context.Context, key string) (head s3.Head, err error) {
	err = Patiently(ctx, func() (err error) {
		head, err = b.Bucket.Head(ctx, key)
		return b.confirm(ctx, key, err)
	})
	return head, err
}

func (b patientBucket) Open(ctx context.Context, key string) (io.ReadCloser, error) {
	var data []byte
	err := Patiently(ctx, func() error {
		body, err := b.Bucket.Open(ctx, key)
		if err != nil {
			return b.confirm(ctx, key, err)
		}
		defer body.Close()
		data, err = io.ReadAll(body)
		return err
	})
	if err != nil {
		return nil, err
	}
	return io.NopCloser(bytes.NewReader(data)), nil
}

func (b patientBucket) List(ctx context.Context, prefix, after string) (objects []s3.Object, more bool, err error) {
	err = Patiently(ctx, func() (err error) {
		objects, more, err = b.Bucket.List(ctx, prefix, after)
		return err
	})
	return objects, more, err
}

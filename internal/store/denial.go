package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/pace"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A store can say that an object does not exist although it does (I13). This file decides when
// such a denial is believed.

const (
	denialPause = 100 * time.Millisecond
	// A denial is believed after so many tries if the bucket's listing lacks the object too.
	triesIfUnlisted = 2
	// It takes more if the listing shows the object. But the tries must end, because a listing
	// may be stale, and some stores go on listing an object that they have lost.
	triesIfListed = 50
	// newFor is how long an object counts as just uploaded.
	newFor = 10 * time.Minute
)

// errNewAndMissing is an ErrMissing for an object that the listing shows as just uploaded.
var errNewAndMissing = fmt.Errorf("%w, although the bucket lists it as just uploaded", s3.ErrMissing)

// doubtIfNew turns errNewAndMissing into an error that gives no verdict, since the store may only be lagging.
func doubtIfNew(err error) error {
	if errors.Is(err, errNewAndMissing) {
		return errors.New(err.Error())
	}
	return err
}

// ErrHidden says that the store denies an object whose upload it has confirmed.
var ErrHidden = errors.New("the store denies an object whose upload it has confirmed, so it may be lagging")

type uploadedKey struct{}

// AfterUpload returns a context in which Verify believes no denial. It is for a caller who knows that the
// store has confirmed the uploads. Nothing else tells a store that lags from an object that was never sent.
func AfterUpload(ctx context.Context) context.Context {
	return context.WithValue(ctx, uploadedKey{}, true)
}

// doubtIfUploaded turns a denial into an error that gives no verdict, in a context from AfterUpload.
func doubtIfUploaded(ctx context.Context, err error) error {
	if errors.Is(err, s3.ErrMissing) && ctx.Value(uploadedKey{}) != nil {
		return ErrHidden
	}
	return err
}

// confirmDenial sends a request about one object of a layer, and repeats it while the store says
// that the object is missing. It returns ErrMissing only once that is to be believed.
func (l *Layers) confirmDenial(ctx context.Context, id ids.Layer, key string, request func() error) error {
	denial := request()
	if !errors.Is(denial, s3.ErrMissing) {
		return denial
	}
	bucket := l.bucket(id)
	objects, _, err := bucket.List(ctx, key, "")
	if err != nil {
		return fmt.Errorf("%v, and the listing does not confirm that: %v", denial, err)
	}
	listed := len(objects) > 0 && objects[0].Key == key
	tries := triesIfUnlisted
	if listed {
		tries = triesIfListed
	}
	for range tries - 1 {
		if !clock.Sleep(ctx, denialPause) {
			return fmt.Errorf("%v, which is not confirmed yet: %w", denial, ctx.Err())
		}
		denial = request()
		if !errors.Is(denial, s3.ErrMissing) {
			return denial
		}
	}
	if listed && time.Since(time.UnixMilli(objects[0].Written))-bucket.ClockOffset() < newFor {
		return fmt.Errorf("%s: %w", key, errNewAndMissing)
	}
	return denial
}

// Responds returns nil if a layer's bucket gives a clear answer to requests beside that layer's. If those
// for the layer fail all the same, the fault is the object's, and not that of the store or of the way to it.
func (l *Layers) Responds(ctx context.Context, id ids.Layer) error {
	g := l.guardOf(id)
	if g.budget.Delays(ctx) {
		return pace.ErrDeferred
	}
	if err := g.budget.Throttling(); err != nil {
		return err
	}
	ctx, cancel := g.timeFor(ctx, besideRequests)
	defer cancel()
	return askBeside(ctx, g, l.Key(id))
}

// besideRequests is how many requests askBeside makes, because each 404 takes another to confirm it.
const besideRequests = 4

// askBeside asks for an object that does not exist, next to a key. It returns nil if the store says so.
func askBeside(ctx context.Context, bucket s3.Bucket, key string) error {
	ctx = s3.Urgent(ctx)
	absent := path.Dir(key) + "/absent"
	_, err := bucket.Head(ctx, absent)
	if err != nil && !errors.Is(err, s3.ErrMissing) {
		return err
	}
	body, err := bucket.Open(ctx, absent)
	if err == nil {
		return body.Close()
	}
	if errors.Is(err, s3.ErrMissing) {
		return nil
	}
	return err
}

// putBeside returns an error if the store denies a PUT beside a key. It leaves nothing there.
func putBeside(ctx context.Context, bucket s3.Bucket, key string) error {
	beside := path.Dir(key) + "/unwritten"
	_, err := bucket.Replace(ctx, beside, []byte("probe\n"), "none")
	if err == nil { // Some releases of MinIO ignore the condition if there is no object.
		bucket.Delete(ctx, []string{beside})
	}
	return onlyDenial(err)
}

// deleteBeside returns an error if the store denies the DELETE of an absent key beside a key.
func deleteBeside(ctx context.Context, bucket s3.Bucket, key string) error {
	errs := bucket.Delete(ctx, []string{path.Dir(key) + "/absent"})
	return onlyDenial(errs[0])
}

// onlyDenial returns err if it says that the node's role lacks a right, and otherwise nil.
func onlyDenial(err error) error {
	if reply, _ := errors.AsType[minio.ErrorResponse](err); reply.Code != minio.AccessDenied {
		return nil
	}
	return err
}

// A headFunc describes the object of a layer whose ids.PartNumber is n.
type headFunc func(ctx context.Context, id ids.Layer, n int) (s3.Head, error)

// headOnce is the headFunc that believes the first denial.
func (l *Layers) headOnce(ctx context.Context, id ids.Layer, n int) (s3.Head, error) {
	return l.bucket(id).Head(ctx, l.repository.PartKey(id, n))
}

// head is the headFunc that confirms a denial, and believes none about a new object that is listed.
func (l *Layers) head(ctx context.Context, id ids.Layer, n int) (head s3.Head, err error) {
	key := l.repository.PartKey(id, n)
	err = l.confirmDenial(ctx, id, key, func() (err error) {
		head, err = l.bucket(id).Head(ctx, key)
		return err
	})
	return head, doubtIfNew(err)
}

// openFrom reads such an object from an offset, and confirms a denial.
func (l *Layers) openFrom(ctx context.Context, id ids.Layer, n int, offset int64) (body io.ReadCloser, etag string, err error) {
	key := l.repository.PartKey(id, n)
	err = l.confirmDenial(ctx, id, key, func() (err error) {
		body, etag, err = l.bucket(id).OpenFrom(ctx, key, offset)
		return err
	})
	return body, etag, err
}

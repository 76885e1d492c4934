package mirror

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const (
	recordKey    = s3.OwnPrefix + "mirror.json"
	recordFormat = 1
	// requestTimeout bounds each request for one of the mirror's own objects.
	requestTimeout = time.Minute
)

// These say why some buckets cannot be used, and that trying again will not help.
var (
	ErrNoMirror = errors.New("these buckets have no mirror")
	ErrPromoted = errors.New("the mirror has been promoted, and belongs to a cluster of its own")
	ErrMismatch = errors.New("the cluster, the stores and the mirror do not belong together")
)

// A record says how far the mirror has come. It is replaced only on condition that it is unchanged (M1).
type record struct {
	Format     int            `json:"format"`
	Repository ids.Repository `json:"repository"`
	// Whole is the last whole round. Its number is 0 until there is one.
	Whole Cut `json:"whole"`
	// Ripe is the oldest round that is kept. What only earlier ones need may be deleted at any time.
	Ripe uint64 `json:"ripe"`
	// Round is the last one that was planned.
	Round roundRef `json:"round"`
	// Keyring is no object of its own, so that a late process cannot overwrite a promoted cluster's.
	Keyring  []byte `json:"keyring,omitempty"`
	Promoted bool   `json:"promoted,omitempty"`
	// Write is random, because a version may be a hash of the bytes.
	Write string `json:"write"`

	version string
}

// A roundRef tells the plan that the record has accepted from those of rivals.
type roundRef struct {
	Number   uint64 `json:"number"`
	ID       string `json:"id"`
	Jobs     int    `json:"jobs"`
	Finished bool   `json:"finished"`
}

const roundsFolder = "rounds/"

func (r roundRef) name(object string) string {
	return fmt.Sprintf("%s%020d-%s/%s", roundsFolder, r.Number, r.ID, object)
}

// buckets are the mirror's. The first has its own objects.
type buckets struct {
	all        []s3.Bucket
	repository ids.Repository
}

func (b buckets) of(id ids.Layer) s3.Bucket { return b.all[id.Bucket(len(b.all))] }

// now returns the time by the store's clock, to within about a second.
func (b buckets) now() time.Time { return time.Now().Add(-b.all[0].ClockOffset()) }

func (b buckets) key(name string) string {
	return fmt.Sprintf("%s%s/mirror/%s", s3.OwnPrefix, b.repository, name)
}

// patiently repeats some requests that may fail or hang. It does not repeat a definite answer.
func patiently(ctx context.Context, try func(context.Context) error) (err error) {
	_ = store.Patiently(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		if err = try(ctx); isDefinite(err) {
			return nil
		}
		return err
	})
	return err
}

func isDefinite(err error) bool {
	return errors.Is(err, s3.ErrMissing) || errors.Is(err, s3.ErrExists) || errors.Is(err, s3.ErrMismatch) || errors.Is(err, s3.ErrStale)
}

func (b buckets) readRecord(ctx context.Context) (r record, _ error) {
	var text []byte
	err := patiently(ctx, func(ctx context.Context) (err error) {
		text, r.version, err = b.all[0].Read(ctx, recordKey)
		return err
	})
	switch {
	case errors.Is(err, s3.ErrMissing):
		return r, fmt.Errorf("%w: %v", ErrNoMirror, err)
	case err != nil:
		return r, err
	case json.Unmarshal(text, &r) != nil, r.Format != recordFormat:
		return r, fmt.Errorf("%s is damaged, or is from a later version", recordKey)
	}
	return r, nil
}

// writeRecord replaces the record that r was read from, or creates the first. After any error, read it again.
func (b buckets) writeRecord(ctx context.Context, r record) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	r.Format, r.Write = recordFormat, rand.Text()
	text, _ := json.MarshalIndent(r, "", "  ") // its fields cannot fail
	if r.version == "" {
		return b.all[0].Create(ctx, recordKey, text)
	}
	_, err := b.all[0].Replace(ctx, recordKey, text, r.version)
	return err
}

// create stores one of the mirror's own objects. One that has the name already will do as well.
func (b buckets) create(ctx context.Context, name string, data []byte) error {
	return createOnce(ctx, b.all[0], b.key(name), data)
}

func createOnce(ctx context.Context, bucket s3.Bucket, key string, data []byte) error {
	err := patiently(ctx, func(ctx context.Context) error { return bucket.Create(ctx, key, data) })
	if errors.Is(err, s3.ErrExists) {
		return nil
	}
	return err
}

func readAll(ctx context.Context, bucket s3.Bucket, key string) (data []byte, _ error) {
	err := patiently(ctx, func(ctx context.Context) error {
		body, err := bucket.Open(ctx, key)
		if err != nil {
			return err
		}
		defer body.Close()
		data, err = io.ReadAll(body)
		return err
	})
	return data, err
}

func (b buckets) createJSON(ctx context.Context, name string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return b.create(ctx, name, text)
}

func (b buckets) readJSON(ctx context.Context, name string, value any) error {
	text, err := readAll(ctx, b.all[0], b.key(name))
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, value); err != nil {
		return fmt.Errorf("%s is damaged: %w", b.key(name), err)
	}
	return nil
}

// each visits the objects under a prefix that follow a key, until visit returns false.
func each(ctx context.Context, bucket s3.Bucket, prefix, after string, visit func(s3.Object) bool) error {
	for more := true; more; {
		var objects []s3.Object
		err := patiently(ctx, func(ctx context.Context) (err error) {
			objects, more, err = bucket.List(ctx, prefix, after)
			return err
		})
		if err != nil {
			return err
		}
		for _, o := range objects {
			if !visit(o) {
				return nil
			}
			after = o.Key
		}
	}
	return nil
}

// list returns the mirror's own objects in a folder, and takes the folder off their keys. Unless before is "", it ends at that name.
func (b buckets) list(ctx context.Context, folder, before string) (objects []s3.Object, _ error) {
	prefix := b.key(folder)
	err := each(ctx, b.all[0], prefix, "", func(o s3.Object) bool {
		o.Key = o.Key[len(prefix):]
		if before != "" && o.Key >= before {
			return false
		}
		objects = append(objects, o)
		return true
	})
	return objects, err
}

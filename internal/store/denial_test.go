package store

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A fickle bucket answers some requests for an object that it has with a 404.
type fickle struct {
	*meagre
	heads, gets int // how many more of each it denies
	unlisted    bool
	written     time.Time
}

func (f *fickle) Head(ctx context.Context, key string) (s3.Head, error) {
	if f.heads > 0 {
		f.heads--
		return s3.Head{}, s3.ErrMissing
	}
	return f.meagre.Head(ctx, key)
}

func (f *fickle) OpenFrom(ctx context.Context, key string, offset int64) (io.ReadCloser, string, error) {
	if f.gets > 0 {
		f.gets--
		return nil, "", s3.ErrMissing
	}
	return f.meagre.OpenFrom(ctx, key, offset)
}

func (f *fickle) List(_ context.Context, prefix, _ string) ([]s3.Object, bool, error) {
	if f.unlisted {
		return nil, false, nil
	}
	return []s3.Object{{Key: prefix, Written: f.written.UnixMilli()}}, false, nil
}

// A false 404 costs only time, and a true one gets its verdict in the end.
func TestADenialIsBelievedOnlyOnceItIsConfirmed(t *testing.T) {
	type ask = func(*Layers, context.Context, []schema.Layer) (catalog.Verdicts, error)
	const always = 1 << 30
	for name, c := range map[string]struct {
		bucket                fickle
		age                   time.Duration
		sealing, tails, whole string
	}{
		"one HEAD, and a stale listing": {fickle{heads: 1, unlisted: true}, 0, "intact", "intact", "intact"},
		"one GET, and a stale listing":  {fickle{gets: 1, unlisted: true}, 0, "intact", "intact", "intact"},
		"many requests":                 {fickle{heads: 30, gets: 30}, time.Hour, "intact", "intact", "intact"},
		"a new object's HEADs":          {fickle{heads: always}, 0, "unknown", "unknown", "intact"},
		"an old object's HEADs":         {fickle{heads: always}, time.Hour, "missing", "missing", "intact"},
		"an unlisted object's HEADs":    {fickle{heads: always, unlisted: true}, 0, "missing", "missing", "intact"},
		"a GET, a HEAD and a listing":   {fickle{heads: 1, gets: 1, unlisted: true}, 0, "intact", "intact", "intact"},
		"a new object that is listed":   {fickle{heads: always, gets: always}, 0, "unknown", "unknown", "unknown"},
		"a new object's bytes":          {fickle{gets: always}, 0, "unknown", "missing", "missing"},
		"an old object that is listed":  {fickle{heads: always, gets: always}, time.Hour, "missing", "missing", "missing"},
		"an old object's bytes":         {fickle{gets: always}, time.Hour, "missing", "missing", "missing"},
		"an object that is not listed":  {fickle{heads: always, gets: always, unlisted: true}, 0, "missing", "missing", "missing"},
	} {
		synctest.Test(t, func(t *testing.T) {
			check := func(how string, ask ask, want string) {
				layers, objects := meagreLayers()
				layer := objects.add(1, 50)
				bucket := c.bucket
				bucket.meagre = objects
				bucket.written = time.Now().Add(-c.age)
				layers.guards[0].Bucket = &bucket
				verdicts, err := ask(layers, t.Context(), []schema.Layer{layer})
				got := "unknown"
				if intact, answered := verdicts[layer.ID]; intact {
					got = "intact"
				} else if answered {
					got = "missing"
				}
				if got != want {
					t.Errorf("the store denies %s: for %s the layer is %s (%v), want %s", name, how, got, err, want)
				}
			}
			check("Verify", (*Layers).Verify, c.sealing)
			check("ReadTails", (*Layers).ReadTails, c.tails)
			check("ReadAll", (*Layers).ReadAll, c.whole)
		})
	}
}

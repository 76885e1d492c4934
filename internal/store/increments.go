package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// increments implements bucketlog.Increments.
type increments struct{ log Log }

func (i increments) List(ctx context.Context, after string) (listed []bucketlog.Listed, more bool, _ error) {
	prefix := i.log.Key(bucketlog.IncrementsPrefix)
	if after != "" {
		after = i.log.Key(after)
	}
	objects, more, err := i.log.guard.List(ctx, prefix, after)
	for _, object := range objects {
		listed = append(listed, bucketlog.Listed{Name: bucketlog.IncrementsPrefix + object.Key[len(prefix):], Size: object.Size})
	}
	return listed, more, err
}

// Create sends the object again if it is late, because the answers of all later increments wait for it.
func (i increments) Create(ctx context.Context, name string, data []byte, needed bool) error {
	g, key := i.log.guard, i.log.Key(name)
	create := g.createIfRoom
	if needed {
		create = g.Create
	}
	_, err := writeOnce(ctx, &g.increments, len(data), func(ctx context.Context) (string, error) {
		err := create(ctx, key, data)
		if !errors.Is(err, s3.ErrExists) {
			return "", err
		}
		body, err := g.Open(ctx, key)
		if err != nil {
			return "", err
		}
		defer body.Close()
		stored, err := io.ReadAll(io.LimitReader(body, int64(len(data))+1))
		if err == nil && !bytes.Equal(stored, data) {
			err = bucketlog.ErrTaken
		}
		return "", err
	})
	return err
}

func (i increments) Delete(ctx context.Context, names []string) error {
	keys := make([]string, len(names))
	for k, name := range names {
		keys[k] = i.log.Key(name)
	}
	return cmp.Or(i.log.guard.Delete(ctx, keys)...)
}

package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// Rows are all the rows of one shard, its state among them.
type Rows interface {
	// Each visits them in the order of their keys, until visit fails.
	Each(ctx context.Context, visit func(key, value []byte) error) error
}

// Make writes a backup of rows that no running shard has, and returns its ID. The rows must have all
// that was confirmed before the given time.
func Make(ctx context.Context, s Store, asOf time.Time, shards []Rows) (id string, err error) {
	// A backup that exists is never overwritten, so this one needs an ID of its own.
	for {
		id = asOf.UTC().Format(idFormat)
		err = s.CreateOwn(ctx, begunPrefix+id, []byte(begunPrefix+id))
		if !errors.Is(err, s3.ErrExists) {
			break
		}
		asOf = asOf.Add(-time.Millisecond)
	}
	if err == nil {
		err = create(ctx, s, anyBegun, []byte(anyBegun))
	}
	write := func(ctx context.Context, shard uint32) error {
		w := partWriter{store: s, backup: id, shard: ids.Shard(shard), size: PartSize}
		err := shards[shard].Each(ctx, func(key, value []byte) error {
			if key[0] == schema.TableState {
				w.manifest.State = bytes.Clone(value)
				return nil
			}
			return w.add(ctx, key, value)
		})
		if err != nil {
			return err
		}
		w.manifest.Shards = len(shards)
		return w.finish(ctx)
	}
	if err == nil {
		err = onOtherShards(ctx, len(shards), write)
	}
	if err == nil {
		err = write(ctx, 0)
	}
	if err != nil {
		return "", fmt.Errorf("writing backup %s: %w", id, err)
	}
	return id, nil
}

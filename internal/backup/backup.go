// Package backup reads the backups that the versions with row formats 8 to 10 have written. Only a salvage uses them.
//
// Among the repository's own objects, a backup is:
//
//	backups/ID/3/SHA256   a part of shard 3: some rows as an engine.Batch, compressed
//	backups/ID/3.manifest the shard's state and the list of its parts, in compressed JSON
//	backups/done/ID       the manifest of shard 0, which marks the backup as complete
//	backups/pruned/ID     a note that its parts are being deleted
//
// Each shard was copied at a moment of its own, and shard 0 last.
package backup

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// ErrDamaged means that a backup cannot give a shard's rows. Any other error says nothing about the backup.
var ErrDamaged = errors.New("it is missing or damaged")

const idFormat = "20060102T150405.000Z"

// ID returns the ID of a backup that began at a time. Points in the logs are written in the same way.
func ID(at time.Time) string { return at.UTC().Format(idFormat) }

// ParseID is the reverse of ID.
func ParseID(id string) (time.Time, error) { return time.Parse(idFormat, id) }

// Store is the part of store.Layers that this package uses.
type Store interface {
	ReadOwn(ctx context.Context, name string) ([]byte, error)
	ListOwn(ctx context.Context, prefix string) ([]s3.Object, error)
}

const (
	prefix       = "backups/"
	donePrefix   = prefix + "done/"
	prunedPrefix = prefix + "pruned/"
)

// List returns the IDs of the complete backups, in order.
func List(ctx context.Context, s Store) (complete []string, _ error) {
	done, err := s.ListOwn(ctx, donePrefix)
	if err != nil {
		return nil, err
	}
	pruned, err := s.ListOwn(ctx, prunedPrefix)
	if err != nil {
		return nil, err
	}
	for _, o := range done {
		_, malformed := ParseID(o.Key)
		if malformed == nil && !slices.ContainsFunc(pruned, func(note s3.Object) bool { return note.Key == o.Key }) {
			complete = append(complete, o.Key)
		}
	}
	return complete, nil
}

// A manifest describes one shard of a backup.
type manifest struct {
	State []byte `json:"state"`
	Parts []struct {
		SHA256 string `json:"sha256"`
	} `json:"parts"`
}

func manifestName(id string, shard ids.Shard) string {
	if shard == 0 {
		return donePrefix + id
	}
	return fmt.Sprintf("%s%s/%d.manifest", prefix, id, shard)
}

// Read gives apply all of a shard's rows, a part at a time. After an error, what was applied must be thrown away.
func Read(ctx context.Context, s Store, id string, shard ids.Shard, apply func(*engine.Batch) error) error {
	text, err := read(ctx, s, manifestName(id, shard), "")
	if err != nil {
		return err
	}
	var m manifest
	if json.Unmarshal(text, &m) != nil || len(m.State) == 0 {
		return damaged(manifestName(id, shard))
	}
	for _, part := range m.Parts {
		rows, err := read(ctx, s, fmt.Sprintf("%s%s/%d/%s", prefix, id, shard, part.SHA256), part.SHA256)
		if err != nil {
			return err
		}
		if err := apply(engine.BatchOf(rows)); err != nil {
			return err
		}
	}
	var state engine.Batch
	state.Add(engine.Put, schema.Table(schema.TableState), m.State)
	return apply(&state)
}

func damaged(name string) error { return fmt.Errorf("%s: %w", name, ErrDamaged) }

// The constructor fails only if its options are invalid.
var decoder = sync.OnceValue(func() *zstd.Decoder {
	d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(1<<30))
	return d
})

// read returns the contents of an object. A manifest has no hash, but its zstd frame has a checksum.
func read(ctx context.Context, s Store, name, hash string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	data, err := s.ReadOwn(ctx, name)
	if errors.Is(err, s3.ErrMissing) {
		return nil, damaged(name)
	}
	if err != nil {
		return nil, err
	}
	if hash != "" && hash != fmt.Sprintf("%x", sha256.Sum256(data)) {
		return nil, damaged(name)
	}
	contents, err := decoder().DecodeAll(data, nil)
	if err != nil {
		return nil, damaged(name)
	}
	return contents, nil
}

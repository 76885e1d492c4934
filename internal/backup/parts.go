package backup

import (
	"context"
	"encoding/json"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// A partWriter writes one shard of a backup. Its user sets the manifest's State and Shards.
type partWriter struct {
	store    Store
	backup   string
	shard    ids.Shard
	size     int
	manifest Manifest

	rows engine.Batch
	last []byte
}

func (w *partWriter) add(ctx context.Context, key, value []byte) error {
	w.rows.Add(engine.Put, key, value)
	w.manifest.Rows++
	w.last = append(w.last[:0], key...)
	if len(w.rows.Bytes()) < w.size {
		return nil
	}
	return w.flush(ctx)
}

func (w *partWriter) flush(ctx context.Context) error {
	if w.last == nil {
		return nil
	}
	data := compress(w.rows.Bytes())
	p := part{SHA256: sum(data), LastKey: w.last}
	w.manifest.Parts = append(w.manifest.Parts, p)
	w.manifest.Bytes += int64(len(data))
	w.rows, w.last = *engine.BatchOf(w.rows.Bytes()[:0]), nil
	return create(ctx, w.store, partName(w.backup, w.shard, p), data)
}

// finish writes the last part, and then the manifest.
func (w *partWriter) finish(ctx context.Context) error {
	if err := w.flush(ctx); err != nil {
		return err
	}
	w.manifest.Generation, w.manifest.Attempt = w.store.Generation(), w.store.Attempt()
	text, _ := json.Marshal(w.manifest)
	return create(ctx, w.store, manifestName(w.backup, w.shard), compress(text))
}

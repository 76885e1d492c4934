package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// commitSize is how many bytes of rows are loaded in one commit.
const commitSize = 256 << 10

// A Source is the repository that a cluster starts from.
type Source interface {
	Store
	RestoredFrom(ctx context.Context) (store.Restore, error)
}

// Load fills a shard of a restored repository from its backup, unless that has been done. It must
// run before the shard's first arbiter. The shard's state is written last, so if a load is cut
// short, the next leader sees no state and continues it.
func Load(ctx context.Context, from Source, id ids.Shard, rows engine.Shard) error {
	view := schema.NewView(id, rows)
	if from.Generation() == 0 || view.HasState() {
		return nil
	}
	epoch, err := rows.Begin(ctx)
	if err != nil {
		return err
	}
	// Look again, because a read is certain to be current only after Begin.
	if view.HasState() || view.Err() != nil {
		return view.Err()
	}
	l := loader{from: from, id: id, rows: rows, view: view, guard: engine.Guard{Epoch: epoch}}
	restore, err := from.RestoredFrom(ctx)
	if err != nil {
		return err
	}
	l.backup = restore.Backup
	if int(id) < len(restore.Records) {
		l.records = restore.Records[id]
	}
	if err := l.load(ctx); err != nil {
		return fmt.Errorf("loading backup %s: %w", l.backup, err)
	}
	return l.commit()
}

type loader struct {
	from    Source
	backup  string
	records []string // the ownership records that the shard may replace
	id      ids.Shard
	rows    engine.Shard
	view    *schema.View
	guard   engine.Guard
	batch   engine.Batch
}

// load commits the backup's rows, and adds the shard's state to the batch for the caller to commit.
func (l *loader) load(ctx context.Context) error {
	m, err := ReadManifest(ctx, l.from, l.backup, 0)
	if err != nil {
		return err
	}
	if int(l.id) >= m.Shards {
		return recovery.ImportState(&l.batch, nil, l.from.Generation(), l.from.Attempt(), l.records)
	}
	m, err = ReadManifest(ctx, l.from, l.backup, l.id)
	if err != nil {
		return err
	}
	for _, p := range m.Parts {
		if l.view.HasRow(p.LastKey) {
			continue
		}
		if err := l.loadPart(ctx, p); err != nil {
			return err
		}
	}
	return recovery.ImportState(&l.batch, m.State, l.from.Generation(), l.from.Attempt(), l.records)
}

// Format returns the version of the format that a shard's rows have in a backup. During an upgrade, the shards differ.
func Format(ctx context.Context, s Store, id string, shard ids.Shard) (int, error) {
	m, err := ReadManifest(ctx, s, id, shard)
	if err != nil {
		return 0, err
	}
	var state schema.State
	err = state.Decode(m.State)
	return int(state.Version), err
}

// Verify reads all of a backup, and returns how many shards it has.
func Verify(ctx context.Context, s Store, id string) (shards int, err error) {
	first, err := ReadManifest(ctx, s, id, 0)
	if err != nil {
		return 0, err
	}
	verify := func(ctx context.Context, shard uint32) error {
		m, err := ReadManifest(ctx, s, id, ids.Shard(shard))
		for i := 0; err == nil && i < len(m.Parts); i++ {
			_, err = readPart(ctx, s, id, ids.Shard(shard), m.Parts[i])
		}
		return err
	}
	return first.Shards, errors.Join(verify(ctx, 0), onOtherShards(ctx, first.Shards, verify))
}

func readPart(ctx context.Context, s Store, id string, shard ids.Shard, p part) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	name := partName(id, shard, p)
	data, err := s.ReadOwn(ctx, name)
	if err != nil {
		return nil, err
	}
	if sum(data) != p.SHA256 {
		return nil, fmt.Errorf("%s is damaged", name)
	}
	return decompress(data)
}

func (l *loader) loadPart(ctx context.Context, p part) error {
	data, err := readPart(ctx, l.from, l.backup, l.id, p)
	if err != nil {
		return err
	}
	err = engine.BatchOf(data).Each(func(_ engine.Op, key, value []byte) (err error) {
		recovery.Import(&l.batch, key, value)
		if len(l.batch.Bytes()) < commitSize {
			return nil
		}
		return l.commit()
	})
	if err != nil {
		return err
	}
	return l.commit()
}

func (l *loader) commit() error {
	batch := l.batch
	wait := l.rows.Commit(l.guard, &batch)
	err := wait()
	l.guard.Seq++
	l.batch = engine.Batch{}
	return err
}

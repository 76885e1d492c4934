package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/ownership"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// PartSize is how many bytes of rows make a part. One part is in memory at a time.
const PartSize = 8 << 20

// Parts and manifests are zstd frames, which have checksums. The two constructors fail only if
// their options are invalid.
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(atOnce))
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(1<<30))
		return d
	})
)

func compress(data []byte) []byte            { return encoder().EncodeAll(data, nil) }
func decompress(data []byte) ([]byte, error) { return decoder().DecodeAll(data, nil) }
func sum(data []byte) string                 { return fmt.Sprintf("%x", sha256.Sum256(data)) }

// A Shard does one shard's share of backing up, for one epoch.
type Shard struct {
	ID       ids.Shard
	Arbiter  arbiter.Arbiter
	Owner    *ownership.Owner // without it, no backup waits for the ownership record
	Store    Store
	Log      *slog.Logger
	PartSize int
	// Epoch ends when the arbiter's epoch does. A scan keeps the replica's files open, so it must
	// end then too.
	Epoch context.Context
	// Now returns a time that has certainly been reached. The default is time.Now.
	Now func() time.Time
	// ConfirmedTime, if set, is asked when Now seems to be behind. It returns such a time by other nodes' clocks.
	ConfirmedTime func(context.Context) time.Time
}

// BackUpShard copies the rows as they were at one moment, while the shard goes on serving.
func (s *Shard) BackUpShard(ctx context.Context, req *api.BackUpShardRequest) (*api.BackUpShardResponse, error) {
	if !validID(req.Backup) {
		return nil, api.Errorf(api.InvalidArgument, "backup: give the present time in UTC, like %s", idFormat)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stop := context.AfterFunc(s.Epoch, cancel)
	defer stop()
	if err := s.awaitTimeOf(ctx, req.Backup); err != nil {
		return nil, err
	}
	m, err := s.backUp(ctx, req.Backup)
	if err != nil && s.Epoch.Err() != nil {
		err = arbiter.ErrEnded
	}
	if err == nil {
		s.Owner.AskForBase()
	}
	return &api.BackUpShardResponse{Rows: m.Rows, Bytes: m.Bytes}, err
}

// longestWait is how far ahead a backup's time may be.
const longestWait = time.Minute

// awaitTimeOf makes a backup's ID true. The ID promises all that was confirmed before its time, and decides
// which backup is the newest, but it comes from the caller's clock. An early one only promises less.
func (s *Shard) awaitTimeOf(ctx context.Context, id string) error {
	ahead := began(id).Sub(nowBy(s.Now))
	if ahead > time.Second && s.ConfirmedTime != nil { // one slow node must not stop all backups
		ahead = min(ahead, began(id).Sub(s.ConfirmedTime(ctx)))
	}
	if ahead > longestWait {
		return api.Errorf(api.InvalidArgument, "backup: its time is %v ahead of the node's clock or the store's; put the clocks right, and take a new one",
			ahead.Round(time.Second))
	}
	if ahead <= 0 {
		return nil
	}
	clock.Sleep(ctx, ahead)
	return ctx.Err()
}

func (s *Shard) backUp(ctx context.Context, id string) (Manifest, error) {
	// Reading the state takes a commit. Its success proves that the scan below sees everything that
	// was acknowledged before the backup began. A shard that may be a copy is refused here. Its
	// backups would look like the newest ones, and the original's would be pruned.
	before, err := s.state(ctx)
	if err != nil {
		return Manifest{}, err
	}
	if err := before.Recovery.Err(); err != nil {
		return Manifest{}, err
	}
	for other := 1; s.ID == 0 && other < before.Shards; other++ {
		_, err := ReadManifest(ctx, s.Store, id, ids.Shard(other))
		if errors.Is(err, s3.ErrMissing) {
			return Manifest{}, api.Errorf(api.InvalidArgument, "shard 0 goes last, and the backup lacks shard %d; take a new one", other)
		}
		if err != nil {
			return Manifest{}, err
		}
	}
	if err := s.noteBeginning(ctx, id); err != nil {
		return Manifest{}, err
	}
	w := partWriter{store: s.Store, backup: id, shard: s.ID, size: s.PartSize}
	view := s.Arbiter.Committed()
	stored, state := recovery.Export(view, func(key, value []byte) error { return w.add(ctx, key, value) })
	if view.Err() != nil {
		return w.manifest, view.Err()
	}
	if s.ID == 0 && state.Shards != before.Shards {
		return w.manifest, errors.New("a shard was added during the backup")
	}
	w.manifest.State, w.manifest.Shards = stored, state.Shards
	if err := w.finish(ctx); err != nil {
		return w.manifest, err
	}
	return w.manifest, s.checkNotPruned(ctx, id)
}

// noteBeginning notes in the bucket that a backup is about to read this shard.
func (s *Shard) noteBeginning(ctx context.Context, id string) error {
	for _, note := range []string{begunPrefix + id, anyBegun} {
		if err := create(ctx, s.Store, note, []byte(note)); err != nil {
			return err
		}
	}
	return nil
}

// checkNotPruned fails if the schedule may have deleted parts of a backup while it was written.
func (s *Shard) checkNotPruned(ctx context.Context, id string) error {
	_, err := s.Store.ReadOwn(ctx, prunedPrefix+id)
	if errors.Is(err, s3.ErrMissing) {
		return nil
	}
	if err != nil {
		return err
	}
	return api.Errorf(api.InvalidArgument, "backup: the schedule has pruned it already, since newer ones were completed first; check the clock, and take a new one")
}

func (s *Shard) state(ctx context.Context) (schema.State, error) {
	return ownership.Answer(ctx, s.Arbiter, s.Owner, arbiter.Grant, func(tx *catalog.Tx) (schema.State, error) { return *tx.State, nil })
}

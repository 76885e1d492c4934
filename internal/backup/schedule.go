package backup

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// An Archive is a Store whose backups can be deleted.
type Archive interface {
	Source
	DeleteBackups(ctx context.Context, names []string) error
}

// A Schedule takes a backup whenever the bucket has no recent one. It goes by the bucket alone, so
// nothing needs to be remembered across a failover.
type Schedule struct {
	Every  time.Duration
	Keep   int // how many backups to keep; 0 keeps all
	Store  Archive
	Admin  api.AdminServiceClient
	Shards func() int
	Log    *slog.Logger
	Now    func() time.Time // as in Shard

	newest atomic.Int64
}

// Newest returns when the latest backup that it has seen began, in Unix
// milliseconds, or 0.
func (s *Schedule) Newest() int64 { return s.newest.Load() }

// Run works until ctx ends.
func (s *Schedule) Run(ctx context.Context) {
	for interval := time.Second; ; interval = max(s.Every/20, time.Second) {
		slept := clock.Sleep(ctx, interval)
		if !slept {
			return
		}
		err := s.takeIfDue(ctx)
		if err != nil && ctx.Err() == nil {
			s.Log.Error("the backup schedule has failed, and will try again", "error", err)
		}
	}
}

func (s *Schedule) takeIfDue(ctx context.Context) error {
	listing, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	done, err := List(listing, s.Store)
	if err != nil {
		return err
	}
	now := nowBy(s.Now)
	// A wrong clock can date a backup in the future. Such a backup is ignored, so that it neither
	// postpones new backups nor causes good ones to be pruned.
	done = slices.DeleteFunc(done, func(id string) bool { return !validID(id) || began(id).Sub(now) > min(s.Every, time.Minute) })
	if len(done) > 0 {
		newest := began(done[len(done)-1])
		s.newest.Store(newest.UnixMilli())
		if now.Sub(newest) < s.Every {
			return nil
		}
	}
	id, _, err := takeAt(ctx, s.Admin, s.Shards(), now)
	if err != nil {
		return err
	}
	s.newest.Store(began(id).UnixMilli())
	s.Log.Info("backed up the catalog", "backup", id)
	done = append(done, id)
	if s.Keep == 0 || len(done) <= s.Keep {
		return nil
	}
	return s.prune(ctx, done[len(done)-s.Keep])
}

// prune deletes the backups that began before the given one, including the remains of those that
// failed.
func (s *Schedule) prune(ctx context.Context, before string) error {
	ctx, cancel := context.WithTimeout(ctx, 10*storeTimeout)
	defer cancel()
	// Nothing is pruned while any collector is paused. After an alarm or a restore, the operator
	// may need an old backup.
	for shard := range uint32(s.Shards()) {
		if c, err := s.Admin.GetCollector(ctx, &api.GetCollectorRequest{Shard: shard}); err != nil || c.Paused != "" {
			return err
		}
	}
	// The backup from which the cluster was restored is kept, because every shard that is added
	// later reads it.
	origin := ""
	if s.Store.Generation() > 0 {
		restore, err := s.Store.RestoredFrom(ctx)
		if err != nil {
			return err
		}
		origin = restore.Backup
	}
	// Shard 0's manifests are deleted first, so that every backup that is listed is complete.
	for _, under := range []string{donePrefix, prefix} {
		names, err := s.Store.ListOwn(ctx, under)
		if err != nil {
			return err
		}
		var old []string
		for _, name := range names {
			if id, _, _ := strings.Cut(name, "/"); validID(id) && id < before && id != origin {
				old = append(old, strings.TrimPrefix(under, prefix)+name)
			}
		}
		if err := s.Store.DeleteBackups(ctx, old); err != nil {
			return err
		}
	}
	return nil
}

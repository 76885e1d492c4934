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
	"github.com/tidemark/tidemark/internal/store/s3"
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
	own    string // the last backup that isOwn has found to be this cluster's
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
	done, err := list(listing, s.Store)
	if err != nil {
		return err
	}
	now := nowBy(s.Now)
	// Wrong clocks can date a backup in the future. Such a backup is ignored, so that it neither
	// postpones new backups nor causes good ones to be pruned.
	done = slices.DeleteFunc(done, func(b listed) bool { return !validID(b.id) || b.at.Sub(now) > min(s.Every, time.Minute) })
	if len(done) > 0 {
		newest := done[len(done)-1]
		s.newest.Store(newest.at.UnixMilli())
		if now.Sub(newest.at) < s.Every {
			own, err := s.isOwn(listing, newest.id)
			if own || err != nil {
				return err
			}
		}
	}
	id, _, err := takeAt(ctx, s.Admin, s.Shards(), now)
	if err != nil {
		return err
	}
	s.newest.Store(began(id).UnixMilli())
	s.Log.Info("backed up the catalog", "backup", id)
	if s.Keep == 0 {
		return nil
	}
	surplus, err := s.countSurplus(ctx, done)
	if surplus == 0 || err != nil {
		return err
	}
	return s.prune(ctx, done[:surplus], append(done[surplus:], listed{id: id, at: now}))
}

// countSurplus returns how many of the earlier backups are not needed, now that there is a new one.
// Only those that are known to be this cluster's count towards Keep.
func (s *Schedule) countSurplus(ctx context.Context, earlier []listed) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*storeTimeout)
	defer cancel()
	surplus := len(earlier)
	for kept := 1; kept < s.Keep && surplus > 0; {
		surplus--
		if own, _ := s.isOwn(ctx, earlier[surplus].id); own { // A damaged manifest must not stop pruning for ever.
			kept++
		}
	}
	return surplus, ctx.Err()
}

// isOwn reports whether this cluster has taken a backup. That of another cluster lacks its work.
func (s *Schedule) isOwn(ctx context.Context, id string) (bool, error) {
	if id == s.own {
		return true, nil
	}
	m, err := ReadManifest(ctx, s.Store, id, 0)
	if err != nil || !m.IsOf(s.Store) {
		return false, err
	}
	s.own = id
	return true, nil
}

// noteLife is how long the note that a backup is pruned stays. No backup takes so long to write.
const noteLife = 24 * time.Hour

// prune deletes the surplus backups, and whatever else began before those that are kept, such
// as the remains of backups that failed.
func (s *Schedule) prune(ctx context.Context, surplus, kept []listed) error {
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
	objects, err := s.Store.ListOwn(ctx, prefix)
	if err != nil {
		return err
	}
	oldest := slices.MinFunc(kept, func(a, b listed) int { return strings.Compare(a.id, b.id) }).id
	return s.deleteBackups(ctx, objects, func(id string) bool {
		isSurplus := slices.ContainsFunc(surplus, func(b listed) bool { return b.id == id })
		return validID(id) && id != origin && (id < oldest || isSurplus)
	})
}

// deleteBackups deletes those of the objects that belong to doomed backups. One of those may still be
// being written, so each first gets a note. Shard 0's manifests go next, and old notes go last.
func (s *Schedule) deleteBackups(ctx context.Context, objects []s3.Object, doomed func(id string) bool) error {
	var manifests, rest []string
	noted := map[string]bool{}
	for _, o := range objects {
		first, second, _ := strings.Cut(o.Key, "/")
		switch dir := prefix + first + "/"; {
		case dir == donePrefix && doomed(second):
			manifests = append(manifests, o.Key)
		case dir == prunedPrefix && nowBy(s.Now).Sub(time.UnixMilli(o.Written)) > noteLife:
			rest = append(rest, o.Key) // it sorts after the parts
		case dir == begunPrefix && doomed(second):
			rest = append(rest, o.Key)
		case doomed(first):
			rest = append(rest, o.Key)
			noted[first] = true
		}
	}
	for id := range noted {
		if err := create(ctx, s.Store, prunedPrefix+id, []byte(id)); err != nil {
			return err
		}
	}
	if err := s.Store.DeleteBackups(ctx, manifests); err != nil {
		return err
	}
	return s.Store.DeleteBackups(ctx, rest)
}

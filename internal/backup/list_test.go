package backup

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// An archive is a bucket with a clock, a shard that is backed up to it, and a schedule that keeps one backup.
type archive struct {
	bucket
	api.AdminServiceClient
	now        time.Time
	generation int
	attempt    int
	written    map[string]time.Time
	shard      *Shard
	schedule   *Schedule
}

func newArchive(t *testing.T) *archive {
	a := &archive{now: began(testID), written: map[string]time.Time{}}
	a.bucket = bucket{objects: map[string][]byte{}, onCreate: func() {}}
	loop := arbitrate(t, memory.New())
	must(t, loop.Do(t.Context(), arbiter.Grant, func(tx *catalog.Tx) { registry.Found(tx, "secret", 1) }))
	now := func() time.Time { return a.now }
	a.shard = &Shard{Arbiter: loop, Store: a, PartSize: 500, Epoch: t.Context(), Now: now}
	a.schedule = &Schedule{Every: time.Hour, Keep: 1, Store: a, Admin: a, Shards: func() int { return 1 }, Log: slog.Default(), Now: now}
	return a
}

func (a *archive) Generation() int { return a.generation }
func (a *archive) Attempt() int    { return a.attempt }

func (a *archive) CreateOwn(ctx context.Context, name string, data []byte) error {
	a.written[name] = a.now
	return a.bucket.CreateOwn(ctx, name, data)
}

func (a *archive) ListOwn(_ context.Context, prefix string) (objects []s3.Object, _ error) {
	for _, name := range slices.Sorted(maps.Keys(a.objects)) {
		if rest, found := strings.CutPrefix(name, prefix); found {
			objects = append(objects, s3.Object{Key: rest, Written: a.written[name].UnixMilli()})
		}
	}
	return objects, nil
}

func (a *archive) DeleteBackups(_ context.Context, names []string) error {
	for _, name := range names {
		delete(a.objects, prefix+name)
	}
	return nil
}

func (a *archive) BackUpShard(ctx context.Context, req *api.BackUpShardRequest) (*api.BackUpShardResponse, error) {
	return a.shard.BackUpShard(ctx, req)
}

func (*archive) GetCollector(context.Context, *api.GetCollectorRequest) (*api.GetCollectorResponse, error) {
	return &api.GetCollectorResponse{}, nil
}

func (a *archive) list(t *testing.T) []string {
	done, err := List(t.Context(), a)
	must(t, err)
	return done
}

// The previous version let a caller's clock date a backup in the future. It takes its place
// by the time at which it was written, both before and after its date has come.
func TestABackupThatWasDatedInTheFutureIsNeverTheNewest(t *testing.T) {
	a := newArchive(t)
	a.schedule.Keep = 0
	a.shard.Now = func() time.Time { return a.now.Add(8 * time.Hour) }
	misdated, _, err := takeAt(t.Context(), a, 1, a.shard.Now())
	must(t, err)
	a.now = a.now.Add(2 * time.Hour)
	must(t, a.schedule.takeIfDue(t.Context()))
	if done := a.list(t); len(done) != 2 || done[0] != misdated {
		t.Fatalf("the backups are %v", done)
	}
	a.now = began(misdated).Add(time.Minute)
	must(t, a.schedule.takeIfDue(t.Context()))
	if done := a.list(t); len(done) != 3 {
		t.Fatalf("it has postponed a backup, and they are %v", done)
	}
}

// A slow backup whose first parts the schedule has pruned must fail, and must not be listed.
func TestABackupThatIsPrunedWhileItIsWrittenIsNotListed(t *testing.T) {
	a := newArchive(t)
	must(t, a.schedule.takeIfDue(t.Context()))
	a.now = a.now.Add(time.Minute)
	a.onCreate = func() {
		a.onCreate = func() {}
		a.now = a.now.Add(time.Hour)
		must(t, a.schedule.takeIfDue(t.Context()))
	}
	slow, _, err := takeAt(t.Context(), a, 1, a.now)
	if done := a.list(t); err == nil || len(done) != 1 || done[0] == slow {
		t.Fatalf("%s has ended with %v, and the backups are %v", slow, err, done)
	}
	for range 2 {
		a.now = a.now.Add(48 * time.Hour)
		must(t, a.schedule.takeIfDue(t.Context()))
	}
	for name := range a.objects {
		if strings.Contains(name, slow) {
			t.Errorf("%s stays for ever", name)
		}
	}
}

// The backups of the cluster that a restore has given up have nothing of the new one's work.
func TestARestoredClusterDoesNotCountEarlierBackupsAsRecent(t *testing.T) {
	a := newArchive(t)
	a.schedule.Keep = 0
	must(t, a.schedule.takeIfDue(t.Context()))
	a.generation = 1
	for range 2 {
		a.now = a.now.Add(time.Minute)
		must(t, a.schedule.takeIfDue(t.Context()))
		if done := a.list(t); len(done) != 2 {
			t.Fatalf("the backups are %v", done)
		}
	}
}

// The backups of a cluster whose restore was undone lack the work of the old cluster, and of one that is restored later.
func TestTheBackupsOfAnUndoneRestoreNeitherPostponeNorDisplaceAny(t *testing.T) {
	for name, next := range map[string]int{"the old cluster": 0, "the next restore": 1} {
		a := newArchive(t)
		a.schedule.Keep = 2
		takeAs := func(generation, attempt int) string {
			a.generation, a.attempt = generation, attempt
			a.now = a.now.Add(time.Minute)
			id, _, err := takeAt(t.Context(), a, 1, a.now)
			must(t, err)
			return id
		}
		own := takeAs(next, next)
		undone := takeAs(1, 0)
		a.generation, a.attempt = next, next
		a.now = a.now.Add(time.Minute)
		must(t, a.schedule.takeIfDue(t.Context()))
		if done := a.list(t); len(done) != 3 || done[0] != own {
			t.Errorf("in %s, the backups are %v", name, done)
		}
		a.now = a.now.Add(2 * time.Hour)
		must(t, a.schedule.takeIfDue(t.Context()))
		if done := a.list(t); len(done) != 2 || slices.Contains(done, undone) {
			t.Errorf("in %s, once it has two newer ones, the backups are %v", name, done)
		}
	}
}

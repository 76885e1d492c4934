package shipper

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/engine/bucketlog/logtest"
	"github.com/tidemark/tidemark/internal/engine/enginetest"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const day = 24 * time.Hour

var (
	smallSizes = Sizes{Segment: 200, MaxTail: 600, MaxSegment: 1000, Part: 300, LeastLog: 1 << 20}
	errDown    = errors.New("the store is down")
)

// A world has one shard and its bucket.
type world struct {
	testing.TB
	*logtest.Bucket
	shard *memory.Shard
	now   time.Time
	sizes Sizes

	mu       sync.Mutex
	written  map[string]time.Time
	reads    int
	refuse   func(name string, needed bool) error
	denial   error // what the witnesses say
	paused   bool
	full     bool
	sequence int
}

func newWorld(t testing.TB) *world {
	return &world{
		TB: t, Bucket: new(logtest.Bucket), shard: memory.New(), sizes: smallSizes,
		now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), written: map[string]time.Time{},
	}
}

func (w *world) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) Read(ctx context.Context, name string) ([]byte, error) {
	w.mu.Lock()
	w.reads++
	w.mu.Unlock()
	return w.Bucket.Read(ctx, name)
}

func (w *world) Create(_ context.Context, name string, data []byte, needed bool) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.refuse != nil {
		if err := w.refuse(name, needed); err != nil {
			return err
		}
	}
	if _, used := w.written[name]; used {
		w.Errorf("the name %s is used twice", name)
	}
	w.written[name] = w.now
	w.Set(name, data)
	return nil
}

func (w *world) Confirm(context.Context, []string) error { return w.denial }

func (w *world) Full() bool { return w.full }

func (w *world) List(_ context.Context, after string) (objects []s3.Object, more bool, _ error) {
	const page = 5
	for _, name := range w.Names() {
		if name > after && name != bucketlog.HeadName {
			objects = append(objects, s3.Object{Key: name, Written: w.written[name].UnixMilli()})
		}
	}
	return objects[:min(page, len(objects))], len(objects) > page, nil
}

func (w *world) Delete(_ context.Context, names []string) error {
	for _, name := range names {
		w.Set(name, nil)
	}
	return nil
}

func (w *world) count(suffix string) (n int) {
	for _, name := range w.Names() {
		if strings.HasSuffix(name, suffix) {
			n++
		}
	}
	return n
}

func (w *world) archive() bucketlog.Archive {
	return bucketlog.Archive{Repository: "repo", Bucket: w, Keys: logtest.Keys("root")}
}

func (w *world) head() bucketlog.Head {
	w.Helper()
	head, _, err := w.archive().ReadHead(w.Context())
	w.check(err)
	return head
}

// wantWhole fails unless the bucket alone gives the shard's rows.
func (w *world) wantWhole() {
	w.Helper()
	want, err := enginetest.CopyOf(w.shard)
	w.check(err)
	rows := logtest.Rows{}
	point, err := w.archive().Load(w.Context(), w.head(), rows.Apply)
	w.check(err)
	if point.At != want.At || point.Guard != want.Guard || !maps.Equal(rows, logtest.Rows(want.Rows)) {
		w.Fatalf("the bucket gives %d rows at %v, and the shard has %d at %v", len(rows), point, len(want.Rows), want.Point)
	}
}

// A leader is one epoch. It does for its shipper what package ownership does.
type leader struct {
	*Shipper
	w     *world
	shard *memory.Shard
	guard engine.Guard
}

func (w *world) elect() *leader {
	epoch, err := w.shard.Begin(w.Context())
	w.check(err)
	w.sequence++
	s := New(Options{
		Archive: w.archive(), Store: w, Engine: w.shard, Log: slog.New(slog.DiscardHandler), Sizes: w.sizes,
		Epoch: fmt.Sprint("epoch", w.sequence), Now: func() time.Time { return w.now },
		BaseEvery: day, Keep: 7 * day, MayDelete: func() bool { return !w.paused },
	})
	w.Cleanup(s.Close)
	return &leader{Shipper: s, w: w, shard: w.shard, guard: engine.Guard{Epoch: epoch}}
}

func (l *leader) commit(commits int) {
	for range commits {
		l.w.sequence++
		var batch engine.Batch
		batch.Add(engine.Put, fmt.Append(nil, "row", l.w.sequence%61), fmt.Append(nil, "value ", l.w.sequence))
		batch.Add(engine.Delete, fmt.Append(nil, "row", (l.w.sequence+7)%61), nil)
		l.w.check(l.shard.Commit(l.guard, &batch)())
		l.guard.Seq++
	}
}

// prepare reads the head and makes the next. The function that it returns is the PUT.
func (l *leader) prepare() (_ Head, put func() error, _ error) {
	var found Found
	data, version, _ := l.w.ReadHead(l.w.Context())
	if _, isHead := bucketlog.RecordOf(data); isHead {
		found.Head = data
	}
	head, err := l.Next(l.w.Context(), found, Facts{Record: "record"})
	return head, func() error { return l.w.ReplaceHead(l.w.Context(), head.Data, version) }, err
}

func (l *leader) ship() error {
	head, put, err := l.prepare()
	if err == nil {
		err = put()
	}
	if err == nil {
		l.Written(head)
	}
	return err
}

// work runs each task until it is idle or fails.
func (l *leader) work() (err error) {
	for _, task := range l.Tasks(func() {}) {
		for interval := time.Duration(0); interval < time.Second && err == nil; {
			interval, err = task.Step(l.w.Context())
		}
	}
	return err
}

// run commits and ships, with time for the tasks in between.
func (l *leader) run(rounds, commits int) {
	l.w.Helper()
	for range rounds {
		l.commit(commits)
		l.w.check(l.work())
		l.w.check(l.ship())
	}
	l.w.check(l.work())
	l.w.wantWhole()
}

func (l *leader) wantRefusal(cause error) {
	l.w.Helper()
	if err := l.ship(); !errors.Is(err, cause) {
		l.w.Fatalf("shipping gave %v, want %v", err, cause)
	}
}

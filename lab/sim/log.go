package sim

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shipper"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// logSettings are those of every shipper in a schedule. The zero value stands for nearly the product's.
type logSettings struct {
	Sizes           shipper.Sizes
	BaseEvery, Keep time.Duration
}

// A shardLog is what the bucket has of one shard's log. It takes the place of store.Log.
type shardLog struct {
	w          *world
	shard      ids.Shard
	objects    map[string]logObject
	used       map[string][]byte // what was ever sent under each name
	increments map[string][]byte // and the end marks
	checker    logChecker
}

type logObject struct {
	data    []byte
	written time.Duration
}

func (w *world) logOf(shard ids.Shard) *shardLog {
	if w.logs[shard] == nil {
		w.logs[shard] = &shardLog{w: w, shard: shard, objects: map[string]logObject{}, used: map[string][]byte{}, increments: map[string][]byte{}}
	}
	return w.logs[shard]
}

func (n *node) newShipper() *shipper.Shipper {
	w := n.w
	settings := w.logSettings
	if settings == (logSettings{}) {
		settings = logSettings{Sizes: shipper.DefaultSizes, BaseEvery: 24 * time.Hour, Keep: 24 * time.Hour}
		settings.Sizes.Segment = 6 << 10 // Each head compresses all its entries again, which would take a fifth of the time.
	}
	log := w.logOf(n.shardHistory.id)
	s := shipper.New(shipper.Options{
		Archive: n.archive(), Store: log, Engine: &n.replica, Log: slog.New(slog.DiscardHandler), Sizes: settings.Sizes,
		Epoch: n.name, Now: func() time.Time { return startTime.Add(w.now) }, BaseEvery: settings.BaseEvery, Keep: settings.Keep,
		MayDelete: func() bool { return true },
	})
	w.shippers = append(w.shippers, s)
	return s
}

// archive reads the log as it is at this moment, with no faults.
func (l *shardLog) archive() bucketlog.Archive {
	return bucketlog.Archive{Repository: "sim", Shard: l.shard, Bucket: l, Increments: increments{shardLog: l}}
}

func (l *shardLog) bucket() int { return store.LogBucket(l.shard, l.w.bucket.count) }

// lastBucket returns the bucket that gets each record last.
func (l *shardLog) lastBucket() int { return (l.bucket() + l.w.bucket.count - 1) % l.w.bucket.count }

func (l *shardLog) Key(name string) string { return name }

func (l *shardLog) ReadHead(context.Context) ([]byte, string, error) {
	record := l.w.bucket.records[l.shard][l.bucket()]
	if record.Data == nil {
		return nil, "", bucketlog.ErrMissing
	}
	if record.Head == nil {
		return record.Data, record.Version, nil
	}
	return record.Head, record.Version, nil
}

func (l *shardLog) hasBase() bool {
	head, _, _ := l.archive().ReadHead(context.Background())
	_, found := head.Base()
	return found
}

// ReplaceHead fails, because only a recorder writes heads here.
func (l *shardLog) ReplaceHead(context.Context, []byte, string) error { return errStore }

func (l *shardLog) Read(_ context.Context, name string) ([]byte, error) {
	if data, found := l.increments[name]; found {
		return data, nil
	}
	object, found := l.objects[name]
	if !found {
		return nil, bucketlog.ErrMissing
	}
	return object.data, nil
}

// request runs a write. One that fails may have been lost, may have taken effect, or may do so much later.
func (l *shardLog) request(effect func(late bool)) error {
	w := l.w
	w.sleep(w.delay())
	if w.chance(w.faults.RecordLost / 2) {
		if w.chance(0.6) {
			w.after(oneOf(w, w.stall, w.late)(), func() { effect(true) })
		}
		return errStore
	}
	effect(false)
	if w.bucket.fails() {
		return errStore
	}
	return nil
}

func (l *shardLog) Create(_ context.Context, name string, data []byte, _ bool) error {
	if earlier, used := l.used[name]; used && !slices.Equal(earlier, data) {
		l.w.breach("reused key: %s of shard %d is sent with other bytes", name, l.shard)
	}
	l.used[name] = data
	return l.request(func(late bool) {
		l.w.logf("%s of shard %d is stored", name, l.shard)
		l.w.reachIf(late, logObjectLandedLate)
		l.objects[name] = logObject{data, l.w.now}
	})
}

func (l *shardLog) Confirm(context.Context, []string) error { return nil }

func (l *shardLog) Full() bool { return false }

func (l *shardLog) List(_ context.Context, after string) (objects []s3.Object, more bool, _ error) {
	const page = 20
	for _, name := range slices.Sorted(maps.Keys(l.objects)) {
		if name > after {
			objects = append(objects, s3.Object{Key: name, Written: startTime.Add(l.objects[name].written).UnixMilli()})
		}
	}
	l.w.sleep(l.w.delay())
	if l.w.bucket.fails() {
		return nil, false, errStore
	}
	return objects[:min(page, len(objects))], len(objects) > page, nil
}

// Delete may land late even after the faults have ended, because that is when most logs are trimmed.
func (l *shardLog) Delete(_ context.Context, names []string) error {
	w := l.w
	remove := func(late bool) {
		w.logf("%v of shard %d are deleted", names, l.shard)
		w.reach(logTrimmed)
		w.reachIf(late, logTrimmedLate)
		for _, name := range names {
			delete(l.objects, name)
		}
		l.checkWhole()
	}
	if w.chance(w.mix.Faults.RecordLost) {
		w.after(w.upTo(maxLate), func() { remove(true) })
		return errStore
	}
	return l.request(remove)
}

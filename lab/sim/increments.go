package sim

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// simOverlap is lower than the product's, to save steps.
const simOverlap = 3

// increments implements bucketlog.Increments. With no node it has no faults and takes no time, and only lists.
type increments struct {
	*shardLog
	n *node
}

// archive is the log as a node sees it.
func (n *node) archive() bucketlog.Archive {
	log := n.w.logOf(n.shardHistory.id)
	archive := log.archive()
	archive.Increments = increments{log, n}
	return archive
}

// headVersion takes no time, since it would run beside the write of an increment.
func (n *node) headVersion(_ context.Context, shard ids.Shard) (string, error) {
	head := n.w.bucket.records[shard][n.w.logOf(shard).bucket()]
	if head.Data == nil {
		return "", errStore
	}
	return head.Version, nil
}

// List may leave out an object, as a false 404 would.
func (i increments) List(_ context.Context, after string) (objects []bucketlog.Listed, more bool, _ error) {
	const page = 20
	w := i.w
	for _, name := range slices.Sorted(maps.Keys(i.increments)) {
		if name > after && (i.n == nil || !w.chance(w.faults.FalseNotFound)) {
			objects = append(objects, bucketlog.Listed{Name: name, Size: int64(len(i.increments[name]))})
		}
	}
	if i.n != nil {
		w.sleep(w.delay())
		if w.bucket.fails() || i.n.shardHistory.noBucket {
			return nil, false, errStore
		}
	}
	return objects[:min(page, len(objects))], len(objects) > page, nil
}

func (i increments) Create(_ context.Context, name string, data []byte, _ bool) error {
	w := i.w
	if i.n.shardHistory.noBucket {
		return errStore
	}
	_, isIncrement := bucketlog.RecordOf(data)
	taken := false
	err := i.request(func(bool) {
		if stored, exists := i.increments[name]; exists {
			taken = !bytes.Equal(stored, data)
			w.reachIf(taken && isIncrement, incrementRefused)
			w.reachIf(taken && !isIncrement, endMarkRefused)
			return
		}
		w.logf("%s of shard %d is stored", name, i.shard)
		before := i.lastRecord(w.bucket.records[i.shard][i.bucket()])
		i.increments[name] = data
		if isIncrement {
			i.incrementLanded(before)
		}
	})
	w.sleep(w.delay())
	if err == nil && taken {
		return bucketlog.ErrTaken
	}
	return err
}

// incrementLanded is given the last record to which the bucket led before.
func (l *shardLog) incrementLanded(before string) {
	now := l.lastRecord(l.w.bucket.records[l.shard][l.bucket()])
	if now == before {
		l.w.reach(incrementsOverlapped)
		return
	}
	l.recordLanded(l.bucket())
}

func (i increments) Delete(_ context.Context, names []string) error {
	if i.n.shardHistory.noBucket {
		return errStore
	}
	return i.request(func(bool) {
		head := i.w.bucket.records[i.shard][i.bucket()]
		before := i.lastRecord(head)
		i.w.logf("%v of shard %d are deleted", names, i.shard)
		i.w.reach(incrementsSwept)
		for _, name := range names {
			delete(i.increments, name)
		}
		if now := i.lastRecord(head); now != before {
			i.w.breach("log has a gap: shard %d has gone back from %s to %s, since %v were deleted", i.shard, before, now, names)
		}
	})
}

// lastRecord returns the record of the last increment after a head. Anything else is returned as it is.
func (l *shardLog) lastRecord(stored store.Record) string {
	if stored.Head == nil {
		return string(stored.Data)
	}
	chain, err := l.archive().Follow(context.Background(), string(stored.Data))
	if err != nil {
		l.w.breach("log has a gap: the increments of shard %d cannot be read: %v", l.shard, err)
	}
	return chain.Record
}

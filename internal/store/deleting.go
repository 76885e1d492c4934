package store

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

// A DeleteList names the layers of a shard for which some history may still send a DELETE (I6).
type DeleteList struct {
	Serials []uint64 // in rising order
	// Version is that of the object which was read, or empty if the bucket said that there is none.
	Version string
}

// deleteListKey has no generation, so a restored cluster finds the list of the one that it replaces.
func (l *Layers) deleteListKey(shard ids.Shard) string {
	return l.ownKey(fmt.Sprintf("deleting/%d", shard))
}

// ReadDeleteList returns a shard's list. Of one that is damaged, it returns what can be read.
func (l *Layers) ReadDeleteList(ctx context.Context, shard ids.Shard) (DeleteList, error) {
	data, version, err := l.buckets[0].Read(ctx, l.deleteListKey(shard))
	if errors.Is(err, ErrMissing) {
		return DeleteList{}, nil
	}
	list := DeleteList{Version: version}
	var serial uint64
	for {
		gap, size := binary.Uvarint(data)
		if size <= 0 || gap == 0 {
			return list, err
		}
		serial += gap
		list.Serials = append(list.Serials, serial)
		data = data[size:]
	}
}

// WriteDeleteList replaces a shard's list, on condition that it still has the list's version.
func (l *Layers) WriteDeleteList(ctx context.Context, shard ids.Shard, list DeleteList) error {
	var data []byte
	var previous uint64
	for _, serial := range list.Serials {
		data = binary.AppendUvarint(data, serial-previous)
		previous = serial
	}
	// A zero ends the list. The random text after it keeps two writes from having the same version.
	data = append(append(data, 0), rand.Text()...)
	if list.Version == "" {
		return l.buckets[0].Create(ctx, l.deleteListKey(shard), data)
	}
	_, err := l.buckets[0].Replace(ctx, l.deleteListKey(shard), data, list.Version)
	return err
}

// RequestLife is how long a request may take effect after it was signed. Stores refuse a signature
// after 15 minutes, and the rest allows for their clocks.
const RequestLife = 20 * time.Minute

// maxUnanswered bounds the memory of unansweredDeletes.
const maxUnanswered = 1 << 20

// unansweredDeletes remembers when the DELETEs that got no answer were sent.
type unansweredDeletes struct {
	mu     sync.Mutex
	sent   map[ids.Layer]time.Time
	pruned time.Time
}

func (u *unansweredDeletes) note(id ids.Layer) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.sent == nil {
		u.sent = map[ids.Layer]time.Time{}
	}
	if time.Since(u.pruned) > time.Minute {
		u.pruned = time.Now()
		maps.DeleteFunc(u.sent, func(_ ids.Layer, at time.Time) bool { return time.Since(at) > RequestLife })
	}
	if len(u.sent) < maxUnanswered {
		u.sent[id] = time.Now()
	}
}

// HasUnansweredDelete reports whether this node has sent a DELETE of a layer that may yet take effect.
func (l *Layers) HasUnansweredDelete(id ids.Layer) bool {
	l.unanswered.mu.Lock()
	defer l.unanswered.mu.Unlock()
	at, found := l.unanswered.sent[id]
	return found && time.Since(at) <= RequestLife
}

// SinceLastRecord returns how long ago a shard's ownership record was written, by the first store's clock.
func (l *Layers) SinceLastRecord(ctx context.Context, shard ids.Shard) (time.Duration, error) {
	head, err := l.buckets[0].Head(ctx, l.recordKey(shard))
	return time.Since(time.UnixMilli(head.Written)) - l.ClockOffset(), err
}

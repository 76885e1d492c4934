package rows

import (
	"container/list"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A readTimer knows when each read from the disk that is under way began.
type readTimer struct {
	mu    sync.Mutex
	began list.List // of time.Time, the earliest first
}

func (t *readTimer) begin() *list.Element {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.began.PushBack(time.Now())
}

func (t *readTimer) end(read *list.Element) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.began.Remove(read)
}

// ReadTakes returns for how long the oldest read from the disk has been under way, or 0.
func (r *Rows) ReadTakes() time.Duration {
	r.reads.mu.Lock()
	defer r.reads.mu.Unlock()
	if oldest := r.reads.began.Front(); oldest != nil {
		return time.Since(oldest.Value.(time.Time))
	}
	return 0
}

// A timedFile tells a readTimer of its reads.
type timedFile struct {
	vfs.File
	reads *readTimer
}

func (f timedFile) ReadAt(data []byte, offset int64) (int, error) {
	defer f.reads.end(f.reads.begin())
	return f.File.ReadAt(data, offset)
}

package localstore

import (
	"io/fs"
	"os"
	"strings"
	"sync"
)

// A quota bounds the bytes of a bucket's objects the way Ceph does: a PUT needs
// room for all of its bytes, even if it overwrites as many or its condition
// fails, and a DELETE always works. A nil quota allows everything.
type quota struct {
	limit int64

	mu    sync.Mutex
	used  int64 // by objects, and by PUTs that are under way
	sizes map[string]int64
}

// newQuota counts the objects in a bucket's directory. A limit of 0 is no quota.
func newQuota(dir string, limit int64) (*quota, error) {
	if limit == 0 {
		return nil, nil
	}
	q := &quota{limit: limit, sizes: map[string]int64{}}
	err := fs.WalkDir(os.DirFS(dir), ".", func(key string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		q.sizes[key] = info.Size()
		q.used += info.Size()
		return nil
	})
	return q, err
}

// write calls put if there is room for an object of this size.
func (q *quota) write(key string, size int64, put func() error) error {
	if q == nil {
		return put()
	}
	reserved := q.reserve(size)
	if !reserved {
		return errQuota
	}
	err := put()
	q.mu.Lock()
	defer q.mu.Unlock()
	if err != nil {
		q.used -= size
		return err
	}
	q.used -= q.sizes[key]
	q.sizes[strings.Clone(key)] = size // the HTTP server reuses a request's strings
	return nil
}

func (q *quota) reserve(size int64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.used+size > q.limit {
		return false
	}
	q.used += size
	return true
}

// removed frees the room of a key's object, if it had one.
func (q *quota) removed(key string) {
	if q == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.used -= q.sizes[key]
	delete(q.sizes, key)
}

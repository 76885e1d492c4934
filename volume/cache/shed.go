package cache

import (
	"time"

	"golang.org/x/sys/unix"
)

// This file lets those who share the cache's disk take its room.

// countLife is how long BytesOn trusts a scan. Anybody may have deleted files since.
const countLife = time.Second

// BytesOn returns how much the cache has on the file system of a path.
func (c *Cache) BytesOn(path string) int64 {
	d := c.disk
	if d == nil || d.device != deviceOf(path) {
		return 0
	}
	d.space.Lock()
	defer d.space.Unlock()
	if time.Since(d.scannedAt) > countLife {
		if _, err := d.scan(); err != nil {
			return d.unlisted
		}
	}
	return max(0, d.used-d.writing)
}

// deviceOf returns 0 if the path cannot be found.
func deviceOf(path string) uint64 {
	var stat unix.Stat_t
	_ = unix.Stat(path, &stat)
	return uint64(stat.Dev)
}

// Shed frees so many bytes of the cache's disk, or all that the cache has.
func (c *Cache) Shed(bytes int64) {
	d := c.disk
	if d == nil {
		return
	}
	d.space.Lock()
	files, _ := d.scan() // if the directory is gone, only the ring takes room
	target := d.used - bytes
	ringIsTooLarge := len(files) == 0 || d.unlisted > target/2
	d.space.Unlock()
	if ringIsTooLarge {
		c.ring.empty()
	}
	d.space.Lock()
	defer d.space.Unlock()
	d.evict(files, target)
}

// empty forgets all chunks, and gives the ring's room back.
func (r *ring) empty() {
	r.placing.Lock()
	defer r.placing.Unlock()
	if r.size == 0 {
		return
	}
	r.writes.Wait()
	for _, chunk := range r.placed {
		chunk.evicted.Store(true)
		r.forget(chunk)
	}
	r.placed, r.next = nil, 0
	if err := r.file.Truncate(0); err != nil {
		return
	}
	r.disk.space.Lock()
	defer r.disk.space.Unlock()
	r.disk.unlisted -= r.size
	r.disk.used -= r.size
	r.size = 0
}

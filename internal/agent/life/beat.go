package life

import (
	"encoding/binary"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/dirs"
)

const beatFile = "beat"

// beatTimeout is the longest that a heartbeat waits for the disk.
const beatTimeout = 100 * time.Millisecond

// A beatCounter numbers the heartbeats of all lives of one state directory. Each number is on the disk before a heartbeat
// carries it. So if the catalog has heard a higher one than the disk has, this is a copy, and its original has run on.
type beatCounter struct {
	// dir stays the same directory if its disk is unmounted, so nothing is written to the empty mount point.
	dir    *os.Root
	saving sync.Mutex
	saved  atomic.Uint64
}

// openBeatCounter takes a missing file for 0, with which no earlier life that has counted is fenced.
func openBeatCounter(path string) (*beatCounter, error) {
	dir, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	c := &beatCounter{dir: dir}
	if data, err := dir.ReadFile(beatFile); err == nil && len(data) == 8 {
		c.saved.Store(binary.BigEndian.Uint64(data))
	}
	return c, nil
}

// next returns the number for a heartbeat. A disk that is full or slow must not silence the host, so that repeats the last number.
func (c *beatCounter) next() uint64 {
	if !c.saving.TryLock() {
		return c.saved.Load()
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer c.saving.Unlock()
		if c.save(c.saved.Load()+1) == nil {
			c.saved.Add(1)
		}
	}()
	select {
	case <-done:
	case <-time.After(beatTimeout):
	}
	return c.saved.Load()
}

// save writes in place, which needs no room on the disk, and only one flush.
func (c *beatCounter) save(beat uint64) error {
	file, err := c.dir.OpenFile(beatFile, os.O_WRONLY|os.O_CREATE|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	err = errors.Join(binary.Write(file, binary.BigEndian, beat), file.Close())
	if err == nil && beat == 1 {
		err = dirs.Sync(c.dir.Name())
	}
	return err
}

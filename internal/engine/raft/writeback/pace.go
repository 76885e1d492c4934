package writeback

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A paced job works for the time stint, and then sleeps for interval.
	stint, interval = time.Millisecond, 2 * time.Millisecond

	// Jobs run at full speed if a buffer has filled within hurryWithin, as in a bulk load, or if
	// hurrySublevels spills wait to be compacted.
	hurryWithin    = 2 * time.Second
	hurrySublevels = 10
)

// A Pacer spreads out one database's spills, flushes and compactions. Go has no
// priorities, so at full speed they take cores and disk from grants in bursts.
type Pacer struct {
	hurry atomic.Bool
}

// job returns a function that one goroutine should call often. It sleeps when the goroutine has
// worked for long enough.
func (p *Pacer) job() (pace func()) {
	began := time.Now()
	return func() {
		if time.Since(began) > stint && !p.hurry.Load() {
			time.Sleep(interval)
			began = time.Now()
		}
	}
}

// File paces whoever writes to a file.
func (p *Pacer) File(f vfs.File) vfs.File { return pacedFile{f, p.job()} }

type pacedFile struct {
	vfs.File
	pace func()
}

func (f pacedFile) Write(data []byte) (int, error) {
	f.pace()
	return f.File.Write(data)
}

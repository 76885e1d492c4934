package rows

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Whoever writes a pacedFile works for the time stint, and then sleeps for the time rest.
const stint, rest = time.Millisecond, 2 * time.Millisecond

// A pacedFile spreads out Pebble's compactions. Go has no priorities, so at full speed they take
// cores and disk from grants in bursts.
type pacedFile struct {
	vfs.File
	began time.Time
}

func (f *pacedFile) Write(data []byte) (int, error) {
	if time.Since(f.began) > stint {
		time.Sleep(rest)
		f.began = time.Now()
	}
	return f.File.Write(data)
}

package rows

import (
	"os"
	"syscall"
	"time"
)

// Closing a removed file frees all its blocks at once, and the logs' syncs wait for that: about 60 ms for 450 MB on ext4.
const shrinkStep, shrinkRest = 16 << 20, 5 * time.Millisecond

// shrink frees most of a durably removed file, a step at a time, until proceed fails. Closing the file frees whatever is left.
func shrink(removed *os.File, proceed func() error) {
	info, err := removed.Stat()
	if err != nil {
		return
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); !ok || stat.Nlink > 0 { // Somebody keeps it under another name.
		return
	}
	for size := info.Size() - shrinkStep; size > 0 && proceed() == nil; size -= shrinkStep {
		if err := removed.Truncate(size); err != nil {
			return
		}
		if err := removed.Sync(); err != nil {
			return
		}
		time.Sleep(shrinkRest)
	}
}

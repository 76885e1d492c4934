package vmm

import (
	"fmt"
	"os"
	"sync"
)

// A Watcher looks at a VMM's page tables again and again. It is safe for concurrent use.
type Watcher struct {
	PID   int
	Files Files

	mu sync.Mutex
	// found is from the last search, which reads thousands of areas if the VM shares its memory. Its pagemap is closed.
	found *mapping
}

// TouchedPages returns the numbers of the 4 KiB pages of the memory file that are in the page tables, in order.
func (w *Watcher) TouchedPages() ([]uint32, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.open(); err != nil {
		return nil, err
	}
	defer w.found.close()
	set, err := w.found.pages(touched)
	if err != nil {
		return nil, err
	}
	var pages []uint32
	for page := range set.all() {
		pages = append(pages, uint32(page))
	}
	return pages, nil
}

// open searches again only if the mapping's first area is gone.
func (w *Watcher) open() (err error) {
	if m := w.found; m != nil {
		if _, err := os.Lstat(fmt.Sprintf("/proc/%d/map_files/%x-%x", w.PID, m.start, m.firstEnd)); err == nil {
			return m.openPagemap()
		}
	}
	w.found, err = findMapping(w.PID, w.Files)
	return err
}

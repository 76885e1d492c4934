package tables

import "unsafe"

// trimAtOnce is how many pages Trim gives back while batches and reads wait.
const trimAtOnce = 64

// Trim gives up to limit bytes of Spare back to the system. New rows can still use them, more slowly.
func (t *Tables) Trim(limit int64) {
	for left := min(limit, t.Spare()); left >= trimAtOnce*pageSize; left -= trimAtOnce * pageSize {
		t.mu.Lock()
		t.rows.pool.trim(trimAtOnce)
		t.mu.Unlock()
	}
}

// trim begins with the pages that take will come to last.
func (p *pool) trim(pages int) {
	for end := min(p.trimmed+pages, len(p.free)); p.trimmed < end; p.trimmed++ {
		if id := p.free[p.trimmed]; id >= heapPages {
			whole := unsafe.Slice((*byte)(unsafe.Pointer(&p.allRegions()[(id-heapPages)/regionPages][0])), regionPages*pageSize)
			discardMemory(whole, int((id-heapPages)%regionPages)*pageSize, pageSize)
		}
	}
}

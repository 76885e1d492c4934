package volumefs

import (
	"maps"
	"sync"

	"github.com/tidemark/tidemark/internal/agent/volume"
)

// memoryReads has the reads of an image that have no answer yet.
type memoryReads struct {
	mu      sync.Mutex
	threads map[uint64]int // by the ID of the request
}

func (r *memoryReads) begin(request uint64, thread uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.threads == nil {
		r.threads = map[uint64]int{}
	}
	r.threads[request] = int(thread)
}

func (r *memoryReads) end(request uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.threads, request)
}

// MemoryReads returns the reads of a volume's memory file that have no answer yet, also those of its forks.
// It maps each request's ID to the thread that has made it.
func (fs *FS) MemoryReads(v *volume.Volume) map[uint64]int {
	if v.Mapped() == nil {
		return nil
	}
	i, exists := fs.node(nodeID(v.Mapped().ID(), "")).(*image)
	if !exists {
		return nil
	}
	i.reads.mu.Lock()
	defer i.reads.mu.Unlock()
	return maps.Clone(i.reads.threads)
}

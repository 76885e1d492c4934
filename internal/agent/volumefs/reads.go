package volumefs

import (
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/agent/volume"
)

// memoryReads has the reads of images and bases that have no answer yet.
type memoryReads struct {
	mu    sync.Mutex
	reads map[uint64]memoryRead // by the ID of the request
}

type memoryRead struct {
	node   uint64
	thread int
}

func (r *memoryReads) begin(request, node uint64, thread uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reads == nil {
		r.reads = map[uint64]memoryRead{}
	}
	r.reads[request] = memoryRead{node, int(thread)}
}

func (r *memoryReads) end(request uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.reads, request)
}

// MemoryReads returns the reads of a volume's memory file that have no answer yet, also those of its forks, and those
// that its relatives have made of their bases. It maps each request's ID to the thread that has made it.
func (fs *FS) MemoryReads(v *volume.Volume) map[uint64]int {
	if v.Mapped() == nil {
		return nil
	}
	nodes := append(fs.BaseInodes(v.Mapped()), ImageInode(v.Mapped()))
	threads := map[uint64]int{}
	fs.reads.mu.Lock()
	defer fs.reads.mu.Unlock()
	for request, read := range fs.reads.reads {
		if slices.Contains(nodes, read.node) {
			threads[request] = read.thread
		}
	}
	return threads
}

package agent

import (
	"sync"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/room"
)

// importRoom lets all imports together take half of the state disk's free room, since the running VMs' unsaved
// writes need that disk too. It counts unpacked bytes. Each of those may take a second one when it is packed.
// The cache counts as free, because it gives way.
type importRoom struct {
	mu sync.Mutex
	// Of the unpacked bytes, those of refused imports are leaving. They make no other import fail, so that one always ends.
	unpacked, leaving int64
}

// An importShare is one import's part of an importRoom.
type importShare struct {
	room *importRoom
	// alone is its files.ImportOptions.ScratchBudget. Passing that is final, so other imports must not lower it.
	alone int64
	// together limits the unpacked bytes of all imports.
	together          int64
	unpacked, leaving int64
}

func (r *importRoom) begin(disk *room.Disk) *importShare {
	r.mu.Lock()
	defer r.mu.Unlock()
	free := disk.Available()
	return &importShare{room: r, alone: max(free/2+r.unpacked, 1), together: (free + r.unpacked) / 4}
}

func (s *importShare) take(bytes int64) error {
	r := s.room
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.leaving > 0 || r.unpacked-r.leaving+bytes > s.together {
		r.leaving += s.unpacked - s.leaving
		s.leaving = s.unpacked
		return api.Errorf(api.Unavailable, "other imports on this host have the room that this one needs; repeat it once they have ended")
	}
	r.unpacked += bytes
	s.unpacked += bytes
	return nil
}

func (s *importShare) end() {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	s.room.unpacked -= s.unpacked
	s.room.leaving -= s.leaving
}

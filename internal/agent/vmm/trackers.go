package vmm

import (
	"sync"

	"github.com/tidemark/tidemark/internal/agent/volume"
)

// Trackers keeps the Tracker of each volume between its captures. A capture takes it out, and only one that
// succeeds puts it back. So no failure, of any kind, leaves a record behind. The zero value is ready for use.
type Trackers struct {
	mu   sync.Mutex
	kept map[*volume.Volume]keptTracker
}

type keptTracker struct {
	*Tracker
	process string
}

// Use calls capture with the Tracker that a volume's last capture has used, if that succeeded and was of the same
// process. Otherwise it gets a new one from start. Calls for one volume must not overlap.
func (s *Trackers) Use(v *volume.Volume, process string, start func() (*Tracker, error), capture func(*Tracker) error) (err error) {
	last := s.take(v)
	tracker := last.Tracker
	if last.process != process {
		last.close()
		tracker, err = start()
		if err != nil {
			return Untracked(err)
		}
	}
	if err := capture(tracker); err != nil {
		tracker.Close()
		return err
	}
	s.keep(v, keptTracker{tracker, process})
	return nil
}

// hasCaptured reports whether a volume's last capture was of a process, and has succeeded.
func (s *Trackers) hasCaptured(v *volume.Volume, process string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	kept := s.kept[v]
	return kept.process == process && kept.hasCaptured
}

// Forget drops a volume's Tracker, because the volume has been closed or somebody else has written to its memory.
func (s *Trackers) Forget(v *volume.Volume) { s.take(v).close() }

func (s *Trackers) take(v *volume.Volume) keptTracker {
	s.mu.Lock()
	defer s.mu.Unlock()
	kept := s.kept[v]
	delete(s.kept, v)
	return kept
}

func (s *Trackers) keep(v *volume.Volume, kept keptTracker) {
	s.mu.Lock()
	if s.kept == nil {
		s.kept = map[*volume.Volume]keptTracker{}
	}
	s.kept[v] = kept
	s.mu.Unlock()
	if isClosed := v.File(v.Mapped().Name()) == nil; isClosed {
		s.Forget(v)
	}
}

func (k keptTracker) close() {
	if k.Tracker != nil {
		k.Close()
	}
}

package collector

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// maxSuspects bounds the list. A reader that goes on failing reports its layer again.
	maxSuspects = 1024
	// A false report that has held saves up earns its layer a respite of respiteFactor times as long. Somebody who reports
	// each layer of the longest chain in turn then stops its saves for a quarter of the time, unless longestRespite applies.
	respiteFactor, longestRespite = 4 * schema.MaxDepth, time.Hour
	// maxRespites is how many layers can have one.
	maxRespites = 16 * maxSuspects
)

// A suspectQueue has one task, which alone changes the probes of its suspects.
type suspectQueue uint8

const (
	answering suspectQueue = iota
	silent                 // the store has left a try unanswered
	suspectQueues
)

// A suspect is a layer that a reader has failed to read.
type suspect struct {
	probe

	// The list's lock guards these.
	queue     suspectQueue
	stage     suspectStage
	failed    bool      // one of the node's own reads has failed too
	denied    bool      // the store has denied it, so it stays failed until the verdict
	heldSince time.Time // when it first held up a save, or zero
	readings  int       // how many have reached a verdict
}

// A report names the first reading of a suspect that begins after it.
type report struct {
	suspect *suspect // nil if the list was full
	reading int
}

type suspectStage uint8

const (
	reported suspectStage = iota
	beingRead
	reportedAgain // since the reading began, which may have passed the damage by then
	// A judged layer stays listed for one pause, so that repeated reports cannot keep the node reading.
	judged
)

// suspects lists the layers that readers have reported. Its zero value is ready for use.
type suspects struct {
	any atomic.Bool

	mu     sync.Mutex
	byID   map[ids.Layer]*suspect
	queues [suspectQueues][]*suspect
	added  [suspectQueues]task.Notifier // of a queue's first suspect only, so that more reports do not quicken the pace
	// Until its respite ends, a report alone holds up no save on a layer. Otherwise false reports could stop them for good.
	// Its reporter waits instead.
	respiteEnds map[ids.Layer]time.Time
}

func (s *suspects) newNotifier(q suspectQueue) task.Notifier {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.added[q] = task.NewNotifier()
	return s.added[q]
}

func (s *suspects) add(layer schema.Layer) report {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byID == nil {
		s.byID = map[ids.Layer]*suspect{}
		s.respiteEnds = map[ids.Layer]time.Time{}
	}
	l := s.byID[layer.ID]
	switch {
	case l == nil && len(s.byID) < maxSuspects:
		l = &suspect{probe: probe{layer: layer}}
		s.byID[layer.ID] = l
		s.any.Store(true)
		s.join(l, answering)
	case l == nil:
		return report{}
	case l.stage == beingRead:
		l.stage = reportedAgain
	case l.stage == judged:
		l.stage = reported
	}
	if l.stage == reportedAgain {
		return report{l, l.readings + 2}
	}
	return report{l, l.readings + 1}
}

// isHeeded reports whether a report has its verdict, or all saves on its layer wait for that.
// A reading that is under way may still end in a respite, so the report must be next.
func (s *suspects) isHeeded(r report) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := r.suspect
	if l.readings+1 != r.reading {
		return l.readings >= r.reading
	}
	return l.denied || !l.heldSince.IsZero() || !time.Now().Before(s.respiteEnds[l.layer.ID])
}

// join puts a suspect at the end of a queue that it was not in. The caller holds the lock.
func (s *suspects) join(l *suspect, q suspectQueue) {
	if len(s.queues[q]) == 0 {
		s.added[q].Notify()
	}
	l.queue = q
	s.queues[q] = append(s.queues[q], l)
}

// leave takes a suspect out of its queue. The caller holds the lock.
func (s *suspects) leave(l *suspect) {
	s.queues[l.queue] = slices.DeleteFunc(s.queues[l.queue], func(other *suspect) bool { return other == l })
}

func (s *suspects) has(id ids.Layer) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byID[id] != nil
}

func (s *suspects) holdsUpSaves(id ids.Layer) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.byID[id]
	if l == nil || l.stage == judged {
		return false
	}
	if now := time.Now(); l.heldSince.IsZero() && !now.Before(s.respiteEnds[id]) {
		l.heldSince = now
	}
	return l.failed || !l.heldSince.IsZero()
}

// beginTurn returns the suspect to read next, and the length of its queue. If that one has been judged, it also drops it.
// A suspect goes first if a save is waiting and the node has yet to begin reading it.
func (s *suspects) beginTurn(q suspectQueue) (_ *suspect, wasDropped bool, waiting int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queues[q]) == 0 {
		return nil, false, 0
	}
	urgent := slices.IndexFunc(s.queues[q], func(l *suspect) bool { return l.stage == reported && !l.heldSince.IsZero() })
	l := s.queues[q][max(urgent, 0)]
	switch l.stage {
	case judged:
		s.leave(l)
		delete(s.byID, l.layer.ID)
		s.any.Store(len(s.byID) > 0)
		return l, true, len(s.queues[q])
	case reported:
		l.stage = beingRead
	}
	return l, false, len(s.queues[q])
}

// endTurn notes what a suspect's reads have shown. It returns the length of the queue that the suspect was in.
func (s *suspects) endTurn(l *suspect, hasVerdict bool) (waiting int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	was, next := l.queue, answering
	l.denied = l.denials > 0
	switch {
	case hasVerdict:
		s.judge(l)
	case l.unanswered > 0:
		l.failed = true
		next = silent
	default:
		l.failed = l.denials > 0
	}
	s.leave(l)
	if next == was {
		s.queues[was] = append(s.queues[was], l)
	} else {
		s.join(l, next)
	}
	return len(s.queues[was])
}

// judge ends a reading. The caller holds the lock.
func (s *suspects) judge(l *suspect) {
	if l.intact && !l.heldSince.IsZero() {
		s.grantRespite(l.layer.ID, time.Since(l.heldSince))
	}
	stage := judged
	if l.stage == reportedAgain {
		stage = reported
	}
	*l = suspect{probe: probe{layer: l.layer}, queue: l.queue, stage: stage, readings: l.readings + 1}
}

func (s *suspects) grantRespite(id ids.Layer, held time.Duration) {
	now := time.Now()
	maps.DeleteFunc(s.respiteEnds, func(_ ids.Layer, ends time.Time) bool { return ends.Before(now) })
	if len(s.respiteEnds) < maxRespites {
		s.respiteEnds[id] = now.Add(respiteFactor * min(held, longestRespite/respiteFactor))
	}
}

package worker

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidemark/tidemark/lab/bench/forest"
)

// A snapshot is one that was loaded (old) or that this worker published (new).
type snapshot struct {
	id     string
	old    int // its number in the forest, or -1
	turn   int // when an old one is due for deletion, or -1 for never
	parent *snapshot
	layers []forest.Layer // a new one's own
	born   time.Time

	// The rest is for new snapshots, and guarded by the population's lock.
	slot     int // in population.fresh
	due      bool
	deletion progress
	// refs counts what keeps its layers: itself, pins, and new snapshots on top.
	refs, pins int
	watched    *object // if it is in the sample
}

// A progress says how far a release or a deletion has come.
type progress int32

const (
	unsent progress = iota
	sent
	acknowledged
)

// A population is the snapshots that one worker may pin. Apart from the templates, no other worker
// pins or deletes them. That is how the worker knows the right answer to every call without asking
// anybody.
type population struct {
	forest    *forest.Forest
	order     forest.Order
	templates []*snapshot
	// Its old snapshots are at first, first+stride, ... of the order.
	first, stride, turns int

	mu       sync.Mutex
	zipf     *rand.Zipf
	deleted  int         // how many turns have come
	fresh    []*snapshot // new and not deleted
	doomed   []*snapshot // oldest first
	lastPins []*snapshot // to be deleted as the next pins are sent
	owed     int         // how far deletions lag behind publishes
}

func newPopulation(f *forest.Forest, first, stride int) *population {
	p := &population{
		forest: f, order: f.Order(), first: first, stride: stride,
		turns: max(0, (f.Snapshots()-first+stride-1)/stride),
		zipf:  rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), templateZipf, 1, uint64(f.Templates()-1)),
	}
	for rank := range f.Templates() {
		p.templates = append(p.templates, p.loaded(f.Template(rank), -1))
	}
	return p
}

func (p *population) loaded(number, turn int) *snapshot {
	return &snapshot{id: p.forest.ID(number).String(), old: number, turn: turn}
}

func (p *population) atTurn(turn int) *snapshot {
	number := p.order.At(p.first + turn*p.stride)
	if p.forest.IsTemplate(number) {
		turn = -1
	}
	return p.loaded(number, turn)
}

func (p *population) chain(s *snapshot) []forest.Layer {
	switch {
	case s == nil:
		return nil
	case s.old >= 0:
		return p.forest.Chain(s.old)
	}
	return append(p.chain(s.parent), s.layers...)
}

// A choice says why a snapshot was picked.
type choice int

const (
	popular choice = iota
	hot
	spread
	lastPin // the caller must delete it
)

// pick chooses a snapshot to pin. The caller must unpin it in the end.
func (p *population) pick() (s *snapshot, why choice) {
	p.mu.Lock()
	defer p.mu.Unlock()
	old := p.turns - p.deleted
	if chance(templateShare) || old+len(p.fresh) == 0 {
		return p.templates[p.zipf.Uint64()], popular
	}
	if len(p.lastPins) > 0 {
		s = p.lastPins[0]
		why = lastPin
		p.lastPins = p.lastPins[1:]
	} else if i := rand.IntN(old + len(p.fresh)); i < old {
		return p.atTurn(p.deleted + i), spread
	} else {
		s = p.fresh[i-old]
		why = spread
	}
	s.refs++
	s.pins++
	return s, why
}

// template chooses one of the templates, by its popularity.
func (p *population) template() *snapshot {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.templates[p.zipf.Uint64()]
}

// unpin undoes pick, and returns the watched objects that became garbage.
func (p *population) unpin(s *snapshot) []*object {
	if s.old >= 0 {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	s.pins--
	return drop(s)
}

// drop takes away one reference, and those that the layers held in their turn.
func drop(s *snapshot) (garbage []*object) {
	for ; s != nil && s.old < 0; s = s.parent {
		s.refs--
		if s.refs > 0 {
			break
		}
		if s.watched != nil {
			garbage = append(garbage, s.watched)
		}
	}
	return garbage
}

// add records a new snapshot, whose parent the caller still has pinned. If doom is set, or no
// loaded snapshot is left, the new one will be deleted soon. Otherwise add returns a loaded
// snapshot, which the caller deletes in its place.
func (p *population) add(s *snapshot, doom bool) (old *snapshot) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s.refs = 1
	s.slot = len(p.fresh)
	p.fresh = append(p.fresh, s)
	if s.parent != nil && s.parent.old < 0 {
		s.parent.refs++
	}
	for !doom && p.deleted < p.turns {
		p.deleted++
		if old := p.atTurn(p.deleted - 1); old.turn >= 0 {
			return old
		}
	}
	p.doomed = append(p.doomed, s)
	p.owed++
	return nil
}

// claim marks a doomed snapshot as due, and reports whether the caller is to
// delete it. A few are left to the next pin instead.
func (p *population) claim(s *snapshot) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if s.due {
		return false
	}
	s.due = true
	p.owed--
	for len(p.doomed) > 0 && p.doomed[0].due {
		p.doomed[0] = nil
		p.doomed = p.doomed[1:]
	}
	if chance(lastPinShare) {
		p.lastPins = append(p.lastPins, s)
		return false
	}
	return true
}

// overdue returns the oldest doomed snapshot, if deletions lag and it is old enough.
func (p *population) overdue(minAge time.Duration) *snapshot {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.owed > 0 && len(p.doomed) > 0 && time.Since(p.doomed[0].born) >= minAge {
		return p.doomed[0]
	}
	return nil
}

// forgive resets the count of deletions that lag behind publishes.
func (p *population) forgive() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.owed = 0
}

// beginDelete takes a new snapshot out of those that are pinned, and reports
// whether it is held.
func (p *population) beginDelete(s *snapshot) (held bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := p.fresh[len(p.fresh)-1]
	p.fresh[s.slot] = last
	last.slot = s.slot
	p.fresh = p.fresh[:len(p.fresh)-1]
	s.deletion = sent
	return s.pins > 0
}

// endDelete returns the watched objects that became garbage.
func (p *population) endDelete(s *snapshot) []*object {
	p.mu.Lock()
	defer p.mu.Unlock()
	s.deletion = acknowledged
	return drop(s)
}

// deletion says how far a snapshot's deletion has come. For an old one it does
// not tell sent from acknowledged.
func (p *population) deletion(s *snapshot) progress {
	p.mu.Lock()
	defer p.mu.Unlock()
	if s.old >= 0 && 0 <= s.turn && s.turn < p.deleted {
		return sent
	}
	return s.deletion
}

// leftovers returns the IDs of the doomed snapshots that are not yet deleted.
func (p *population) leftovers() (list []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.fresh {
		if s.due && s.deletion == unsent {
			list = append(list, s.id)
		}
	}
	for _, s := range p.doomed {
		if !s.due {
			list = append(list, s.id)
		}
	}
	return list
}

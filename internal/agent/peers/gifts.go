package peers

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/volume/cache"
)

// A host remembers who has sent which bytes. So it knows what to verify before it passes them on, and whom to blame.

// A gift is some bytes of one stripe that a peer has sent.
type gift struct {
	from       *peer
	start, end int64
	// isChecked says that this host has verified the chunks that lie wholly within the gift.
	isChecked bool
}

func (g *gift) overlaps(start, end int64) bool { return g.start < end && start < g.end }

func (s *Swarm) noteGift(g *group, from *peer, offset, length int64) {
	s.fetched.Add(length)
	s.mu.Lock()
	defer s.mu.Unlock()
	stripe, given := offset/cache.StripeSize, &gift{from: from, start: offset, end: offset + length}
	isReplaced := func(old *gift) bool { return given.start <= old.start && old.end <= given.end }
	g.gifts[stripe] = append(slices.DeleteFunc(g.gifts[stripe], isReplaced), given)
}

// Suspect implements cache.Peers. A relay cannot verify a chunk of which it sends only a part, so it is blamed less for that.
func (s *Swarm) Suspect(layer string, offset, length int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	g, end := s.groups[layer], offset+length
	for stripe := offset / cache.StripeSize; g != nil && stripe*cache.StripeSize < end; stripe++ {
		for _, given := range g.gifts[stripe] {
			if given.start <= offset && end <= given.end {
				s.setAside(given.from, wrongPause, errWrong)
			} else if given.overlaps(offset, end) {
				s.setAside(given.from, silentPause, errWrong)
			}
		}
	}
}

// vouch verifies bytes that are about to be sent, if a peer has given them, and replaces wrong ones by the store's.
// Otherwise one liar would get honest hosts set aside. A host that has closed the layer lacks its index, and verifies nothing.
func (s *Swarm) vouch(ctx context.Context, g *group, data []byte, offset int64) error {
	end := offset + int64(len(data))
	s.mu.Lock()
	source := g.source()
	unchecked := slices.DeleteFunc(slices.Clone(g.gifts[offset/cache.StripeSize]), func(given *gift) bool {
		return given.isChecked || !given.overlaps(offset, end)
	})
	s.mu.Unlock()
	if source == nil || len(unchecked) == 0 {
		return nil
	}
	isChecked, err := source.Vouch(ctx, g.placeIn(source), data, offset)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, given := range unchecked {
		given.isChecked = given.isChecked || isChecked && offset <= given.start && given.end <= end
	}
	return err
}

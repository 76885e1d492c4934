package schema

import "github.com/tidemark/tidemark/internal/ids"

// A Sizer adds up the sizes of many chains, and reads the layers that they share only once. The zero value is ready.
type Sizer struct {
	known map[ids.Layer]int64 // the size of each layer's chain
	chain []Entry
}

// Measure returns the size and the depth of the chain that ends in a referenced layer. The view fails as it does in Chain.
func (s *Sizer) Measure(v *View, head ids.Layer) (size int64, depth int) {
	if s.known == nil {
		s.known = map[ids.Layer]int64{}
	}
	unread := 0
	s.chain = v.walkChain(s.chain[:0], head, func(value []byte) []byte {
		next := v.walk.addToChain(value)
		above, known := s.known[v.walk.at]
		if next == nil || !known {
			return next
		}
		size = above
		unread = v.walk.left
		v.walk.left = 0
		return nil
	})
	if v.err != nil {
		return 0, 0
	}
	for i := unread; i < len(s.chain); i++ {
		size += s.chain[i].Spec.Size
		s.known[s.chain[i].ID] = size
	}
	return size, len(s.chain)
}

package cache

import (
	"errors"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/layer"
)

// maxDoubts bounds the layers in doubt. A gateway with no backend can deny all that a host reads.
const maxDoubts = 1024

var signsOfDamage = []error{layer.ErrCorrupt, client.ErrCorrupt, client.ErrMissing}

func isSignOfDamage(err error) bool {
	return slices.ContainsFunc(signsOfDamage, func(sign error) bool { return errors.Is(err, sign) })
}

// doubts has the layers of which the store has denied some bytes, or has given wrong ones. A read that
// succeeds later ends no doubt, because it may be of other bytes. A needless doubt costs only space.
type doubts struct {
	mu     sync.Mutex
	layers []objectID // oldest first
}

// note takes the error of a read from the store.
func (d *doubts) note(id objectID, err error) {
	if !isSignOfDamage(err) {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if slices.Contains(d.layers, id) {
		return
	}
	d.layers = append(d.layers, id)
	if len(d.layers) > maxDoubts {
		d.layers = d.layers[1:]
	}
}

// Doubts implements layer.DoubtingSource.
func (s *Source) Doubts(i int) bool {
	d := &s.cache.doubts
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Contains(d.layers, s.objects[i].id)
}

package shard

import (
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Many chains are read together in much less time than one by one (journal/searching-together.md). So a call
// orders its chain when it is decided, and the first call that needs its own reads all that are on order.
// A chain never changes, so it does not matter when it is read.

const chainsInABatch = 32

// A chainOrder is a chain that a call will need.
type chainOrder struct {
	head    ids.Layer
	batch   *chainBatch
	entries []schema.Entry // nobody may change them
}

type chainBatch struct {
	orders []*chainOrder // nil once a call has begun to read them
	read   atomic.Bool
}

// chainOrders has the chains that a shard's calls have ordered. The zero value is ready.
type chainOrders struct {
	mu   sync.Mutex
	open *chainBatch
	// uploads has the chains under the latest uploads, for their publishes, by the serials of the uploads' heads.
	uploads [1024]atomic.Pointer[upload]
}

type upload struct {
	head ids.Layer
	base *chainOrder
}

// order takes a layer of this shard.
func (o *chainOrders) order(head ids.Layer) *chainOrder {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.open == nil || len(o.open.orders) == chainsInABatch {
		o.open = &chainBatch{orders: make([]*chainOrder, 0, chainsInABatch)}
	}
	order := &chainOrder{head: head, batch: o.open}
	o.open.orders = append(o.open.orders, order)
	return order
}

// take returns a batch's orders to the first caller, and none to the others.
func (o *chainOrders) take(b *chainBatch) []*chainOrder {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.open == b {
		o.open = nil
	}
	orders := b.orders
	b.orders = nil
	return orders
}

// orderedChain returns the chain of an order, which may be nil. It waits for no other call, and
// reports no failure. So if it returns nil, the caller reads the chain by itself.
func (s *Shard) orderedChain(order *chainOrder) []schema.Entry {
	if order == nil {
		return nil
	}
	if order.batch.read.Load() {
		return order.entries
	}
	orders := s.chains.take(order.batch)
	if orders == nil {
		return nil
	}
	heads := make([]ids.Layer, 0, chainsInABatch)
	for _, o := range orders {
		heads = append(heads, o.head)
	}
	for i, entries := range s.Arbiter.Committed().Chains(heads) {
		orders[i].entries = entries
	}
	order.batch.read.Store(true)
	return order.entries
}

// noteUpload records that the layers up to a head were added on this shard, on top of an ordered chain.
func (o *chainOrders) noteUpload(head ids.Layer, base *chainOrder) {
	schema.Slot(o.uploads[:], head.Serial).Store(&upload{head, base})
}

// underUpload returns the base that noteUpload was given, or nil if that is forgotten.
func (o *chainOrders) underUpload(head ids.Layer) *chainOrder {
	slot := schema.Slot(o.uploads[:], head.Serial)
	u := slot.Load()
	if u == nil || u.head != head {
		return nil
	}
	slot.CompareAndSwap(u, nil)
	return u.base
}

package volume

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/api"
)

// A hold on a chain keeps all its layers. So a volume can go back to a chain's first layers with no request.

// prefix returns a chain of some of c's first layers, which uses c's hold.
func (c *chain) prefix(record chainRecord) *chain {
	p := c.holds.newChain(record)
	p.whole, p.inherited = c, c.inherited
	c.Retain()
	return p
}

// holder returns the chain that has c's hold.
func (c *chain) holder() *chain {
	if c.whole != nil {
		return c.whole
	}
	return c
}

// upTo returns the chain that ends in one of c's layers, or nil if c has no such layer. The caller must release it.
func (c *chain) upTo(ctx context.Context, head string) (*chain, error) {
	whole := c.holder()
	depth := 1 + slices.IndexFunc(whole.record.Layers, func(l *api.Layer) bool { return l.Id == head })
	switch depth {
	case 0:
		return nil, nil
	case c.depth():
		c.Retain()
		return c, nil
	case whole.depth():
		whole.Retain()
		return whole, nil
	}
	indexes, err := whole.indexes(ctx)
	if err != nil {
		return nil, err
	}
	p := whole.prefix(chainRecord{Layers: whole.record.Layers[:depth:depth], Key: indexes.Key(depth - 1).Bytes(), Sizes: map[string]int64{}, Within: &whole.record})
	if err := p.readSizes(ctx, (*chain).open); err != nil {
		p.Release()
		return nil, err
	}
	return p, nil
}

// isHeld reports whether nothing is known against the chain's hold.
func (c *chain) isHeld() bool { return c.problem() == nil && !c.atRisk() && !c.standing().Ended }

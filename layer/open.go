package layer

import (
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"
)

// OpenOptions may be empty.
type OpenOptions struct {
	// Key is that of the chain's head, if it is encrypted. The default is that of a KeyedSource.
	Key *Key
	// IndexBudget bounds the memory for the chain's indexes. The default is DefaultIndexBudget.
	IndexBudget int64
	// Pool, if set, has the indexes that other chains have decoded.
	//
	// Chains then share their common ancestors' indexes, and have one bound on their memory. That gain was not
	// measured. It is off because a pool must outlive its chains, and refuses new ones when it is full. Set it if
	// one process opens many chains. See journal/bugs/other-volumes-indexes-failed-a-running-disk.md.
	Pool *IndexPool
	// Required says that the caller depends on the chain already, so Pool counts it but never refuses it.
	//
	// Other chains then cannot make this one fail, which is not a gain that was measured. It is off because it
	// lets the pool pass its bound. Set it only to open again a chain that is in use. The same journal entry
	// covers it.
	Required bool
}

// Open is OpenWith with no options.
func Open(ctx context.Context, source Source) (*Chain, error) {
	return OpenWith(ctx, source, OpenOptions{})
}

// OpenWith fetches the indexes of all layers at once, with one read for each.
func OpenWith(ctx context.Context, source Source, o OpenOptions) (*Chain, error) {
	o.Key = cmp.Or(o.Key, KeyOf(source))
	op := newOpener(source, o)
	release, err := op.claim.awaitRoomToRead(ctx, source.Chain())
	if err != nil {
		return nil, err
	}
	defer release()
	group, ctx := errgroup.WithContext(ctx)
	for i := range op.chain.indexes {
		group.Go(func() error { return op.load(ctx, i) })
	}
	err = group.Wait()
	if err != nil {
		return nil, err
	}
	op.chain.assemble()
	return op.chain, nil
}

// Extend returns the chain of source, and makes no request. The last layer of
// source must be the object, and the others must be the first layers of c. So
// the object may lie on the head of c, or be a merge of its top layers. The pool never refuses it.
func (c *Chain) Extend(source Source, object *Object) (*Chain, error) {
	layers := source.Chain()
	kept := len(layers) - 1
	if kept < 0 || layers[kept].Spec.Kind != object.Kind {
		return nil, errors.New("the new chain does not end with the new layer")
	}
	if kept > c.Depth() || kept > 0 && c.source.Chain()[kept-1].Id != layers[kept-1].Id {
		return nil, fmt.Errorf("layer %s does not lie on this chain", layers[kept].Id)
	}
	o := c.options
	o.Key = object.Key
	o.Required = true
	op := newOpener(source, o)
	op.built = object
	copy(op.chain.indexes, c.indexes[:kept])
	op.budget.spent.Store(c.IndexCost(kept))
	err := op.load(context.Background(), kept)
	if err != nil {
		return nil, err
	}
	op.chain.assemble()
	op.chain.indexes[kept].confirmed.addAll()
	op.chain.rememberLastLayer(object.sums)
	return op.chain, nil
}

// An opener loads the indexes of one chain.
type opener struct {
	chain      *Chain
	budget     budget
	claim      claim
	headLoaded chan struct{} // closed once the head's index, which has the other layers' keys, is loaded
	built      *Object       // if set, the head's tail is read from this and not from the source
}

func newOpener(source Source, o OpenOptions) *opener {
	return &opener{
		chain:      &Chain{source: source, options: o, indexes: make([]*index, len(source.Chain()))},
		budget:     budget{limit: cmp.Or(o.IndexBudget, DefaultIndexBudget)},
		claim:      claim{pool: o.Pool, layers: source.Chain(), required: o.Required},
		headLoaded: make(chan struct{}),
	}
}

// load puts the index of layer i into the chain.
func (op *opener) load(ctx context.Context, i int) error {
	c := op.chain
	x := c.options.Pool.find(c.source.Chain()[i])
	var err error
	if x == nil {
		x, err = op.read(ctx, i)
	} else {
		err = c.blame(i, op.budget.charge(x.cost()))
	}
	if err != nil {
		return err
	}
	// Check the key even if the index came from the pool. Otherwise a caller without the key could
	// read the layer.
	key, err := op.key(ctx, i, x.descriptor)
	if err != nil {
		return err
	}
	if key != nil && subtle.ConstantTimeCompare(key[:], x.key[:]) != 1 {
		return c.blame(i, ErrKey)
	}
	err = x.checkTargets(func(depth int) string { return c.source.Chain()[depth].Spec.Kind })
	if err != nil {
		return c.blame(i, err)
	}
	c.indexes[i] = x
	if i == c.Depth()-1 {
		close(op.headLoaded)
	}
	return nil
}

// read fetches and decodes an index, and charges the chain's budget for it.
func (op *opener) read(ctx context.Context, i int) (*index, error) {
	c := op.chain
	l := c.source.Chain()[i]
	d, err := parseKind(l.Spec.Kind)
	if err != nil {
		return nil, c.blame(i, err)
	}
	tail, err := op.readTail(ctx, i, d)
	if err != nil {
		return nil, err
	}
	key, err := op.key(ctx, i, d)
	if err != nil {
		return nil, err
	}
	fresh := &index{descriptor: d, crypter: newCrypter(key), depth: i}
	x, err := op.claim.findOrAdd(l, i, func(chargePool func(int64) error) (*index, error) {
		err := chargePool(d.tailSize)
		if err != nil {
			return nil, err
		}
		err = fresh.decodeTail(tail, l.Spec.Size, func(bytes int64) error {
			return cmp.Or(op.budget.charge(bytes), chargePool(bytes))
		})
		if err != nil {
			return nil, err
		}
		return fresh, chargePool(fresh.repeats)
	})
	if err == nil && x != fresh {
		err = op.budget.charge(x.cost() - d.tailSize)
	}
	return x, c.blame(i, err)
}

func (op *opener) readTail(ctx context.Context, i int, d descriptor) ([]byte, error) {
	c := op.chain
	size := c.source.Chain()[i].Spec.Size
	if d.tailSize > maxTail || d.sumsSize()+d.tailSize > size { // the pool has made no room for the latter; see Sections
		return nil, c.blame(i, corrupt("its index is too long"))
	}
	err := op.budget.charge(d.tailSize)
	if err != nil {
		return nil, c.blame(i, err)
	}
	tail := make([]byte, d.tailSize)
	if op.built != nil {
		_, err = op.built.ReadAt(tail, op.built.Size-d.tailSize)
		return tail, err
	}
	return tail, c.readTail(ctx, i, d, tail)
}

func (c *Chain) readTail(ctx context.Context, i int, d descriptor, tail []byte) error {
	return c.readVerified(ctx, i, tail, c.source.Chain()[i].Spec.Size-d.tailSize, func() error {
		if SumOf(tail) != d.tailSum {
			return corrupt("its index does not match its checksum")
		}
		return nil
	})
}

// key returns the key of layer i, or nil if the layer is not encrypted.
func (op *opener) key(ctx context.Context, i int, d descriptor) (*Key, error) {
	c := op.chain
	if !d.encrypted {
		return nil, nil
	}
	if c.options.Key == nil {
		return nil, c.blame(i, ErrKey)
	}
	if i == c.Depth()-1 {
		return c.options.Key, nil
	}
	select {
	case <-op.headLoaded:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	head := c.indexes[c.Depth()-1]
	if !head.encrypted {
		return nil, c.blame(i, ErrKey)
	}
	return &head.ancestors[i], nil
}

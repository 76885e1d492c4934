package schema

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// A walk goes from a layer up to its root, or to a link. Every pin and every publish takes one, so it
// decodes only what it needs of each row, and allocates nothing for it (journal/lean-rules.md).
type walk struct {
	at        ids.Layer // the row that comes next
	left      int       // how many more rows it may read
	key       [9]byte
	damaged   bool
	published int64
	chain     []Entry // its first left entries have yet to be filled
}

// follow takes the steps of the view's walk.
func (v *View) follow(step func(value []byte) (next []byte)) {
	if v.err != nil {
		return
	}
	_, err := v.quick.Follow(v.walk.goTo(v.walk.at.Serial), step)
	v.Fail(err)
	if v.walk.damaged {
		v.FailDamaged(LayerKey(v.walk.at.Serial))
	}
}

// goTo returns the key of the next row, or nil at the end.
func (w *walk) goTo(serial uint64) []byte {
	if serial == 0 || w.left == 0 {
		return nil
	}
	w.at.Serial = serial
	return Key(w.key[:0]).Tag(TableLayer).Serial(serial)
}

// Chain reads the chain that ends in a referenced layer, root first.
func (v *View) Chain(head ids.Layer) []Entry { return v.AppendChain(nil, head) }

// AppendChain is Chain into the caller's buffer.
func (v *View) AppendChain(buffer []Entry, head ids.Layer) []Entry {
	return v.walkChain(buffer, head, v.walk.addToChain)
}

// walkChain takes a step that calls addToChain.
func (v *View) walkChain(buffer []Entry, head ids.Layer, step func(value []byte) (next []byte)) []Entry {
	var p place
	data, found := v.read(LayerKey(head.Serial))
	if found {
		p.read(&codec{data: data, reading: true}, head.Serial)
	}
	if !p.state.Usable() {
		v.Fail(fmt.Errorf("the chain of %v is gone", head))
		return buffer
	}
	start := len(buffer)
	buffer = append(buffer, make([]Entry, p.depth)...)
	v.walk = walk{at: v.LayerID(head.Serial), left: int(p.depth), chain: buffer[start:]}
	v.follow(step)
	if v.walk.left > 0 {
		v.Fail(fmt.Errorf("a chain is broken at %v", v.walk.at))
	}
	v.walk.chain = nil
	return buffer
}

// Chains is Chain for many heads, and is several times as quick for each. They need not be referenced.
// A chain that cannot be read is nil, and only Chain says why.
func (v *View) Chains(heads []ids.Layer) [][]Entry {
	walks := make([]walk, len(heads))
	keys := make([][]byte, len(heads))
	for i, head := range heads {
		walks[i] = walk{at: v.LayerID(0), left: MaxDepth}
		keys[i] = walks[i].goTo(head.Serial)
	}
	v.Fail(engine.FollowAll(v.Reader, keys, func(i int, value []byte) []byte {
		w := &walks[i]
		if w.chain == nil {
			var p place
			p.read(&codec{data: value, reading: true}, w.at.Serial)
			w.left = int(p.depth)
			w.chain = make([]Entry, p.depth)
		}
		return w.addToChain(value)
	}))
	chains := make([][]Entry, len(heads))
	for i := range walks {
		w := &walks[i]
		isWhole := w.left == 0 && len(w.chain) > 0
		if isWhole && !w.damaged && v.err == nil {
			chains[i] = w.chain
		}
	}
	return chains
}

func (w *walk) addToChain(value []byte) (next []byte) {
	c := codec{data: value, reading: true}
	var p place
	p.read(&c, w.at.Serial)
	w.damaged = c.damaged
	if !p.state.Usable() || int(p.depth) != max(w.left, 1) {
		return nil
	}
	if p.isLink { // It has copies of every layer above it, and its depth is that of its parent.
		copies := codec{data: p.copies, reading: true}
		codeCopies(&copies, w.at, w.chain[:w.left])
		w.damaged = !copies.intact()
		w.left = 0
		return nil
	}
	w.left--
	e := &w.chain[w.left]
	e.ID = w.at
	if below := w.chain[w.left+1:]; len(below) > 0 {
		e.Spec.Kind = below[0].Spec.Kind // Decoding keeps it if it is right.
	}
	e.Spec.fields(&c)
	w.damaged = c.damaged
	if w.damaged {
		return nil
	}
	return w.goTo(p.parentRow)
}

// LastPublished returns the creation time of the latest snapshot of a layer or of any of its
// ancestors, since an ancestor can be published again. Deleted snapshots count.
// It returns 0 if there is no such snapshot.
func (v *View) LastPublished(serial uint64) int64 {
	v.walk = walk{at: v.LayerID(serial), left: MaxDepth + 1}
	v.follow(v.walk.notePublished)
	return v.walk.published
}

func (w *walk) notePublished(value []byte) (next []byte) {
	c := codec{data: value, reading: true}
	var p place
	p.read(&c, w.at.Serial)
	w.damaged = c.damaged
	if w.damaged {
		return nil
	}
	w.published = max(w.published, p.published)
	w.left--
	return w.goTo(p.parentRow)
}

// A place is what a Layer's row has before its Spec.
type place struct {
	state     LayerState
	isLink    bool
	depth     uint8
	published int64
	parentRow uint64
	copies    []byte // part of the row
}

// These are the flags of a layer's row.
const linkFlag, childFlag, foreignFlag, copiesFlag, skipsFlag, publishedFlag = 1 << 0, 1 << 3, 1 << 4, 1 << 5, 1 << 6, 1 << 7

// readUsual is read for a layer whose parent is on its own shard, with no calls. It does nothing for any other row.
func (p *place) readUsual(c *codec, serial uint64) bool {
	const longest = 4 + 8 + 1 + 8
	data := c.data
	if len(data) < longest || data[1]&(linkFlag|childFlag|foreignFlag|copiesFlag|skipsFlag) != childFlag {
		return false
	}
	depth, at := data[2], 3
	var published uint64
	if data[1]&publishedFlag != 0 { // The flags have a second byte.
		word, size := cutUvarint(data[4:])
		if data[2] != 1 || size > 8 {
			return false
		}
		published = joinUvarint(word)
		depth, at = data[3], 4+size
	}
	distance, size := cutUvarint(data[at:])
	if size > 8 || data[0]|depth >= 0x80 {
		return false
	}
	p.state = LayerState(data[0])
	p.depth = depth
	p.published = int64(published)
	p.parentRow = serial - joinUvarint(distance)
	c.data = data[at+size:]
	return true
}

// read follows the beginning of Layer.fields, as TestAPlaceIsTheStartOfALayer checks.
func (p *place) read(c *codec, serial uint64) {
	if done := p.readUsual(c, serial); done {
		return
	}
	p.state = LayerState(c.uvarint())
	flags := c.uvarint()
	p.isLink = flags&linkFlag != 0
	p.depth = uint8(c.uvarint())
	if flags&publishedFlag != 0 {
		p.published = int64(c.uvarint())
	}
	if flags&childFlag != 0 {
		p.parentRow = serial - c.uvarint()
	}
	if flags&skipsFlag != 0 {
		c.uvarint()
	}
	if flags&copiesFlag != 0 {
		p.copies = c.take(c.uvarint())
	}
	if flags&foreignFlag != 0 {
		layerID(new(ids.Layer), c)
	}
}

package ext4

import (
	"maps"
	"slices"
	"strings"
)

const (
	maxName  = 255
	maxLinks = 65000
	maxDepth = 2048 // no path of 4,096 bytes leads deeper
)

// An Entry is a name in a directory, or the root.
type Entry struct {
	// Notes are the caller's own.
	Notes [3]int32

	name   string
	node   *node
	parent *Entry
	block  int // the one of its parent's blocks that lists it
}

type directory struct {
	entries map[string]*Entry
	parent  uint32
	depth   int
	used    []int // bytes in each block
	vacated int   // the block from which an entry was last removed
}

// Type returns the type of the entry's file.
func (e *Entry) Type() Type { return e.node.kind() }

// Target returns where a symbolic link leads.
func (e *Entry) Target() string { return e.node.target }

// Parent returns the entry's directory. The root is its own parent.
func (e *Entry) Parent() *Entry { return e.parent }

// Child returns an entry of a directory, or nil.
func (e *Entry) Child(name string) *Entry { return e.node.dir.entries[name] }

// Children returns a directory's entries, sorted by name.
func (e *Entry) Children() []*Entry { return e.node.dir.sorted() }

func (d *directory) sorted() []*Entry {
	return slices.SortedFunc(maps.Values(d.entries), func(a, b *Entry) int { return strings.Compare(a.name, b.name) })
}

// Mkdir adds a directory.
func (b *Builder) Mkdir(dir *Entry, name string, a Attributes) (*Entry, error) {
	e, err := b.create(dir, name, Directory, a)
	if err != nil {
		return nil, err
	}
	e.node.links++ // for "."
	return e, b.beginDirectory(e.node, dir.node)
}

func (b *Builder) beginDirectory(n, parent *node) error {
	const directoryCost = 384
	if err := b.charge(directoryCost); err != nil {
		return err
	}
	n.dir = &directory{entries: map[string]*Entry{}, parent: parent.number}
	n.dir.depth = parent.dir.depth + 1
	if n.dir.depth > maxDepth {
		return unsupported("directories are nested more than %d deep", maxDepth)
	}
	if err := b.grow(n); err != nil {
		return err
	}
	n.dir.used[0] = recordSize(".") + recordSize("..")
	b.dirtyDirs[n.number] = n
	return b.countLink(parent)
}

func (b *Builder) countLink(n *node) error {
	if n.links == maxLinks {
		return unsupported("a file has more than %d links, or a directory that many subdirectories", maxLinks)
	}
	n.links++
	b.touch(n)
	return nil
}

// grow gives a directory one more block.
func (b *Builder) grow(n *node) error {
	run, err := b.allocate(1)
	if err != nil {
		return err
	}
	n.runs = appendRun(n.runs, run)
	n.size += BlockSize
	n.dir.used = append(n.dir.used, 0)
	n.hasExtents = false // until the next Flush
	return nil
}

// Link gives a file another name.
func (b *Builder) Link(dir *Entry, name string, to *Entry) (*Entry, error) {
	if to.Type() == Directory || to.node.links == 0 {
		return nil, unsupported("a hard link leads to a directory, or to a file that has been removed")
	}
	return b.addEntry(dir, name, to.node)
}

func (b *Builder) addEntry(dir *Entry, name string, n *node) (*Entry, error) {
	const entryCost = 96
	switch {
	case len(name) > maxName:
		return nil, unsupported("a name has more than %d bytes", maxName)
	case name == "", name == ".", name == "..", strings.ContainsAny(name, "/\x00"), dir.Child(name) != nil:
		return nil, unsupported("the name %q is impossible, or taken", name)
	}
	if err := b.charge(entryCost + len(name)); err != nil {
		return nil, err
	}
	d := dir.node.dir
	block := d.vacated
	if d.used[block]+recordSize(name) > BlockSize {
		block = len(d.used) - 1
	}
	if d.used[block]+recordSize(name) > BlockSize {
		if err := b.grow(dir.node); err != nil {
			return nil, err
		}
		block++
	}
	e := &Entry{name: strings.Clone(name), node: n, parent: dir, block: block}
	d.entries[e.name] = e
	d.used[block] += recordSize(name)
	b.dirtyDirs[dir.node.number] = dir.node
	return e, b.countLink(n)
}

// Remove removes an entry other than the root, and all that is below it.
func (b *Builder) Remove(e *Entry) error {
	n := e.node
	parent := e.parent.node
	delete(parent.dir.entries, e.name)
	parent.dir.used[e.block] -= recordSize(e.name)
	parent.dir.vacated = e.block
	b.dirtyDirs[parent.number] = parent
	if n.dir != nil {
		for _, child := range e.Children() {
			if err := b.Remove(child); err != nil {
				return err
			}
		}
		delete(b.dirtyDirs, n.number)
		n.links--
		parent.links--
		b.touch(parent)
	}
	n.links--
	b.touch(n)
	if n.links > 0 {
		return nil
	}
	b.nodes[n.number-1] = nil
	b.freeNodes = append(b.freeNodes, n.number)
	return b.free(slices.Concat([]Run{n.extended}, n.runs, n.tree)...)
}

func recordSize(name string) int { return 8 + divideUp(len(name), 4)*4 }

var typesInDirectories = map[Type]byte{Regular: 1, Directory: 2, CharacterDevice: 3, BlockDevice: 4, FIFO: 5, Symlink: 7}

func (b *Builder) writeDirectory(n *node) error {
	listed := make([][]*Entry, len(n.dir.used))
	listed[0] = []*Entry{{name: ".", node: n}, {name: "..", node: b.nodes[n.dir.parent-1]}}
	for _, e := range n.dir.sorted() {
		listed[e.block] = append(listed[e.block], e)
	}
	block := b.bufferFor(1)
	for _, run := range n.runs {
		for i := range run.Count {
			encodeEntries(block, listed[i])
			if err := b.write(run.Start+i, block); err != nil {
				return err
			}
		}
		listed = listed[run.Count:]
	}
	if n.hasExtents {
		return nil
	}
	return b.mapBlocks(n)
}

func encodeEntries(block []byte, entries []*Entry) {
	clear(block)
	last, rest := block, block
	for _, e := range entries {
		le.PutUint32(rest[0:], e.node.number)
		le.PutUint16(rest[4:], uint16(recordSize(e.name)))
		rest[6] = byte(len(e.name))
		rest[7] = typesInDirectories[e.Type()]
		copy(rest[8:], e.name)
		last, rest = rest, rest[recordSize(e.name):]
	}
	le.PutUint16(last[4:], uint16(len(last))) // The last record takes the rest of the block.
}

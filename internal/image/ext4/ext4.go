// Package ext4 makes a writable ext4 file system, with a journal, in a file. It needs no privilege, and it never reads
// that file. The kernel's Documentation/filesystems/ext4 describes the format, and has the names of its fields.
//
// The same calls always give the same bytes, and nothing moves once it has a place. So further calls change few blocks.
package ext4

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// The sizes of a block, and of the smallest and the largest disk.
const (
	BlockSize = 4096
	MinSize   = 16 << 20
	MaxSize   = 1 << 40
)

// After any error, a Builder is of no more use.
var (
	ErrFull        = errors.New("the disk is full")
	ErrMemory      = errors.New("there are too many files")
	ErrUnsupported = errors.New("ext4 cannot store it")
)

func unsupported(format string, args ...any) error {
	return fmt.Errorf("%w: "+format, append([]any{ErrUnsupported}, args...)...)
}

var le = binary.LittleEndian

// A Builder writes the files' data at once, and everything else in Flush.
type Builder struct {
	geometry
	disk   io.WriterAt
	uuid   [16]byte
	memory int64 // what is left of the budget
	buffer []byte

	root    *Entry
	journal *node

	nextBlock  uint32 // no block from here on has ever been allocated
	freeBlocks []Run  // they are all zeros
	nodes      []*node
	freeNodes  []uint32

	dirtyTables map[uint32]bool  // the blocks of inodes that Flush must write
	dirtyDirs   map[uint32]*node // by their numbers
	descriptors []byte
	changes     []Run
}

// CheckSize returns an error if there can be no disk of that size.
func CheckSize(size int64) error {
	if size < MinSize || size > MaxSize || size%BlockSize != 0 {
		return fmt.Errorf("a disk's size must be a multiple of 4 KiB from 16 MiB to 1 TiB, such as 10GiB, and not %d bytes", size)
	}
	return nil
}

// New begins a file system on a disk that is full of zeros. It will take about so many bytes of memory at most.
func New(disk io.WriterAt, size int64, uuid [16]byte, memory int64) (*Builder, error) {
	if err := CheckSize(size); err != nil {
		return nil, err
	}
	b := &Builder{
		geometry: geometryOf(size), disk: disk, uuid: uuid, memory: memory, buffer: make([]byte, 1<<20),
		nodes: make([]*node, firstInode-1), dirtyTables: map[uint32]bool{}, dirtyDirs: map[uint32]*node{},
	}
	if err := b.addJournal(); err != nil {
		return nil, err
	}
	root := &node{number: rootInode, mode: uint16(Directory), links: 1}
	b.nodes[rootInode-1] = root
	b.root = &Entry{node: root}
	b.root.parent = b.root
	return b, errors.Join(b.beginDirectory(root, root), b.SetAttributes(b.root, Implied))
}

// Implied are the attributes of a directory that nobody has described.
var Implied = Attributes{Mode: 0o755, Time: time.Unix(0, 0)}

// Root returns the root directory.
func (b *Builder) Root() *Entry { return b.root }

// Flush leaves a consistent file system on the disk. More calls may follow.
func (b *Builder) Flush() error {
	if err := b.addLostAndFound(); err != nil {
		return err
	}
	for _, number := range slices.Sorted(maps.Keys(b.dirtyDirs)) {
		if err := b.writeDirectory(b.dirtyDirs[number]); err != nil {
			return err
		}
	}
	for block := range b.dirtyTables {
		if err := b.writeInodes(block); err != nil {
			return err
		}
	}
	clear(b.dirtyDirs)
	clear(b.dirtyTables)
	err := b.writeGroups()
	b.changes = joinRuns(b.changes)
	return err
}

// TakeChanges returns, in order, the blocks that were written since its last call.
func (b *Builder) TakeChanges() []Run {
	changes := joinRuns(b.changes)
	b.changes = nil
	return changes
}

func (b *Builder) addLostAndFound() error {
	const name = "lost+found"
	switch found := b.root.Child(name); {
	case found == nil:
		_, err := b.Mkdir(b.root, name, Attributes{Mode: 0o700, Time: Implied.Time})
		return err
	case found.Type() != Directory:
		return unsupported("/%s must be a directory", name)
	}
	return nil
}

// charge takes memory from the budget. Nothing gives it back, because the lists of free space grow with each deletion.
func (b *Builder) charge(bytes int) error {
	b.memory -= int64(bytes)
	if b.memory < 0 {
		return ErrMemory
	}
	return nil
}

// write takes whole blocks.
func (b *Builder) write(block uint32, data []byte) error {
	b.changes = appendRun(b.changes, Run{block, uint32(len(data) / BlockSize)})
	_, err := b.disk.WriteAt(data, int64(block)*BlockSize)
	return err
}

// A Run is some consecutive blocks.
type Run struct{ Start, Count uint32 }

func (r Run) end() uint32 { return r.Start + r.Count }

func appendRun(runs []Run, r Run) []Run {
	if last := len(runs) - 1; last >= 0 && runs[last].end() == r.Start {
		runs[last].Count += r.Count
		return runs
	}
	return append(runs, r)
}

// joinRuns sorts runs, and joins those that touch or overlap.
func joinRuns(runs []Run) (joined []Run) {
	slices.SortFunc(runs, func(a, b Run) int { return cmp.Compare(a.Start, b.Start) })
	var end uint32
	for _, r := range runs {
		if start := max(r.Start, end); start < r.end() {
			joined = appendRun(joined, Run{start, r.end() - start})
			end = r.end()
		}
	}
	return joined
}

func divideUp[N uint32 | int64 | int](n, by N) N { return (n + by - 1) / by }

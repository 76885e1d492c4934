package ext4

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	inodeSize      = 256
	extraInodeSize = 32
	inodesPerBlock = BlockSize / inodeSize
	bodySize       = 60

	rootInode    = 2
	journalInode = 8
	firstInode   = 11 // the lower numbers are reserved
)

// A Type is a kind of file, as in the upper bits of a mode.
type Type uint16

// These are all types but sockets.
const (
	FIFO            Type = 0x1000
	CharacterDevice Type = 0x2000
	Directory       Type = 0x4000
	BlockDevice     Type = 0x6000
	Regular         Type = 0x8000
	Symlink         Type = 0xA000
)

// Attributes are what all types of file have.
type Attributes struct {
	// Mode has the permissions, and the setuid, setgid and sticky bits. Other bits are ignored.
	Mode     uint16
	UID, GID uint32
	Time     time.Time
	// Extended has the values as setxattr takes them. Names that Linux does not know are left out.
	Extended map[string]string
}

// A node is an inode.
type node struct {
	number, uid, gid uint32
	mode, links      uint16
	time, timeExtra  uint32
	size             int64
	// body is the root of the extent tree, a short link's target, or a device's number.
	body       [bodySize]byte
	hasExtents bool
	runs, tree []Run
	extended   Run // it may be empty
	target     string
	dir        *directory
}

func (n *node) kind() Type { return Type(n.mode & 0xF000) }

// WriteFile adds a regular file. Like all calls that add something, it needs a name that the directory lacks.
func (b *Builder) WriteFile(dir *Entry, name string, a Attributes, size int64, data io.Reader) (*Entry, error) {
	if size > int64(b.blocks)*BlockSize {
		return nil, fmt.Errorf("%w: the file has %d bytes", ErrFull, size)
	}
	e, err := b.create(dir, name, Regular, a)
	if err != nil {
		return nil, err
	}
	return e, b.fill(e.node, size, data)
}

// Symlink adds a symbolic link.
func (b *Builder) Symlink(dir *Entry, name string, a Attributes, target string) (*Entry, error) {
	if len(target) >= BlockSize {
		return nil, unsupported("a link's target has at most %d bytes", BlockSize-1)
	}
	if target == "" || strings.Contains(target, "\x00") {
		return nil, unsupported("a link's target is empty, or has a zero byte")
	}
	if err := b.charge(len(target)); err != nil {
		return nil, err
	}
	a.Mode = 0o777
	e, err := b.create(dir, name, Symlink, a)
	if err != nil {
		return nil, err
	}
	e.node.target = strings.Clone(target)
	if len(target) >= bodySize {
		return e, b.fill(e.node, int64(len(target)), strings.NewReader(target))
	}
	e.node.size = int64(copy(e.node.body[:], target))
	return e, nil
}

// Mknod adds a device, or a FIFO, whose numbers are 0.
func (b *Builder) Mknod(dir *Entry, name string, a Attributes, kind Type, major, minor uint64) (*Entry, error) {
	if major >= 1<<12 || minor >= 1<<20 {
		return nil, unsupported("there is no device %d:%d", major, minor)
	}
	e, err := b.create(dir, name, kind, a)
	if err != nil {
		return nil, err
	}
	if major < 256 && minor < 256 {
		le.PutUint32(e.node.body[0:], uint32(major<<8|minor))
	} else {
		le.PutUint32(e.node.body[4:], uint32(minor&0xFF|major<<8|minor>>8<<20))
	}
	return e, nil
}

func (b *Builder) create(dir *Entry, name string, kind Type, a Attributes) (*Entry, error) {
	n := &node{mode: uint16(kind)}
	if err := b.addNode(n); err != nil {
		return nil, err
	}
	e, err := b.addEntry(dir, name, n)
	if err != nil {
		return nil, err
	}
	return e, b.SetAttributes(e, a)
}

// SetAttributes replaces all of a file's attributes.
func (b *Builder) SetAttributes(e *Entry, a Attributes) error {
	const nodeCost = 224
	if err := b.charge(nodeCost); err != nil {
		return err
	}
	n := e.node
	b.SetBasicAttributes(e, a)
	err := b.free(n.extended)
	if err != nil {
		return err
	}
	n.extended = Run{}
	block, err := encodeExtended(a.Extended)
	if block != nil {
		n.extended, err = b.store(block)
	}
	return err
}

// SetBasicAttributes sets the mode, the owner and the time. The extended attributes stay as they are.
func (b *Builder) SetBasicAttributes(e *Entry, a Attributes) {
	n := e.node
	n.mode = uint16(n.kind()) | a.Mode&0o7777
	n.uid = a.UID
	n.gid = a.GID
	// The seconds are a signed number of 32 bits, and two more bits count its overflows.
	seconds := min(max(a.Time.Unix(), math.MinInt32), 3<<32+math.MaxInt32)
	n.time = uint32(seconds)
	n.timeExtra = uint32(a.Time.Nanosecond())<<2 | uint32((seconds-int64(int32(seconds)))>>32)
	b.touch(n)
}

// touch makes the next Flush write a node.
func (b *Builder) touch(n *node) { b.dirtyTables[(n.number-1)/inodesPerBlock] = true }

// fill writes a new node's data.
func (b *Builder) fill(n *node, size int64, data io.Reader) error {
	n.size = size
	for size > 0 {
		run, err := b.allocate(uint32(divideUp(min(size, int64(len(b.buffer))), BlockSize)))
		if err != nil {
			return err
		}
		n.runs = appendRun(n.runs, run)
		blocks := b.bufferFor(run.Count)
		read, err := io.ReadFull(data, blocks[:min(size, int64(len(blocks)))])
		if err != nil {
			return err
		}
		clear(blocks[read:])
		if err := b.write(run.Start, blocks); err != nil {
			return err
		}
		size -= int64(read)
	}
	return b.mapBlocks(n)
}

// A mapping is an extent, or refers to a block of mappings. It begins with its first block's place in the file.
type mapping [12]byte

// mapBlocks makes a node's extent tree. No run is too long for an extent, since metadata lies between the groups' data.
func (b *Builder) mapBlocks(n *node) error {
	if err := b.free(n.tree...); err != nil {
		return err
	}
	n.tree = nil
	level := make([]mapping, len(n.runs))
	var place uint32
	for i, run := range n.runs {
		le.PutUint32(level[i][0:], place)
		le.PutUint16(level[i][4:], uint16(run.Count))
		le.PutUint32(level[i][8:], run.Start)
		place += run.Count
	}
	var depth uint16
	for ; len(level) > mappingsIn(bodySize); depth++ {
		var above []mapping
		for part := range slices.Chunk(level, mappingsIn(BlockSize)) {
			block := make([]byte, BlockSize)
			encodeMappings(block, part, depth)
			run, err := b.store(block)
			if err != nil {
				return err
			}
			n.tree = appendRun(n.tree, run)
			var index mapping
			copy(index[:4], part[0][:])
			le.PutUint32(index[4:], run.Start)
			above = append(above, index)
		}
		level = above
	}
	encodeMappings(n.body[:], level, depth)
	n.hasExtents = true
	b.touch(n)
	return nil
}

// mappingsIn allows for a header, which is as large as a mapping.
func mappingsIn(bytes int) int { return bytes/len(mapping{}) - 1 }

func encodeMappings(into []byte, mappings []mapping, depth uint16) {
	clear(into)
	le.PutUint16(into[0:], 0xF30A) // eh_magic
	le.PutUint16(into[2:], uint16(len(mappings)))
	le.PutUint16(into[4:], uint16(mappingsIn(len(into))))
	le.PutUint16(into[6:], depth)
	for i, m := range mappings {
		copy(into[(i+1)*len(m):], m[:])
	}
}

// writeInodes writes one block of inodes. Such blocks are counted across all groups.
func (b *Builder) writeInodes(count uint32) error {
	block := b.bufferFor(1)
	clear(block)
	first := count * inodesPerBlock
	for i, n := range b.nodes[first:min(int(first)+inodesPerBlock, len(b.nodes))] {
		if n != nil {
			n.encode(block[i*inodeSize:])
		}
	}
	return b.write(b.table(first/b.inodesPerGroup)+first%b.inodesPerGroup/inodesPerBlock, block)
}

func (n *node) encode(i []byte) {
	blocks := uint64(n.extended.Count)
	for _, run := range slices.Concat(n.runs, n.tree) {
		blocks += uint64(run.Count)
	}
	sectors := blocks * (BlockSize / 512)
	le.PutUint16(i[0x00:], n.mode)
	le.PutUint16(i[0x02:], uint16(n.uid))
	le.PutUint32(i[0x04:], uint32(n.size))
	le.PutUint16(i[0x18:], uint16(n.gid))
	le.PutUint16(i[0x1A:], n.links)
	le.PutUint32(i[0x1C:], uint32(sectors))
	if n.hasExtents {
		le.PutUint32(i[0x20:], 0x80000) // EXT4_EXTENTS_FL
	}
	copy(i[0x28:], n.body[:])
	le.PutUint32(i[0x68:], n.extended.Start)
	le.PutUint32(i[0x6C:], uint32(n.size>>32))
	le.PutUint16(i[0x74:], uint16(sectors>>32))
	le.PutUint16(i[0x78:], uint16(n.uid>>16))
	le.PutUint16(i[0x7A:], uint16(n.gid>>16))
	le.PutUint16(i[0x80:], extraInodeSize)
	// These are the times of access, change, modification and creation.
	for _, at := range [][2]int{{0x08, 0x8C}, {0x0C, 0x84}, {0x10, 0x88}, {0x90, 0x94}} {
		le.PutUint32(i[at[0]:], n.time)
		le.PutUint32(i[at[1]:], n.timeExtra)
	}
}

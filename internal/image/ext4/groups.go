package ext4

import (
	"encoding/binary"
	"fmt"
)

const (
	blocksPerGroup = 8 * BlockSize
	blocksPerInode = 4
	descriptorSize = 32
)

// A geometry divides a disk into groups. Each has, in this order, perhaps a copy of the superblock
// and of all groups' descriptors, a bitmap of its blocks, one of its inodes, the inodes, and data.
type geometry struct {
	blocks, groups, inodesPerGroup uint32
}

func geometryOf(size int64) geometry {
	const smallestGroup = 1024 // it has room for its metadata
	blocks := uint32(size / BlockSize)
	if rest := blocks % blocksPerGroup; rest < smallestGroup {
		blocks -= rest
	}
	groups := divideUp(blocks, blocksPerGroup)
	return geometry{blocks, groups, divideUp(blocks/blocksPerInode/groups, inodesPerBlock) * inodesPerBlock}
}

// hasSuperblock reports whether a group's number is 0, or a power of 3, 5 or 7.
func hasSuperblock(group uint32) bool {
	for _, base := range []uint32{3, 5, 7} {
		power := uint32(1)
		for power < group {
			power *= base
		}
		if power == group {
			return true
		}
	}
	return group == 0
}

func (g geometry) descriptorBlocks() uint32 { return divideUp(g.groups*descriptorSize, BlockSize) }

func (g geometry) bitmaps(group uint32) uint32 {
	if hasSuperblock(group) {
		return group*blocksPerGroup + 1 + g.descriptorBlocks()
	}
	return group * blocksPerGroup
}

func (g geometry) table(group uint32) uint32 { return g.bitmaps(group) + 2 }
func (g geometry) data(group uint32) uint32  { return g.table(group) + g.inodesPerGroup/inodesPerBlock }
func (g geometry) end(group uint32) uint32   { return min((group+1)*blocksPerGroup, g.blocks) }

// allocate returns from one block to most. It takes freed blocks last, so that files are seldom in pieces.
func (b *Builder) allocate(most uint32) (Run, error) {
	if b.nextBlock < b.blocks {
		group := b.nextBlock / blocksPerGroup
		start := max(b.nextBlock, b.data(group))
		run := Run{start, min(most, b.end(group)-start)}
		b.nextBlock = run.end()
		return run, nil
	}
	if len(b.freeBlocks) == 0 {
		return Run{}, ErrFull
	}
	free := b.freeBlocks[0]
	run := Run{free.Start, min(most, free.Count)}
	b.freeBlocks[0] = Run{run.end(), free.Count - run.Count}
	if run == free {
		b.freeBlocks = b.freeBlocks[1:]
	}
	return run, nil
}

// store writes one block wherever there is room.
func (b *Builder) store(block []byte) (Run, error) {
	run, err := b.allocate(1)
	if err != nil {
		return run, err
	}
	return run, b.write(run.Start, block)
}

// free also erases the blocks, so that a guest cannot read a deleted file from its disk.
func (b *Builder) free(runs ...Run) error {
	for _, run := range runs {
		for at := run.Start; at < run.end(); {
			zeros := b.bufferFor(run.end() - at)
			clear(zeros)
			if err := b.write(at, zeros); err != nil {
				return err
			}
			at += uint32(len(zeros) / BlockSize)
		}
		if run.Count > 0 {
			b.freeBlocks = appendRun(b.freeBlocks, run)
		}
	}
	return nil
}

// bufferFor returns room for up to so many blocks.
func (b *Builder) bufferFor(blocks uint32) []byte {
	return b.buffer[:min(len(b.buffer), int(blocks)*BlockSize)]
}

// addNode gives a node its number.
func (b *Builder) addNode(n *node) error {
	inodes := b.groups * b.inodesPerGroup
	switch {
	case uint32(len(b.nodes)) < inodes:
		b.nodes = append(b.nodes, n)
		n.number = uint32(len(b.nodes))
	case len(b.freeNodes) > 0:
		n.number = b.freeNodes[0]
		b.freeNodes = b.freeNodes[1:]
		b.nodes[n.number-1] = n
	default:
		return fmt.Errorf("%w: it has room for %d files, one for each 16 KiB", ErrFull, inodes)
	}
	return nil
}

// addJournal makes an empty journal of 4 to 64 MiB, which always fits in the first group.
func (b *Builder) addJournal() error {
	run, err := b.allocate(min(max(b.blocks/64, 1024), 16384))
	if err != nil {
		return err
	}
	b.journal = &node{number: journalInode, mode: uint16(Regular) | 0o600, links: 1, size: int64(run.Count) * BlockSize, runs: []Run{run}}
	b.nodes[journalInode-1] = b.journal
	if err := b.mapBlocks(b.journal); err != nil {
		return err
	}
	s := make([]byte, BlockSize)
	be := binary.BigEndian
	be.PutUint32(s[0x00:], 0xC03B3998) // h_magic
	be.PutUint32(s[0x04:], 4)          // h_blocktype: a superblock of version 2
	be.PutUint32(s[0x0C:], BlockSize)
	be.PutUint32(s[0x10:], run.Count)
	be.PutUint32(s[0x14:], 1) // s_first
	be.PutUint32(s[0x18:], 1) // s_sequence
	copy(s[0x30:], b.uuid[:])
	be.PutUint32(s[0x40:], 1) // s_nr_users
	return b.write(run.Start, s)
}

// writeGroups writes the bitmaps, the descriptors and the superblocks.
func (b *Builder) writeGroups() error {
	changed := max(divideUp(b.nextBlock, blocksPerGroup), divideUp(uint32(len(b.nodes)), b.inodesPerGroup))
	if b.descriptors == nil {
		b.descriptors = make([]byte, b.descriptorBlocks()*BlockSize)
		changed = b.groups
	}
	freed := map[uint32][]Run{}
	for _, run := range b.freeBlocks {
		group := run.Start / blocksPerGroup
		freed[group] = append(freed[group], run)
	}
	for group := range changed {
		if err := b.writeBitmaps(group, freed[group]); err != nil {
			return err
		}
	}
	super := b.superblock()
	for group := range b.groups {
		if !hasSuperblock(group) {
			continue
		}
		block := make([]byte, BlockSize)
		le.PutUint16(super[0x5A:], uint16(group))
		if group == 0 {
			copy(block[1024:], super)
		} else {
			copy(block, super)
		}
		if err := b.write(group*blocksPerGroup, append(block, b.descriptors...)); err != nil {
			return err
		}
	}
	return nil
}

// writeBitmaps also updates the group's descriptor.
func (b *Builder) writeBitmaps(group uint32, free []Run) error {
	bitmaps := b.bufferFor(2)
	for i := range bitmaps {
		bitmaps[i] = 0xFF
	}
	if unused := max(b.nextBlock, b.data(group)); unused < b.end(group) {
		free = append(free, Run{unused, b.end(group) - unused})
	}
	var freeBlocks, directories uint32
	for _, run := range free {
		clearBits(bitmaps, run.Start%blocksPerGroup, run.Count)
		freeBlocks += run.Count
	}
	first := min(group*b.inodesPerGroup, uint32(len(b.nodes)))
	numbered := min(uint32(len(b.nodes))-first, b.inodesPerGroup)
	freeInodes := b.inodesPerGroup - numbered
	clearBits(bitmaps[BlockSize:], numbered, freeInodes)
	for i := range numbered {
		switch n := b.nodes[first+i]; {
		case n == nil && first+i+1 >= firstInode:
			clearBits(bitmaps[BlockSize:], i, 1)
			freeInodes++
		case n != nil && n.dir != nil:
			directories++
		}
	}
	d := b.descriptors[group*descriptorSize:]
	le.PutUint32(d[0x00:], b.bitmaps(group))
	le.PutUint32(d[0x04:], b.bitmaps(group)+1)
	le.PutUint32(d[0x08:], b.table(group))
	le.PutUint16(d[0x0C:], uint16(freeBlocks))
	le.PutUint16(d[0x0E:], uint16(freeInodes))
	le.PutUint16(d[0x10:], uint16(directories))
	return b.write(b.bitmaps(group), bitmaps)
}

func clearBits(bitmap []byte, first, count uint32) {
	for i, end := first, first+count; i < end; {
		if i%8 == 0 && i+8 <= end {
			clear(bitmap[i/8 : end/8])
			i = end - end%8
			continue
		}
		bitmap[i/8] &^= 1 << (i % 8)
		i++
	}
}

func (b *Builder) superblock() []byte {
	const (
		compatible   = 0x4 | 0x8 | 0x20              // has_journal, ext_attr, dir_index
		incompatible = 0x2 | 0x40                    // filetype, extent
		readOnly     = 0x1 | 0x2 | 0x8 | 0x20 | 0x40 // sparse_super, large_file, huge_file, dir_nlink, extra_isize
	)
	var freeBlocks, freeInodes uint32
	for group := range b.groups {
		d := b.descriptors[group*descriptorSize:]
		freeBlocks += uint32(le.Uint16(d[0x0C:]))
		freeInodes += uint32(le.Uint16(d[0x0E:]))
	}
	s := make([]byte, 1024)
	le.PutUint32(s[0x00:], b.groups*b.inodesPerGroup)
	le.PutUint32(s[0x04:], b.blocks)
	le.PutUint32(s[0x0C:], freeBlocks)
	le.PutUint32(s[0x10:], freeInodes)
	le.PutUint32(s[0x18:], 2) // s_log_block_size
	le.PutUint32(s[0x1C:], 2) // s_log_cluster_size
	le.PutUint32(s[0x20:], blocksPerGroup)
	le.PutUint32(s[0x24:], blocksPerGroup)
	le.PutUint32(s[0x28:], b.inodesPerGroup)
	le.PutUint16(s[0x36:], 0xFFFF) // s_max_mnt_count: no limit
	le.PutUint16(s[0x38:], 0xEF53) // s_magic
	le.PutUint16(s[0x3A:], 1)      // s_state: clean
	le.PutUint16(s[0x3C:], 2)      // s_errors: remount read-only
	le.PutUint32(s[0x4C:], 1)      // s_rev_level
	le.PutUint32(s[0x54:], firstInode)
	le.PutUint16(s[0x58:], inodeSize)
	le.PutUint32(s[0x5C:], compatible)
	le.PutUint32(s[0x60:], incompatible)
	le.PutUint32(s[0x64:], readOnly)
	copy(s[0x68:], b.uuid[:])
	le.PutUint32(s[0xE0:], journalInode)
	copy(s[0xEC:], b.uuid[:])    // s_hash_seed
	s[0xFC] = 1                  // s_def_hash_version: half MD4
	s[0xFD] = 1                  // s_jnl_backup_type: s_jnl_blocks is set
	le.PutUint32(s[0x100:], 0xC) // s_default_mount_opts: user_xattr, acl
	copy(s[0x10C:], b.journal.body[:])
	le.PutUint32(s[0x14C:], uint32(b.journal.size))
	le.PutUint16(s[0x15C:], extraInodeSize)
	le.PutUint16(s[0x15E:], extraInodeSize)
	le.PutUint32(s[0x160:], 2) // s_flags: names are hashed as unsigned bytes
	return s
}

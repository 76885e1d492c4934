package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/resume"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/layer"
)

const (
	block        = layer.BlockSize
	blocksPerMiB = 1 << 20 / block

	// Memory has a kernel and programs, whose pages are hot by a Zipf law, and then a
	// heap and a page cache, which an allocator goes round.
	hotPages    = 32 * blocksPerMiB
	memoryPages = 256 * blocksPerMiB
	// The disk has a journal, then metadata, then the system's files, then the user's.
	journalBlocks  = 16 * blocksPerMiB
	metadataBlocks = 16 * blocksPerMiB
	userStart      = 160 * blocksPerMiB
	diskBlocks     = 512 * blocksPerMiB

	workingSetBytes = 48 << 10
)

var fileSizes = map[string]int64{"memory": memoryPages * block, "disk": diskBlocks * block}

// A file has the seed of each block's content, which is 0 for zeros.
type file struct {
	seeds []uint64
	dirty map[int]uint64 // the blocks that were written since the last checkpoint, and their seeds then
}

func (f *file) set(i int, seed uint64) {
	if _, written := f.dirty[i]; !written {
		f.dirty[i] = f.seeds[i]
	}
	f.seeds[i] = seed
}

// ReadAt reads whole blocks. Each is three eighths noise, so it compresses about as a guest's memory does.
func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	clear(p)
	for at := 0; at < len(p); at += block {
		seed := f.seeds[(int(offset)+at)/block]
		noise := rand.NewPCG(seed, seed)
		for i := 0; seed != 0 && i < block*3/8; i += 8 {
			binary.LittleEndian.PutUint64(p[at+i:], noise.Uint64())
		}
	}
	return len(p), nil
}

// A span is the blocks of one of the user's files.
type span struct{ start, length int }

// A guest imitates the writes of a VM in which somebody edits, builds and tests.
type guest struct {
	random *rand.Rand
	heat   *rand.Zipf
	memory *file
	disk   *file

	nextPage, nextJournal, nextUser int
	userFiles                       []span
}

func newGuest(seed uint64) *guest {
	g := &guest{random: rand.New(rand.NewPCG(seed, 1))}
	g.heat = rand.NewZipf(g.random, 1.1, 40, hotPages/4-1)
	g.memory = &file{make([]uint64, memoryPages), map[int]uint64{}}
	g.disk = &file{make([]uint64, diskBlocks), map[int]uint64{}}
	return g
}

func (g *guest) fork(seed uint64) *guest {
	fork := newGuest(seed + 1<<32)
	copy(fork.memory.seeds, g.memory.seeds)
	copy(fork.disk.seeds, g.disk.seeds)
	return fork
}

func (g *guest) fresh() uint64 { return g.random.Uint64() | 1 }

func (g *guest) boot() {
	for i := range memoryPages / 2 {
		g.memory.set(i, g.fresh())
	}
	for i := range userStart {
		g.disk.set(i, g.fresh())
	}
}

// hot returns a hot page. They lie scattered, in runs of four.
func (g *guest) hot() int { return int(g.heat.Uint64())*1237%(hotPages/4)*4 + g.random.IntN(4) }

// run makes the writes between two checkpoints. Their amount is log-normal, so one
// time in fifty it is eight times the median or more.
func (g *guest) run() {
	time.Sleep(*interval)
	if *rewrite {
		for i := range int(*medianDirty * blocksPerMiB) {
			g.disk.set(userStart+i, g.fresh())
		}
		return
	}
	blocks := min(64*blocksPerMiB, int(*medianDirty*blocksPerMiB*math.Exp(g.random.NormFloat64())))
	for range 64 + blocks*4/10 {
		g.memory.set(g.hot(), g.fresh())
	}
	for range blocks / 10 { // a hypervisor reports some pages that were only read
		page := g.random.IntN(memoryPages)
		g.memory.set(page, g.memory.seeds[page])
	}
	for range blocks / 20 {
		g.memory.set(g.random.IntN(memoryPages), g.fresh())
	}
	for range blocks / 4 {
		g.allocate(g.fresh())
	}
	for range blocks / 20 {
		g.allocate(0)
	}
	for written := 0; written < blocks/8; {
		written += g.writeUserFile(1 + int(8*g.random.ExpFloat64()*g.random.ExpFloat64()))
	}
}

func (g *guest) allocate(seed uint64) {
	g.nextPage = (g.nextPage + 1 + g.random.IntN(16)/15*g.random.IntN(64)) % (memoryPages - hotPages)
	g.memory.set(hotPages+g.nextPage, seed)
}

// writeUserFile writes a file, which is in the page cache too. More often than not
// it removes another, and half of those are discarded.
func (g *guest) writeUserFile(length int) int {
	if userStart+g.nextUser+length > diskBlocks {
		g.nextUser = 0
	}
	written := span{userStart + g.nextUser, length}
	g.nextUser += length
	for i := range length {
		seed := g.fresh()
		g.disk.set(written.start+i, seed)
		g.allocate(seed)
	}
	g.disk.set(g.nextJournal, g.fresh())
	g.nextJournal = (g.nextJournal + 1) % journalBlocks
	g.disk.set(journalBlocks+g.hot()%metadataBlocks, g.fresh())
	g.userFiles = append(g.userFiles, written)
	if g.random.IntN(10) < 7 {
		i := max(0, len(g.userFiles)-1-int(50*g.random.ExpFloat64()))
		removed := g.userFiles[i]
		g.userFiles = slices.Delete(g.userFiles, i, i+1)
		for n := range removed.length * g.random.IntN(2) {
			g.disk.set(removed.start+n, 0)
		}
	}
	return length
}

// A cost is that of one checkpoint.
type cost struct {
	written int64 // bytes that the guest wrote
	changed int64 // those of them that are new, not zeros, and no copies of others
	took    time.Duration
}

// checkpoint writes the disk's dirty blocks, adds the dirty pages, and publishes.
func (g *guest) checkpoint(ctx context.Context, v *volume.Volume, last bool) (*api.Snapshot, cost, error) {
	var c cost
	distinct := map[uint64]bool{}
	for _, f := range []*file{g.memory, g.disk} {
		for i, old := range f.dirty {
			c.written += block
			if f.seeds[i] != old && f.seeds[i] != 0 {
				distinct[f.seeds[i]] = true
			}
		}
	}
	c.changed = int64(len(distinct)) * block
	if err := g.writeDisk(ctx, v.File("disk")); err != nil {
		return nil, c, err
	}
	checkpoint, err := v.Freeze()
	if err != nil {
		return nil, c, err
	}
	defer checkpoint.Discard()
	var pages []layer.Extent
	for _, i := range slices.Sorted(maps.Keys(g.memory.dirty)) {
		pages = append(pages, layer.Extent{Offset: int64(i) * block, Length: block})
	}
	if err := checkpoint.Add("memory", pages, g.memory); err != nil {
		return nil, c, err
	}
	clear(g.memory.dirty)
	if err := checkpoint.SetFile(resume.ListFile, g.workingSet()); err != nil {
		return nil, c, err
	}
	began := time.Now()
	snapshot, err := checkpoint.Publish(ctx, volume.PublishOptions{Last: last})
	c.took = time.Since(began)
	return snapshot, c, err
}

// workingSet stands for the list that an agent adds to a checkpoint, at its worst: it
// is as long as a real guest's ever was, it is new each time, and it does not compress.
func (g *guest) workingSet() []byte {
	list := make([]byte, 0, workingSetBytes)
	for len(list) < workingSetBytes {
		list = binary.LittleEndian.AppendUint64(list, g.random.Uint64())
	}
	return list
}

func (g *guest) writeDisk(ctx context.Context, disk *volume.File) (err error) {
	data := make([]byte, block)
	for i := range g.disk.dirty {
		offset := int64(i) * block
		if g.disk.seeds[i] == 0 {
			err = disk.PunchHole(ctx, offset, block)
		} else {
			_, _ = g.disk.ReadAt(data, offset) // it never fails
			_, err = disk.WriteAt(ctx, data, offset)
		}
		if err != nil {
			return err
		}
	}
	clear(g.disk.dirty)
	return nil
}

// A reader is a volume.File or a volume.Image.
type reader interface {
	ReadAt(ctx context.Context, p []byte, offset int64) (int, error)
}

// check compares the first blocks of a file with what the guest wrote.
func (f *file) check(ctx context.Context, r reader, blocks int) error {
	got := make([]byte, 4<<20)
	want := make([]byte, len(got))
	for offset := int64(0); offset < int64(blocks)*block; offset += int64(len(got)) {
		if _, err := r.ReadAt(ctx, got, offset); err != nil {
			return err
		}
		_, _ = f.ReadAt(want, offset) // it never fails
		if !bytes.Equal(got, want) {
			return fmt.Errorf("wrong bytes in the 4 MiB at byte %d", offset)
		}
	}
	return nil
}

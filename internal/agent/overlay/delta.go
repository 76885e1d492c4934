package overlay

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/layer"
)

const (
	blockSize  = layer.BlockSize
	headerSize = pageSize
	dataSuffix = ".data"
	mapSuffix  = ".map"
)

// A header is what a delta says about its file as a whole.
type header struct {
	Size int64
	// Inherits is the smallest size that the file has had in this generation. Blocks that are not
	// written read as zeros from there on, so that the bytes which a truncation cut off never come
	// back.
	Inherits int64
	Removed  bool
	// Fragments are in order, and are replaced, never changed; see fragments.go.
	Fragments []fragment `json:",omitempty"`
}

// fixedHeader is the part of a header that comes before the file's name.
type fixedHeader struct {
	Size, Inherits int64
	Removed        bool
}

func (h header) fixed() fixedHeader { return fixedHeader{h.Size, h.Inherits, h.Removed} }

func (h header) equals(other header) bool {
	return h.fixed() == other.fixed() && slices.Equal(h.Fragments, other.Fragments)
}

// encode returns a checksum, the fixed part of the header, and the file's name after its length. The fragments follow that.
func (h header) encode(name string) []byte {
	body, _ := binary.Append(nil, binary.BigEndian, h.fixed()) // it has a fixed size
	body = append(body, byte(len(name)))
	body = append(body, name...)
	return append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...)
}

func decodeHeader(p *page) (h header, name string, err error) {
	body := p[crc32.Size:]
	var fixed fixedHeader
	n, err := binary.Decode(body, binary.BigEndian, &fixed)
	if err != nil {
		return h, "", err
	}
	end := n + 1 + int(body[n])
	if crc32.ChecksumIEEE(body[:end]) != binary.BigEndian.Uint32(p[:]) {
		return h, "", errors.New("its header does not match its checksum")
	}
	h = header{Size: fixed.Size, Inherits: fixed.Inherits, Removed: fixed.Removed}
	h.Fragments, err = decodeFragments(body[end:])
	return h, string(body[n+1 : end]), err
}

// A delta is what one generation has changed in one file. On disk it is a sparse
// data file, which has each written block at its own offset, and a map file,
// which has the header and then the block map.
//
// Every change reaches the data file first, then the map file, and then memory.
// So a process that dies has at worst left bytes to which nothing points.
type delta struct {
	name       string
	data       *os.File
	mapFile    *os.File
	sums       *sums
	dir        *directory
	generation *generation
	isLinked   bool // it had other links when it was loaded, so it counts against no share of the disk

	// asking is held while the kernel is asked for a failed writeback, of which it tells only once.
	asking      sync.Mutex
	onOverlayfs bool

	// changing is held through each change. Whoever holds it may read header and blocks without mu,
	// so readers never wait for the disk to take a write.
	changing sync.Mutex
	priority priority // of the change that is being made
	untidy   bool     // there may be data or marked blocks past the file's end
	mapSum   uint32   // of the header and the map, as the map file has them
	// unflushedPages has the numbers of the map's pages that have changed since the last flush.
	unflushedPages map[int64]struct{}

	hasUnflushedData atomic.Bool
	hasUnloggedCut   atomic.Bool // see cut.go
	logged           *header     // as the flush log has it, or nil; it needs that log's lock

	mu     sync.RWMutex
	header header
	blocks blockMap
}

// unfinishedMapSize is the size of a map file that has no header yet. It is not zero, so that a
// listed file which somebody has emptied can be told from one whose creation was cut short.
const unfinishedMapSize = 1

// createDelta makes the two files, and calls list. The delta exists once its header is written.
func createDelta(g *generation, stem, name string, h header, list func() error) (*delta, error) {
	if err := g.parent.fault("create a delta"); err != nil {
		return nil, err
	}
	d, err := openFiles(filepath.Join(g.dir, stem), os.O_CREATE, g.parent)
	if err != nil {
		return nil, err
	}
	d.sums = createSums(g.witness(), stem, &g.parent.budget.sumsBytes)
	d.generation = g
	d.name = name
	d.blocks = blockMap{}
	// An earlier try may have left the files behind.
	err = errors.Join(d.mapFile.Truncate(unfinishedMapSize), empty(d.data), d.data.Truncate(h.Size))
	if err == nil {
		err = list()
	}
	if err == nil {
		err = d.writeHeader(h, sumOfHeader(h, name))
	}
	if err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

// empty leaves a new file alone. Once a file has been truncated to nothing, ext4 writes all its
// later data to the disk when it is closed, even if it has been removed.
func empty(file *os.File) error {
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	return file.Truncate(0)
}

func openFiles(path string, flags int, dir *directory) (*delta, error) {
	// Without O_NOATIME, a read would dirty the inode after every write.
	flags |= os.O_RDWR | unix.O_NOATIME
	data, err := os.OpenFile(path+dataSuffix, flags, plainMode)
	if err != nil {
		return nil, err
	}
	mapFile, err := os.OpenFile(path+mapSuffix, flags, 0o600)
	if err != nil {
		return nil, errors.Join(err, data.Close())
	}
	return &delta{data: data, mapFile: mapFile, dir: dir, onOverlayfs: isOnOverlayfs(data), unflushedPages: map[int64]struct{}{}}, nil
}

// loadDelta opens a delta that an earlier process made.
func loadDelta(path string, sums *sums, dir *directory) (*delta, error) {
	d, err := openFiles(path, 0, dir)
	if err != nil {
		sums.close()
		return nil, err
	}
	d.sums = sums
	if err := d.load(); err != nil {
		d.close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return d, nil
}

func (d *delta) load() (err error) {
	var first page
	if _, err := d.mapFile.ReadAt(first[:], 0); err != nil && err != io.EOF {
		return err
	}
	d.header, d.name, err = decodeHeader(&first)
	if err != nil {
		return err
	}
	info, err := d.data.Stat()
	if err != nil {
		return err
	}
	if info.Size() < d.header.Size {
		return fmt.Errorf("its data has %d bytes, not %d", info.Size(), d.header.Size)
	}
	d.untidy = true
	d.hasUnloggedCut.Store(info.Size() > d.header.Size)
	d.blocks, err = readBlockMap(d.mapFile)
	if err != nil {
		return err
	}
	d.mapSum = sumOfHeader(d.header, d.name)
	for number, p := range d.blocks {
		d.mapSum += sumOfPage(number, p)
	}
	return d.sums.checkMap(d.mapSum)
}

func (d *delta) close() {
	d.data.Close()
	d.mapFile.Close()
	d.sums.close()
}

func (d *delta) currentHeader() header {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.header
}

// writeMap changes the header or one page of the map file, which then has a new sum.
func (d *delta) writeMap(step string, p []byte, offset int64, sum uint32) error {
	err := d.sums.around(mapPair, []pair{{d.mapSum, sum}}, func() error {
		if err := d.dir.fault(step); err != nil {
			return err
		}
		_, err := d.dir.budget.disk.Disk().WriteAt(d.mapFile, p, offset)
		return err
	})
	if err == nil {
		d.mapSum = sum
	}
	return err
}

func (d *delta) setHeader(h header) error {
	return d.writeHeader(h, d.mapSum-sumOfHeader(d.header, d.name)+sumOfHeader(h, d.name))
}

func (d *delta) writeHeader(h header, mapSum uint32) error {
	if err := d.writeMap("write a header", append(h.encode(d.name), encodeFragments(h.Fragments)...), 0, mapSum); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.header = h
	return nil
}

// mark gives some blocks a Kind. It goes page by page, so that the map file and
// memory agree wherever it fails.
func (d *delta) mark(from, to int64, kind Kind) error {
	for from < to {
		present, end := d.blocks.run(from, to)
		if present == kind {
			from = end
			continue
		}
		end = min(to, from-from%blocksPerPage+blocksPerPage)
		e := d.blocks.edit(from, end)
		e.set(from, end, kind)
		// Only tidy marks blocks as Inherited, and a truncation depends on it.
		if err := d.applyEdit(e, kind == Inherited); err != nil {
			return err
		}
		from = end
	}
	return nil
}

// editedPages spares the first write to each block a page of garbage.
var editedPages = sync.Pool{New: func() any { return new(page) }}

func (d *delta) applyEdit(e edit, mayExceedBudget bool) error {
	number := e.offset / pageSize
	next := editedPages.Get().(*page)
	defer editedPages.Put(next)
	d.blocks.preview(e, next)
	growth := costOfPage(next) - costOfPage(d.blocks[number])
	if err := d.dir.budget.checkMap(d.priority, growth); err != nil && !mayExceedBudget && !d.generation.frozen.Load() {
		return err
	}
	sum := d.mapSum + sumOfPage(number, next) - sumOfPage(number, d.blocks[number])
	if err := d.writeMap("mark blocks", e.marks, headerSize+e.offset, sum); err != nil {
		return err
	}
	d.countWritten(d.blocks.writtenGrowth(e.marks, e.offset))
	d.mu.Lock()
	d.blocks.set(number, next)
	d.mu.Unlock()
	d.unflushedPages[number] = struct{}{}
	d.dir.budget.mapBytes.add(growth)
	return nil
}

// resize changes the file's size in one step, which is the write of the header.
// It tells the log, if one is given, before it frees any data.
func (d *delta) resize(size int64, removed bool, log *flushLog) error {
	h := header{Size: size, Inherits: min(size, d.header.Inherits), Removed: removed, Fragments: d.header.Fragments}
	if size > d.header.Size {
		if err := d.tidy(); err != nil {
			return err
		}
		if err := d.truncateData(size); err != nil {
			return err
		}
		return d.setHeader(h)
	}
	if err := d.shrink(h); err != nil {
		return err
	}
	if log != nil {
		isTold := log.cut(d)
		d.hasUnloggedCut.Store(!isTold)
	}
	d.untidy = true
	_ = d.tidy() // this only frees space; it is repeated before the file grows
	return nil
}

// shrink sets a header with no larger a size. If that cuts a written block, the rest of the block
// counts as zeros from then on.
func (d *delta) shrink(h header) error {
	cutOff := layer.RoundUp(h.Size) - h.Size
	if cutOff == 0 || !d.isStored(layer.RoundDown(h.Size)) {
		return d.setHeader(h)
	}
	return d.changeBytes(make([]byte, cutOff), h.Size, nil, func() error { return d.setHeader(h) })
}

// tidy discards the data and the block marks that lie past the file's end.
func (d *delta) tidy() error {
	if !d.untidy {
		return nil
	}
	if err := d.mark(layer.RoundUp(d.header.Size)/blockSize, d.blocks.end(), Inherited); err != nil {
		return err
	}
	if err := d.markUnloggedCut(); err != nil {
		return err
	}
	if err := d.truncateData(d.header.Size); err != nil {
		return err
	}
	d.untidy = false
	return nil
}

func (d *delta) truncateData(size int64) error {
	if err := d.dir.fault("truncate data"); err != nil {
		return err
	}
	return d.data.Truncate(size)
}

func (d *delta) writeData(p []byte, offset int64) error {
	if err := d.dir.fault("write data"); err != nil {
		return err
	}
	_, err := d.dir.budget.disk.Disk().WriteAt(d.data, p, offset)
	d.hasUnflushedData.Store(true)
	d.sums.expectWrites(d.header.Size)
	return err
}

// A missingBlock is an error that has the offset of a block. A change covers only part of that
// block, so its other bytes must first be fetched from the generations or the base below. Nothing
// has been changed yet.
type missingBlock int64

func (missingBlock) Error() string { return "a block must be fetched first" }

// fetched has whole blocks from below a delta, by their offset.
type fetched map[int64][]byte

// partialBlocks returns the present bytes of the blocks, at most two, that a range
// covers in part and that are not written yet. Writing those first changes nothing
// that can be read.
func (d *delta) partialBlocks(from, to int64, below fetched) (fetched, error) {
	var blocks fetched
	for _, start := range []int64{layer.RoundDown(from), layer.RoundDown(to - 1)} {
		end := min(start+blockSize, d.header.Size)
		kind := d.blocks.kind(start / blockSize)
		covered := from <= start && end <= to
		if covered || kind == Written {
			continue
		}
		block := make([]byte, blockSize)
		inherited := min(end, d.header.Inherits) - start
		if kind == Inherited && inherited > 0 {
			if len(below[start]) == 0 {
				return nil, missingBlock(start)
			}
			copy(block, below[start][:inherited])
		}
		if blocks == nil {
			blocks = fetched{}
		}
		blocks[start] = block
	}
	return blocks, nil
}

// write makes the file longer if need be, but only if it succeeds.
func (d *delta) write(p []byte, offset int64, below fetched) error {
	fragments, rest, err := d.planFragments(offset, offset+int64(len(p)), below)
	var partial fetched
	if err == nil && rest.From < rest.To {
		partial, err = d.partialBlocks(rest.From, rest.To, below)
	}
	if err != nil {
		return err
	}
	endWrite, err := d.checkWrite(offset, offset+int64(len(p)))
	if err != nil {
		return err
	}
	defer endWrite()
	for _, f := range fragments {
		if err := d.writeFragment(p[f.From-offset:f.To-offset], f.From); err != nil {
			return err
		}
	}
	if rest.From == rest.To {
		return nil
	}
	return d.writeBlocks(p[rest.From-offset:rest.To-offset], rest.From, partial)
}

// writeBlocks is given the present bytes of the blocks that it covers in part, and that are not written yet.
func (d *delta) writeBlocks(p []byte, offset int64, partial fetched) error {
	end, size := offset+int64(len(p)), d.header.Size
	if end <= size {
		return d.overwrite(p, offset, partial)
	}
	if err := d.resize(end, false, nil); err != nil {
		return err
	}
	if err := d.overwrite(p, offset, partial); err != nil {
		return errors.Join(err, d.resize(size, false, nil)) // no flush has seen the larger size
	}
	return nil
}

func (d *delta) overwrite(p []byte, offset int64, partial fetched) error {
	return d.changeBytes(p, offset, partial, func() error { return d.writeAndMark(p, offset, partial) })
}

func (d *delta) writeAndMark(p []byte, offset int64, partial fetched) error {
	for start, block := range partial {
		if err := d.writeData(block[:min(blockSize, d.header.Size-start)], start); err != nil {
			return err
		}
	}
	if err := d.writeData(p, offset); err != nil {
		return err
	}
	return d.mark(offset/blockSize, layer.RoundUp(offset+int64(len(p)))/blockSize, Written)
}

// punch makes a range that lies within the file read as zeros.
func (d *delta) punch(from, to int64, below fetched) error {
	if _, err := d.partialBlocks(from, to, below); err != nil {
		return err
	}
	wholeFrom := min(to, layer.RoundUp(from))
	wholeTo := max(wholeFrom, layer.RoundDown(to))
	for _, edge := range [][2]int64{{from, wholeFrom}, {wholeTo, to}} {
		if edge[0] == edge[1] {
			continue
		}
		if err := d.write(make([]byte, edge[1]-edge[0]), edge[0], below); err != nil {
			return err
		}
	}
	if wholeFrom == wholeTo {
		return nil
	}
	if err := d.mark(wholeFrom/blockSize, wholeTo/blockSize, Zeros); err != nil {
		return err
	}
	// This only frees space, so it does not matter if the file system cannot do it.
	_ = d.freeData(wholeFrom, wholeTo)
	return nil
}

func (d *delta) freeData(from, to int64) error {
	return unix.Fallocate(int(d.data.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, from, to-from)
}

// pieceAt returns the longest piece that starts at from, and ends by to.
func (d *delta) pieceAt(from, to int64) Piece {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if from >= d.header.Size {
		return Piece{From: from, To: to, Kind: Zeros}
	}
	to = min(to, d.header.Size)
	kind, end := d.blocks.run(from/blockSize, layer.RoundUp(to)/blockSize)
	piece := Piece{From: from, To: min(to, end*blockSize), Kind: kind, delta: d}
	switch {
	case kind != Inherited:
	case from >= d.header.Inherits:
		piece.Kind = Zeros
	default:
		piece.To = min(piece.To, d.header.Inherits)
		piece = d.cutAtFragment(piece)
	}
	return piece
}

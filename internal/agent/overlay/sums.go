package overlay

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"math/bits"
	"os"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/witness"
	"github.com/tidemark/tidemark/layer"
)

const (
	// roomShare bounds the sums of one Overlay at an eighth of the free space of their tmpfs. So the
	// largest Overlay gives some up first, and the tmpfs does not fill.
	roomShare = 8
	// writesPerRoomCheck is how many writes may pass between two looks at that bound. A new file is
	// looked at whenever its writes have doubled, because an Overlay can have many.
	writesPerRoomCheck = 64
	// writesBeforeWindow spares the files that are hardly written the cost of a mapping.
	writesBeforeWindow = 64
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errNoRoomForSums = errors.New("the tmpfs has too little room for the checksums")
	errSumsNotFound  = errors.New("they were made before a restart, and the tmpfs has no checksums of them")
)

// A pair has the two checksums that are accepted for one thing. They differ only if a change to it
// is under way, or was cut short.
type pair struct{ before, after uint32 }

const pairSize = 8

func (p pair) appendTo(encoded []byte) []byte {
	return binary.BigEndian.AppendUint64(encoded, uint64(p.before)<<32|uint64(p.after))
}

func decodePair(encoded []byte) pair {
	both := binary.BigEndian.Uint64(encoded)
	return pair{before: uint32(both >> 32), after: uint32(both)}
}

func (p pair) accepts(sum uint32) bool { return sum == p.before || sum == p.after }

// sums is the witness of one delta. It is a sparse file of pairs: one for the header and the map
// together, and then one for each block, which means something only while that block is written.
//
// A delta has no sums if the previous version made it, or if they have been given up. The holder of
// the delta's lock changing may call any method, and others only those that read.
type sums struct {
	file    *os.File // may be nil
	givenUp atomic.Pointer[error]
	writes  int
	// window is opened for the file's size then, and only once.
	window atomic.Pointer[window]
	// total is the size of all the Overlay's sums, and counted is this file's part of that.
	total   *atomic.Int64
	counted int64
}

// mapPair is the number of the pair for the header and the map, beside those of the blocks.
const mapPair = -1

func createSums(notes witness.Dir, stem string, total *atomic.Int64) *sums {
	if notes.Path() == "" {
		return withoutSums(witness.ErrNone)
	}
	_ = os.Mkdir(notes.Path(), 0o700) // it may exist, and otherwise the open fails too
	path := filepath.Join(notes.Path(), stem)
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		_ = os.Remove(path) // an earlier try may have left it
		return withoutSums(err)
	}
	return &sums{file: file, total: total}
}

func withoutSums(why error) *sums {
	s := &sums{}
	s.givenUp.Store(&why)
	return s
}

func openSums(notes witness.Dir, stem string, total *atomic.Int64) (*sums, error) {
	if notes.Path() == "" {
		return withoutSums(witness.ErrNone), nil
	}
	file, err := os.OpenFile(filepath.Join(notes.Path(), stem), os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return withoutSums(errSumsNotFound), nil
	}
	if err != nil {
		return nil, err
	}
	s := &sums{file: file, total: total}
	_ = s.checkRoom() // this counts it, and it has its room already
	return s, nil
}

func (s *sums) close() {
	if s.file != nil {
		s.mapped().close()
		s.file.Close()
		s.count(0)
	}
}

// mapped returns the window, which may be empty.
func (s *sums) mapped() window {
	if w := s.window.Load(); w != nil {
		return *w
	}
	return nil
}

// expectWrites opens a window once a file of some size has had enough writes.
func (s *sums) expectWrites(size int64) {
	if s.writes >= writesBeforeWindow && s.window.Load() == nil && s.kept() {
		s.window.Store(new(openWindow(s.file, layer.RoundUp(size)/blockSize-mapPair)))
	}
}

// count notes the file's size.
func (s *sums) count(bytes int64) {
	s.total.Add(bytes - s.counted)
	s.counted = bytes
}

// kept reports whether the delta has sums.
func (s *sums) kept() bool { return s.file != nil && s.givenUp.Load() == nil }

func (s *sums) read(first int64, count int) ([]pair, error) {
	pairs := make([]pair, count)
	if s.mapped().read(first-mapPair, pairs) {
		return pairs, nil
	}
	encoded := make([]byte, count*pairSize)
	if _, err := s.file.ReadAt(encoded, (first-mapPair)*pairSize); err != nil && err != io.EOF {
		return nil, err
	}
	for i := range pairs {
		pairs[i] = decodePair(encoded[i*pairSize:])
	}
	return pairs, nil
}

// write never fails, but may give up the sums. No pair crosses a page, so a kill tears none.
func (s *sums) write(first int64, pairs ...pair) {
	if !s.kept() {
		return
	}
	var err error
	if !s.mapped().write(first-mapPair, pairs) {
		err = s.writeFile(first, pairs)
	}
	s.writes++
	if err == nil && (s.writes%writesPerRoomCheck == 0 || bits.OnesCount(uint(s.writes)) == 1) {
		err = s.checkRoom()
	}
	if err != nil {
		s.givenUp.Store(&err)
		_ = os.Remove(s.file.Name()) // it may be gone already
		_ = s.file.Truncate(0)       // this frees its pages, while readers may still have it open
		s.count(0)
	}
}

func (s *sums) writeFile(first int64, pairs []pair) error {
	encoded := make([]byte, 0, len(pairs)*pairSize)
	for _, p := range pairs {
		encoded = p.appendTo(encoded)
	}
	_, err := s.file.WriteAt(encoded, (first-mapPair)*pairSize)
	return err
}

func (s *sums) checkRoom() error {
	var file unix.Stat_t
	var tmpfs unix.Statfs_t
	if err := errors.Join(unix.Fstat(int(s.file.Fd()), &file), unix.Fstatfs(int(s.file.Fd()), &tmpfs)); err != nil {
		return err
	}
	s.count(file.Blocks * 512)
	hasLimit := tmpfs.Blocks > 0
	if hasLimit && s.total.Load()*roomShare > int64(tmpfs.Bavail)*tmpfs.Bsize {
		return errNoRoomForSums
	}
	return nil
}

// around notes a change to some things, makes it, and confirms it. If the change fails, each of
// them may be in either state.
func (s *sums) around(first int64, pairs []pair, change func() error) error {
	s.write(first, pairs...)
	if err := change(); err != nil {
		return err
	}
	for i := range pairs {
		pairs[i].before = pairs[i].after
	}
	s.write(first, pairs...)
	return nil
}

// checkMap returns an error unless a header and a map with this sum are the last that were written.
func (s *sums) checkMap(sum uint32) error {
	if !s.kept() {
		return nil
	}
	pairs, err := s.read(mapPair, 1)
	if err != nil {
		return err
	}
	if !pairs[0].accepts(sum) {
		return errors.New("its map is not as it was last written")
	}
	return nil
}

func sumOfBlock(block []byte) uint32 { return crc32.Checksum(block, castagnoli) }

// The sum of a map file is the total of the sums of its header and its pages, so a change to one page
// needs no other. It is 0 for a file that has no header yet.

func sumOfHeader(h header, name string) uint32 {
	encoded := h.encode(name)
	if len(h.Fragments) > 0 {
		encoded = append(encoded, encodeFragments(h.Fragments)...)
	}
	sum := sha256.Sum256(encoded)
	return binary.BigEndian.Uint32(sum[:])
}

// sumOfPage is 0 for an absent or empty page. It hashes the CRC with the page's number, because CRCs
// alone could cancel out where two pages have lost the same change.
func sumOfPage(number int64, p *page) uint32 {
	if p == nil || *p == (page{}) {
		return 0
	}
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(number)<<32|uint64(sumOfBlock(p[:]))))
	return binary.BigEndian.Uint32(sum[:])
}

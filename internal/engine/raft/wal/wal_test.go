package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/fstest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A node is a write-ahead log and its streams, under one directory.
type node struct {
	*testing.T
	*WAL
	root string
}

const streams = 3

func start(t *testing.T, root string, fileBytes int64) *node {
	n := &node{T: t, root: root}
	opts := Options{
		Dir: filepath.Join(root, "wal"), LastSync: filepath.Join(root, "last-sync"), Log: slog.New(slog.DiscardHandler), fileBytes: fileBytes,
	}
	for i := range streams {
		opts.Streams = append(opts.Streams, n.dir(i))
	}
	var err error
	n.WAL, err = Open(opts)
	must(t, err)
	return n
}

func (n *node) dir(stream int) string { return filepath.Join(n.root, fmt.Sprint("stream", stream)) }

// files returns those that have batches.
func (n *node) files() []string { return n.glob("[0-9a-f]*.wal") }

func (n *node) glob(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(n.root, "wal", pattern))
	must(n.T, err)
	return paths
}

// powerCut returns a copy of the node's disk as it would be at the worst: the streams'
// segments have lost all that was not synced, and the sizes that they grew to are left.
func (n *node) powerCut(writers ...*writer) (root string) {
	defer n.Pause()()
	for _, w := range writers {
		w.files.Lock()
		defer w.files.Unlock()
	}
	root = n.TempDir()
	must(n.T, os.CopyFS(root, n.filesAtOneMoment()))
	for _, w := range writers {
		for _, c := range w.unsynced[:w.copied] {
			f, err := os.OpenFile(filepath.Join(root, filepath.Base(w.dir), fmt.Sprintf(segmentName, c.segment)), os.O_WRONLY, 0)
			must(n.T, err)
			_, err = f.WriteAt(make([]byte, len(c.data)), int64(c.position-c.segment))
			must(n.T, errors.Join(err, f.Close()))
		}
	}
	return root
}

// filesAtOneMoment reads the disk of a paused log, which may be retiring a full file. One reading can mix
// files from before and after a step of that, as no power cut does. No step is undone, so two equal readings mix none.
func (n *node) filesAtOneMoment() fstest.MapFS {
	var earlier fstest.MapFS
	for {
		files, err := readTree(os.DirFS(n.root))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		must(n.T, err)
		if reflect.DeepEqual(files, earlier) {
			return files
		}
		earlier = files
	}
}

func readTree(tree fs.FS) (fstest.MapFS, error) {
	files := fstest.MapFS{}
	return files, fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		files[path] = &fstest.MapFile{Mode: entry.Type()}
		if !entry.IsDir() {
			files[path].Data, err = fs.ReadFile(tree, path)
		}
		return err
	})
}

// A writer remembers what it has appended to a stream.
type writer struct {
	*Stream
	data     []byte
	outcomes chan error
	doubted  bool // it was found separated
}

func (n *node) open(stream int) (*writer, error) {
	w := &writer{outcomes: make(chan error, 100)}
	var segments []Segment
	var err error
	w.Stream, segments, err = n.OpenStream(n.dir(stream), Hooks{
		Saved:  func(uint64) { w.outcomes <- nil },
		Failed: func(err error) { w.outcomes <- err },
	})
	if err != nil {
		return nil, err
	}
	w.doubted = w.Separated()
	var last Segment
	for _, last = range segments {
		data, err := w.Read(last, math.MaxUint64)
		must(n.T, err)
		w.data = append(w.data, data...)
	}
	return w, w.Begin(last)
}

func (n *node) mustOpen(stream int) *writer {
	n.Helper()
	w, err := n.open(stream)
	must(n.T, err)
	return w
}

// write returns when the bytes are durable.
func (w *writer) write(text string, newSegment bool) error {
	w.Append([]byte(text), newSegment)
	err := <-w.outcomes
	if err == nil {
		w.data = append(w.data, text...)
	}
	return err
}

func (n *node) want(stream int, want string) {
	n.Helper()
	if got := n.mustOpen(stream).data; string(got) != want {
		n.Fatalf("stream %d has %d bytes %.40q, want %d bytes %.40q", stream, len(got), got, len(want), want)
	}
}

func TestAStreamThatWasSeparatedIsDoubtedOnlyOnce(t *testing.T) {
	first := start(t, t.TempDir(), 1<<20)
	root := first.powerCut(first.mustOpen(0))
	first.Close()
	must(t, os.RemoveAll(filepath.Join(root, "wal")))
	for _, want := range []bool{true, false} {
		n := start(t, root, 1<<20)
		w := n.mustOpen(0)
		if w.doubted != want {
			t.Errorf("that the stream is doubted is %v", w.doubted)
		}
		must(t, w.Close())
		n.Close()
	}
}

func TestEverySavedByteOutlastsAPowerCut(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	root := t.TempDir()
	var want [streams][]byte
	for round := range 12 {
		n := start(t, root, 8*blockSize)
		var writers []*writer
		for i := range streams {
			writers = append(writers, n.mustOpen(i))
			if !bytes.Equal(writers[i].data, want[i]) {
				t.Fatalf("round %d: stream %d has lost or changed bytes", round, i)
			}
			if writers[i].doubted {
				t.Fatalf("round %d: stream %d is doubted after a mere power cut", round, i)
			}
		}
		for step := range 1 + random.IntN(40) {
			i := random.IntN(streams)
			must(t, writers[i].write(fmt.Sprintf("%*d", 1+random.IntN(2*blockSize), step), random.IntN(8) == 0))
			must(t, writers[i].copyOut(false))
			want[i] = writers[i].data
		}
		root = n.powerCut(writers...)
		n.Close()
	}
}

func TestOneSyncServesAllStreamsThatWait(t *testing.T) {
	n := start(t, t.TempDir(), 0)
	defer n.Close()
	writers := []*writer{n.mustOpen(0), n.mustOpen(1), n.mustOpen(2)}
	resume := n.Pause()
	for _, w := range writers {
		w.Append([]byte("a"), false)
		w.Append([]byte("b"), false)
	}
	resume()
	for _, w := range writers {
		must(t, <-w.outcomes)
	}
	defer n.Pause()()
	if n.number != 1 {
		t.Errorf("it took %d batches", n.number)
	}
}

func TestTheLogStaysSmallAndIsEmptyAfterACleanStop(t *testing.T) {
	n := start(t, t.TempDir(), 4*blockSize)
	idle := n.mustOpen(0)
	busy := n.mustOpen(1)
	must(t, idle.write("once", false))
	for range 200 {
		must(t, busy.write("again", false))
		if count := len(n.files()); count > maxFullFiles+4 {
			t.Fatalf("the log has %d files", count)
		}
		if count := len(n.glob("*")); count > 2*(maxFullFiles+4)+streams {
			t.Fatalf("the log has %d files, with the empty ones", count)
		}
	}
	must(t, errors.Join(idle.Close(), busy.Close()))
	n.Close()
	if files := n.glob("*"); len(files) > 0 {
		t.Errorf("%v are left", files)
	}
	n = start(t, n.root, 0)
	defer n.Close()
	n.want(0, "once")
	n.want(1, string(busy.data))
}

// crashed returns a disk whose log has one batch for each of these: a0 b0 a1 b1 c0 b2.
func crashed(t *testing.T) *node {
	n := start(t, t.TempDir(), 0)
	defer n.Close()
	writers := []*writer{n.mustOpen(0), n.mustOpen(1), n.mustOpen(2)}
	for _, text := range []string{"a0", "b0", "a1", "b1", "c0", "b2"} {
		must(t, writers[text[0]-'a'].write(text, false))
	}
	return &node{T: t, root: n.powerCut(writers...)}
}

func TestATornEndIsDroppedAndDamageBeforeItIsRefused(t *testing.T) {
	const table = headerSize + 1
	const data = headerSize + rowSize
	const damaged = "damaged"
	for name, test := range map[string]struct {
		batch, offset int
		want          [streams]string
	}{
		"the last batch's table":       {5, table, [streams]string{"a0a1", "b0b1", "c0"}},
		"the last batch's data":        {5, data, [streams]string{"a0a1", "b0b1", "c0"}},
		"one stream's last data":       {2, data, [streams]string{damaged, "b0b1b2", "c0"}},
		"the table of an early batch":  {2, table, [streams]string{damaged, "b0b1b2", "c0"}},
		"the table of a later batch":   {4, table, [streams]string{damaged, "b0b1b2", damaged}},
		"data that more data follows":  {1, data, [streams]string{"a0a1", "\x00\x00b1b2", "c0"}}, // its owner's checksums find the hole
		"the padding behind the batch": {2, blockSize - 1, [streams]string{"a0a1", "b0b1b2", "c0"}},
	} {
		t.Run(name, func(t *testing.T) {
			disk := crashed(t)
			path := disk.files()[0]
			content, err := os.ReadFile(path)
			must(t, err)
			content[test.batch*blockSize+test.offset] ^= 4
			must(t, os.WriteFile(path, content, 0o600))
			// The verdict must outlast a restart.
			start(t, disk.root, 0).Close()
			n := start(t, disk.root, 0)
			defer n.Close()
			opened := 0
			for i, want := range test.want {
				w, err := n.open(i)
				if want == damaged {
					if !errors.Is(err, ErrDamaged) {
						t.Errorf("stream %d was opened in spite of the damage: %v", i, err)
					}
					must(t, os.RemoveAll(n.dir(i)))
					n.Forget(n.dir(i))
					continue
				}
				must(t, err)
				opened++
				// Whatever the segment had of a batch that was never synced is for its owner to judge.
				if got := string(bytes.TrimRight(w.data, "\x00")); got != want {
					t.Errorf("stream %d has %q, want %q", i, got, want)
				}
			}
			// Only the files of the runs that have just begun may be there.
			if files := slices.Concat(n.files(), n.glob("expect-*")); len(files) > 0 {
				t.Errorf("%v are left", files)
			}
			if runs := n.glob("run-*"); len(runs) != opened {
				t.Errorf("%d streams are open, and the log keeps the runs %v", opened, runs)
			}
		})
	}
}

func TestADirectoryThatWasEmptiedOrReplacedGetsNothingFromTheLog(t *testing.T) {
	n := start(t, t.TempDir(), 0)
	defer n.Close()
	old := n.mustOpen(1)
	must(t, old.write("old", false))
	must(t, old.Close())
	backup := t.TempDir()
	must(t, os.CopyFS(backup, os.DirFS(n.dir(1))))
	writers := []*writer{n.mustOpen(0), n.mustOpen(1), n.mustOpen(2)}
	for _, w := range writers {
		must(t, w.write("new", false))
	}
	disk := &node{T: t, root: n.powerCut(writers...)}
	must(t, errors.Join(os.RemoveAll(disk.dir(0)), os.RemoveAll(disk.dir(1)), os.CopyFS(disk.dir(1), os.DirFS(backup))))
	n = start(t, disk.root, 0)
	defer n.Close()
	n.want(0, "")
	n.want(1, "old")
	n.want(2, "new")
}

func TestADroppedSegmentDoesNotComeBack(t *testing.T) {
	n := start(t, t.TempDir(), 0)
	defer n.Close()
	w := n.mustOpen(0)
	must(t, errors.Join(w.write("first", false), w.write("second", true), w.DropBefore(uint64(len("first")))))
	n = start(t, n.powerCut(w), 0)
	defer n.Close()
	n.want(0, "second")
}

func TestAStreamThatCannotBeSyncedLosesNothingAndStopsNoOther(t *testing.T) {
	n := start(t, t.TempDir(), 4*blockSize)
	defer n.Close()
	broken := n.mustOpen(0)
	other := n.mustOpen(1)
	obstacle := broken.path(segmentName, 0)
	must(t, os.Mkdir(obstacle, 0o700))
	must(t, broken.write("kept", false))
	for range 100 {
		must(t, other.write("more", false))
	}
	if err := <-broken.outcomes; !errors.Is(err, syscall.EISDIR) {
		t.Fatalf("its owner was told %v", err)
	}
	if count := len(n.files()); count > maxFullFiles+5 {
		t.Errorf("the log has %d files", count)
	}
	if _, err := n.open(0); err == nil {
		t.Fatal("it was opened without its last write")
	}
	must(t, os.Remove(obstacle))
	after := start(t, n.powerCut(other), 0)
	defer after.Close()
	after.want(0, "kept")
	n.want(0, "kept")
}

// A limit on the size of files stands in for the full disk. It holds for the whole process,
// so no test here may run in parallel, and it must leave room for the log that go test keeps.
const sizeLimit = 8 << 20

func TestAFailedWriteIsNotSavedAndLeavesNoDamage(t *testing.T) {
	n := start(t, t.TempDir(), 0)
	defer n.Close()
	unlucky := n.mustOpen(0)
	other := n.mustOpen(1)
	must(t, unlucky.write("saved", false))
	var limit syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: sizeLimit, Max: limit.Max}))
	err := unlucky.write(strings.Repeat("x", sizeLimit), false)
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit))
	if !errors.Is(err, ErrWrite) {
		t.Fatalf("the write gave %v", err)
	}
	must(t, other.write("later", false))
	n = start(t, n.powerCut(other), 0)
	defer n.Close()
	n.want(0, "saved")
	n.want(1, "later")
}

func TestSavedComesAfterTheWrite(t *testing.T) {
	n := start(t, t.TempDir(), 0)
	defer n.Close()
	onDisk := func() bool {
		for _, path := range n.files() {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte("needle")) {
				return true
			}
		}
		return false
	}
	var after atomic.Bool
	var saved sync.WaitGroup
	saved.Add(1)
	s, _, err := n.OpenStream(n.dir(0), Hooks{
		Saved: func(uint64) { after.Store(onDisk()); saved.Done() },
	})
	must(t, err)
	must(t, s.Begin(Segment{}))
	s.Append([]byte("needle"), false)
	saved.Wait()
	if !after.Load() {
		t.Error("the bytes were not in the log at Saved")
	}
}

func TestACrashedStreamIsRepairedOnceTheDiskHasRoom(t *testing.T) {
	n := start(t, t.TempDir(), 0)
	defer n.Close()
	w := n.mustOpen(0)
	must(t, w.write(strings.Repeat("x", sizeLimit+blockSize), false))
	root := n.powerCut(w)
	var limit syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: sizeLimit, Max: limit.Max}))
	full := start(t, root, 0)
	_, err := full.open(0)
	full.Close()
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit))
	if !errors.Is(err, syscall.EFBIG) {
		t.Fatalf("the repair gave %v", err)
	}
	n = start(t, root, 0)
	defer n.Close()
	n.want(0, string(w.data))
}

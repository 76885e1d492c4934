package overlay

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/lab/loopdisk"
)

// smallOnes is a base with one small file, all of whose bytes are 1.
type smallOnes struct{ ones }

const smallSize = 6 * blockSize

func (smallOnes) Sizes() map[string]int64 { return map[string]int64{"disk": smallSize} }

// A flushModel makes random changes to an Overlay, and knows each state that its files have had since the last Flush.
type flushModel struct {
	t      *testing.T
	random *rand.Rand
	dir    string
	base   Base
	fault  Fault
	o      *Overlay
	states []map[string][]byte
}

func newFlushModel(t *testing.T, dir string, seed uint64) *flushModel {
	m := &flushModel{t: t, random: rand.New(rand.NewPCG(seed, 1)), dir: dir, base: smallOnes{}, fault: noFault}
	m.states = []map[string][]byte{{"disk": bytes.Repeat([]byte{1}, smallSize)}}
	must(t, Init(dir, noFault))
	m.open()
	t.Cleanup(func() { m.o.Close() })
	return m
}

func (m *flushModel) open() {
	var err error
	m.o, err = Open(m.dir, m.base, Options{FetchPatience: time.Nanosecond, Fault: func(step string) error { return m.fault(step) }})
	must(m.t, err)
}

// step adds the next state before it makes the change, so that a crash may come at any point of that.
func (m *flushModel) step(value byte) {
	t, ctx := m.t, m.t.Context()
	next := maps.Clone(m.states[len(m.states)-1])
	m.states = append(m.states, next)
	name := []string{"disk", "disk", "new"}[m.random.IntN(3)]
	content, exists := next[name]
	unit := []int{512, blockSize}[m.random.IntN(2)]
	from := m.random.IntN(smallSize/unit) * unit
	to := from + (1+m.random.IntN(2*blockSize/unit))*unit
	resized := func(size int) []byte { return slices.Concat(content, make([]byte, size))[:size] }
	switch roll := m.random.IntN(100); {
	case !exists:
		next[name] = nil
		must(t, m.o.Create(name))
	case roll < 40:
		next[name] = resized(max(to, len(content)))
		copy(next[name][from:], bytes.Repeat([]byte{value}, to-from))
		must(t, m.o.WriteAt(ctx, name, next[name][from:to], int64(from)))
	case roll < 48:
		next[name] = resized(len(content))
		clear(next[name][min(from, len(content)):min(to, len(content))])
		must(t, m.o.PunchHole(ctx, name, int64(from), int64(to-from)))
	case roll < 58:
		next[name] = resized(from)
		must(t, m.o.Truncate(name, int64(from)))
	case roll < 60:
		delete(next, name)
		must(t, m.o.Remove(name))
	case roll < 78:
		must(t, m.o.Flush())
		m.states = []map[string][]byte{next}
	case roll < 95:
		generation, err := m.o.Freeze()
		must(t, err)
		if roll >= 88 {
			must(t, m.o.Fold(ctx, 1, generation))
		}
	default:
		m.o.Close()
		m.open()
	}
}

// check opens what a crash has left. Each file must have a size, and each sector bytes, that it has had since the last Flush.
func (m *flushModel) check(dir, when string) {
	t := m.t
	o, err := OpenFlushed(dir, smallOnes{}, Options{Fault: noFault})
	must(t, err)
	defer o.Close()
	v, err := o.View(Newest)
	must(t, err)
	defer v.Release()
	for _, name := range []string{"disk", "new"} {
		size, exists := v.Size(name)
		if !slices.ContainsFunc(m.states, func(state map[string][]byte) bool {
			content, has := state[name]
			return has == exists && len(content) == int(size)
		}) {
			t.Fatalf("%s, %s has %d bytes, and its existence is %v", when, name, size, exists)
		}
		for at := 0; at < int(size); at += 512 {
			sector := make([]byte, 512)
			if _, err := v.ReadAt(t.Context(), name, sector, int64(at)); err != io.EOF {
				must(t, err)
			}
			if !slices.ContainsFunc(m.states, func(state map[string][]byte) bool {
				return at < len(state[name]) && bytes.HasPrefix(state[name][at:], sector)
			}) {
				t.Fatalf("%s, %s has %d at byte %d, which it has not had since the last flush", when, name, sector[0], at)
			}
		}
	}
}

// Here all data has reached the disk by itself, even what the flush log does not know of.
func TestFlushedChangesOutlastACrashAtEveryStep(t *testing.T) { crashAtEveryStep(t, smallOnes{}) }

func crashAtEveryStep(t *testing.T, base Base) {
	for seed := range uint64(4) {
		m := newFlushModel(t, t.TempDir(), seed)
		m.o.Close()
		m.base = base
		m.open()
		crashed := filepath.Join(t.TempDir(), "copy")
		for step := range 60 {
			m.fault = func(before string) error {
				must(t, errors.Join(os.RemoveAll(crashed), os.CopyFS(crashed, os.DirFS(m.dir))))
				m.check(crashed, fmt.Sprintf("with the seed %d, in step %d before %q", seed, step, before))
				return nil
			}
			m.step(byte(2 + step))
		}
	}
}

// A copy of a loop device's file has nothing that was only in memory. The maps are synced, as if they had overtaken their data.
func TestFlushedChangesOutlastAPowerCut(t *testing.T) {
	loopdisk.Need(t)
	mount := func(t *testing.T, image string) string {
		dir := t.TempDir()
		loopdisk.Mount(t, image, dir)
		t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
		return dir
	}
	image := loopdisk.Create(t, "16M")
	m := newFlushModel(t, mount(t, image), 1)
	for step := range 100 {
		m.step(byte(2 + step))
		if step%5 != 0 {
			continue
		}
		mapFiles, err := filepath.Glob(filepath.Join(m.dir, "*", "*"+mapSuffix))
		must(t, err)
		for _, path := range mapFiles {
			must(t, dirs.Sync(path))
		}
		m.check(mount(t, copyAtRest(t, image)), fmt.Sprint("after step ", step))
	}
}

// copyAtRest returns a copy of an image during which the kernel has written nothing to it.
func copyAtRest(t *testing.T, image string) string {
	for {
		copied := loopdisk.Copy(t, image)
		theirs, err := os.ReadFile(copied)
		must(t, err)
		ours, err := os.ReadFile(image)
		must(t, err)
		if bytes.Equal(theirs, ours) {
			return copied
		}
	}
}

func TestOnlyTheLastFlushMayBeTorn(t *testing.T) {
	m := newFlushModel(t, t.TempDir(), 1)
	for block := range int64(3) {
		must(t, m.o.WriteAt(t.Context(), "disk", []byte{2}, block*blockSize))
		must(t, m.o.Flush())
	}
	path := filepath.Join(m.dir, flushLogFile)
	log, err := os.ReadFile(path)
	must(t, err)
	m.states[0]["disk"][0] = 2
	m.states[0]["disk"][blockSize] = 2
	must(t, os.WriteFile(path, log[:len(log)-1], 0o600))
	m.check(m.dir, "with a torn flush")

	wantDamaged := func(what string) {
		if _, err := OpenFlushed(m.dir, smallOnes{}, Options{Fault: noFault}); !errors.Is(err, ErrDamaged) {
			t.Errorf("with %s, opening says: %v", what, err)
		}
	}
	log[len(log)/2]++
	must(t, os.WriteFile(path, log, 0o600))
	wantDamaged("a wrong byte in an earlier flush")
	log[len(log)/2]--
	must(t, os.WriteFile(path, log, 0o600))
	must(t, os.Truncate(filepath.Join(m.dir, "1", "0"+dataSuffix), 0))
	wantDamaged("emptied data")
}

func TestACutThatTheLogHasNoRoomForLosesNoFlushedWrite(t *testing.T) {
	for _, size := range []int{-1, 0, blockSize + 512} { // the first is a removal
		for _, restarts := range []bool{false, true} {
			m := newFlushModel(t, t.TempDir(), 1)
			flushed := m.states[0]
			flushed["new"] = bytes.Repeat([]byte{2}, smallSize)
			flushed["disk"][0] = 3
			must(t, m.o.Create("new"))
			must(t, m.o.WriteAt(t.Context(), "new", flushed["new"], 0))
			must(t, m.o.WriteAt(t.Context(), "disk", []byte{3}, 0))
			must(t, m.o.Flush())
			if restarts { // the log must then be rewritten before it can be told
				m.o.Close()
				m.open()
			}
			m.fault = func(step string) error {
				if strings.HasSuffix(step, "the flush log") {
					return syscall.ENOSPC
				}
				return nil
			}
			next := maps.Clone(flushed)
			m.states = append(m.states, next)
			if size < 0 {
				delete(next, "new")
				must(t, m.o.WriterOf(1).Remove("new"))
			} else {
				next["new"] = next["new"][:size]
				must(t, m.o.WriterOf(1).Truncate("new", int64(size)))
			}
			m.check(m.dir, fmt.Sprint("after a cut to ", size))
			if size <= 0 {
				continue
			}
			m.fault = noFault
			must(t, m.o.Flush())
			must(t, os.Truncate(filepath.Join(m.dir, "1", "0"+dataSuffix), 0))
			if _, err := OpenFlushed(m.dir, smallOnes{}, Options{Fault: noFault}); !errors.Is(err, ErrDamaged) {
				t.Errorf("the data was emptied after the log had learnt of the cut, and opening says: %v", err)
			}
		}
	}
}

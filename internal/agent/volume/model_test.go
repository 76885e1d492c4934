package volume_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/layer"
)

const block = layer.BlockSize

// files is what a volume or a snapshot should have. Its arrays are replaced, never changed.
type files map[string][]byte

func resized(data []byte, size int) []byte {
	next := make([]byte, size)
	copy(next, data)
	return next
}

func (f files) with(name string, data []byte) files {
	next := maps.Clone(f)
	next[name] = data
	return next
}

func (f files) written(name string, p []byte, offset int) files {
	data := resized(f[name], max(len(f[name]), offset+len(p)))
	copy(data[offset:], p)
	return f.with(name, data)
}

func readFiles(ctx context.Context, v *volume.Volume) (files, error) {
	all := files{}
	for _, f := range v.Files() {
		data := bytes.Repeat([]byte{0xEE}, int(f.Size())+1)
		n, err := f.ReadAt(ctx, data, 0)
		if err != io.EOF {
			return nil, fmt.Errorf("reading %s to its end gave %d bytes and %w", f.Name(), n, err)
		}
		all[f.Name()] = data[:n]
	}
	return all, nil
}

// between returns an error unless each file's existence, its size and each of its
// bytes are as they were before some change or as they would be after it.
func (f files) between(before, after files) error {
	for name := range before {
		if f[name] == nil && after[name] != nil {
			return fmt.Errorf("%s is missing", name)
		}
	}
	at := func(data []byte, i int) byte {
		if i < len(data) {
			return data[i]
		}
		return 0
	}
	for name, data := range f {
		old := before[name]
		next := after[name]
		if (old == nil || len(data) != len(old)) && (next == nil || len(data) != len(next)) {
			return fmt.Errorf("%s has %d bytes, and should have %d or %d, or not exist", name, len(data), len(old), len(next))
		}
		if bytes.Equal(data, next) {
			continue
		}
		for i, b := range data {
			if b != at(old, i) && (b != at(next, i) || i >= len(next)) {
				return fmt.Errorf("byte %d of %s is %#x, and should be %#x or %#x", i, name, b, at(old, i), at(next, i))
			}
		}
	}
	return nil
}

func (f files) equal(want files) error { return f.between(want, want) }

// A sandbox is a volume, and the plain byte arrays that it must equal.
type sandbox struct {
	host    *host
	name    string
	id      uint64
	depth   int // at its last checkpoint
	files   files
	mapped  []byte
	past    []files // as it was at some checkpoints
	running []*attempt
	// captured are those that the volume publishes by itself.
	captured []*attempt
	// hasMetFullDisk says that the disk has been full while there were some.
	hasMetFullDisk bool
	// start has the files that it was opened or forked with, or is nil.
	start files
	// isRollingBack says that its ID may change.
	isRollingBack bool
}

func (s *sandbox) volume() *volume.Volume { return s.host.Volume(s.name) }

// An attempt is a checkpoint whose Publish was called. Its number is its snapshot's label.
type attempt struct {
	number  int
	sandbox *sandbox
	files   files
	hurried bool // it was given too little time

	done     chan struct{}
	snapshot *api.Snapshot // nil unless it was confirmed
	err      error
	deleted  bool
}

// A model does things to sandboxes and to their byte arrays, and compares them.
// A call may fail only if its host has died, or has a full disk.
type model struct {
	t          *testing.T
	repository *repository
	namespace  string
	random     *rand.Rand
	hosts      []*host
	sandboxes  []*sandbox
	attempts   []*attempt
	opened     int
	counts     map[string]int
	captures   bool // half of the checkpoints use PublishLater
	covers     atomic.Int64
	forks      bool // volumes are forked and rolled back on their hosts, and so may share holds on longer chains
}

func newModel(t *testing.T, r *repository, seed uint64, hosts int) *model {
	m := &model{t: t, repository: r, random: rand.New(rand.NewPCG(seed, 0)), counts: map[string]int{}}
	for range hosts {
		m.hosts = append(m.hosts, newHost(t, r))
	}
	m.namespace = fmt.Sprint("run-", r.hosts.Add(1))
	return m
}

func pick[T any](m *model, from []T) T { return from[m.random.IntN(len(from))] }

// excuse ends the test unless a fault explains an error.
func (m *model) excuse(h *host, what string, err error) {
	m.t.Helper()
	if !h.dead() && !errors.Is(err, syscall.ENOSPC) {
		m.t.Fatalf("%s: %v", what, err)
	}
	if _, real := errors.AsType[*fs.PathError](err); real {
		m.counts["refusals by a real disk"]++
	}
}

func (m *model) emptyDisk(h *host) {
	if h.fullAt.Swap(0) == 0 {
		return
	}
	m.counts["full disks"]++
	for _, s := range m.sandboxes {
		s.hasMetFullDisk = s.hasMetFullDisk || s.host == h && len(s.captured) > 0
	}
}

// heal gives a host room on its disk, and a new process if it needs one.
func (m *model) heal(h *host) {
	m.emptyDisk(h)
	if !h.dead() {
		return
	}
	m.counts["deaths"]++
	for _, s := range m.sandboxes {
		if s.host == h {
			m.awaitCheckpoints(s)
		}
	}
	if m.random.IntN(3) == 0 {
		h.restartCold()
	} else {
		h.restart()
	}
	for _, s := range m.sandboxes {
		if s.host == h && (s.volume() == nil || s.volume().ID() != s.id && !s.isRollingBack) {
			m.t.Fatalf("%s was not adopted under its ID", s.name)
		}
		if s.host == h {
			m.counts["captures that outlived their process"] += s.volume().Status().WaitingCaptures
		}
	}
}

// retry repeats something until its host lives through it.
func (m *model) retry(h *host, what string, do func() error) {
	m.t.Helper()
	for {
		err := do()
		if err == nil && !h.dead() {
			return
		}
		m.excuse(h, what, err)
		m.heal(h)
	}
}

func (m *model) read(s *sandbox) (got files) {
	m.t.Helper()
	m.retry(s.host, "reading "+s.name, func() (err error) {
		got, err = readFiles(s.host.ctx(), s.volume())
		return err
	})
	return got
}

// check compares all of a sandbox with its arrays, and sees that its chains are held.
func (m *model) check(s *sandbox) {
	m.t.Helper()
	if err := m.read(s).equal(s.files); err != nil {
		m.t.Fatalf("%s: %v", s.name, err)
	}
	if s.mapped != nil {
		got := make([]byte, len(s.mapped))
		m.retry(s.host, "reading the mapped file", func() error {
			_, err := s.volume().Mapped().ReadAt(s.host.ctx(), got, 0)
			return err
		})
		if !bytes.Equal(got, s.mapped) {
			m.t.Fatalf("the mapped file of %s has changed", s.name)
		}
	}
	v := s.volume()
	heads := []string{v.Status().Head}
	held := s.host.held()
	if v.Status().Head != heads[0] {
		return // a checkpoint has just moved it
	}
	if s.mapped != nil {
		heads = append(heads, v.Mapped().Head())
	}
	if m.forks {
		heads = v.HeldLayers()
		held = s.host.held()
		if !slices.Equal(heads, v.HeldLayers()) {
			return
		}
	}
	for _, head := range heads {
		if head != "" && held[head] == 0 {
			m.t.Fatalf("%s reads from layer %s, which is not held", s.name, head)
		}
	}
}

// change makes one change. If that fails, any part of it may have been made.
func (m *model) change(s *sandbox, what string, after files, do func() error) {
	m.t.Helper()
	m.counts[what]++
	err := do()
	if err == nil {
		s.files = after
		return
	}
	m.excuse(s.host, what, err)
	m.heal(s.host)
	got := m.read(s)
	if wrong := got.between(s.files, after); wrong != nil {
		m.t.Fatalf("%s: after %s failed with %q: %v", s.name, what, err, wrong)
	}
	s.files = got
}

// content returns bytes that are noise, text, zeros, or what a file had at an earlier checkpoint.
func (m *model) content(s *sandbox, name string, offset, length int) []byte {
	data := make([]byte, length)
	switch m.random.IntN(6) {
	case 0:
	case 1, 2:
		if old := pick(m, s.past)[name]; offset < len(old) {
			copy(data, old[offset:])
		}
	case 3:
		copy(data, bytes.Repeat(fmt.Appendf(nil, "%7d ", m.random.IntN(50)), length/8+1))
	default:
		for i := range data {
			data[i] = byte(m.random.Uint32())
		}
	}
	return data
}

func (m *model) write(s *sandbox, name string, offset, length int) {
	m.t.Helper()
	data := m.content(s, name, offset, length)
	m.change(s, "writes", s.files.written(name, data, offset), func() error {
		_, err := s.volume().File(name).WriteAt(s.host.ctx(), data, int64(offset))
		return err
	})
}

func (m *model) punch(s *sandbox, name string, offset, length int) {
	m.t.Helper()
	data := slices.Clone(s.files[name])
	clear(data[min(offset, len(data)):min(offset+length, len(data))])
	m.change(s, "holes", s.files.with(name, data), func() error {
		return s.volume().File(name).PunchHole(s.host.ctx(), int64(offset), int64(length))
	})
}

func (m *model) truncate(s *sandbox, name string, size int) {
	m.t.Helper()
	m.change(s, "truncations", s.files.with(name, resized(s.files[name], size)), func() error {
		return s.volume().File(name).Truncate(int64(size))
	})
}

// toggle removes a file that exists, and creates one that does not.
func (m *model) toggle(s *sandbox, name string) {
	m.t.Helper()
	after := s.files.with(name, []byte{})
	if s.files[name] != nil {
		delete(after, name)
		m.change(s, "removals", after, func() error { return s.volume().RemoveFile(name) })
		return
	}
	m.change(s, "creations", after, func() error {
		_, err := s.volume().CreateFile(name)
		return err
	})
}

// open makes a sandbox of a checkpoint, or of empty files if that is nil.
func (m *model) open(h *host, from *attempt) *sandbox {
	m.t.Helper()
	m.opened++
	s := &sandbox{host: h, name: fmt.Sprint("sandbox-", m.opened)}
	s.files = files{"memory": make([]byte, 48*block), "disk": make([]byte, 100*block+512)}
	if from != nil {
		m.counts["forks"]++
		s.files, s.start = from.files, from.files
	}
	o := volume.OpenOptions{Memory: "memory"}
	m.retry(h, "opening", func() (err error) {
		switch {
		case s.volume() != nil: // an earlier try lived long enough
		case from != nil:
			_, err = h.Open(h.ctx(), s.name, from.snapshot.Id, o)
		default:
			_, err = h.Create(h.ctx(), s.name, map[string]int64{"memory": 48 * block, "disk": 100*block + 512}, o)
		}
		return err
	})
	s.id = s.volume().ID()
	s.mapped = s.files["memory"]
	s.past = []files{s.files}
	m.sandboxes = append(m.sandboxes, s)
	return s
}

func (m *model) close(s *sandbox) {
	m.t.Helper()
	m.awaitCheckpoints(s)
	m.awaitCaptures(s)
	m.check(s)
	m.sandboxes = slices.DeleteFunc(m.sandboxes, func(other *sandbox) bool { return other == s })
	m.retry(s.host, "closing", func() error {
		if s.volume() == nil {
			return nil
		}
		return s.volume().Close(s.host.ctx())
	})
}

// A plan says how a checkpoint is taken.
type plan struct {
	pages   int           // how many runs of pages are added to it
	last    bool          // as in PublishOptions
	discard bool          // it is not published
	timeout time.Duration // if it is to be hurried
}

// checkpoint freezes a sandbox and publishes it in the background. It returns nil if that never begins.
func (m *model) checkpoint(s *sandbox, p plan) *attempt {
	m.t.Helper()
	checkpoint, err := s.volume().Freeze()
	must(m.t, err)
	if !m.addPages(s, checkpoint, p.pages) || p.discard {
		checkpoint.Discard()
		return nil
	}
	a := &attempt{number: len(m.attempts), sandbox: s, files: s.files, hurried: p.timeout > 0, done: make(chan struct{})}
	m.attempts = append(m.attempts, a)
	s.past = append(s.past[max(0, len(s.past)-4):], s.files)
	if m.captures && m.random.IntN(2) == 0 {
		m.publishLater(a, checkpoint)
		return nil
	}
	s.running = append(s.running, a)
	ctx, cancel := context.WithCancel(s.host.ctx())
	if a.hurried {
		time.AfterFunc(p.timeout, cancel)
	}
	o := volume.PublishOptions{Namespace: m.namespace, Labels: map[string]string{"attempt": strconv.Itoa(a.number)}, Last: p.last}
	go func() {
		defer close(a.done)
		defer cancel()
		a.snapshot, a.err = checkpoint.Publish(ctx, o)
	}()
	return a
}

// addPages does what the capture of a VM does. It reports whether the checkpoint can be published.
func (m *model) addPages(s *sandbox, checkpoint *volume.Checkpoint, runs int) bool {
	m.t.Helper()
	for range runs {
		pages := len(s.files["memory"]) / block
		offset := m.random.IntN(pages) * block
		length := min(1+m.random.IntN(4), pages-offset/block) * block
		data := m.content(s, "memory", offset, length)
		after := s.files.written("memory", data, offset)
		extent := layer.Extent{Offset: int64(offset), Length: int64(length), Zero: bytes.Count(data, []byte{0}) == length}
		var err error
		m.change(s, "added pages", after, func() error {
			err = checkpoint.Add("memory", []layer.Extent{extent}, bytes.NewReader(after["memory"]))
			if err != nil {
				m.emptyDisk(s.host) // it must refuse even if there is room again
				if _, refusal := checkpoint.Publish(s.host.ctx(), volume.PublishOptions{Namespace: m.namespace}); refusal == nil {
					m.t.Fatal("half a checkpoint was published")
				}
			}
			return err
		})
		if err != nil || s.volume() != checkpoint.Volume() {
			return false
		}
	}
	return true
}

func (m *model) awaitCheckpoints(s *sandbox) {
	m.t.Helper()
	for _, a := range s.running {
		<-a.done
		switch {
		case a.err == nil:
			m.counts["checkpoints"]++
		case !a.hurried:
			m.excuse(s.host, "publishing", a.err)
			fallthrough
		default:
			m.counts["failed checkpoints"]++
		}
	}
	s.running = nil
}

// save takes checkpoints until one is confirmed.
func (m *model) save(s *sandbox, p plan) *attempt {
	m.t.Helper()
	for {
		a := m.checkpoint(s, p)
		m.awaitCheckpoints(s)
		if a != nil && a.err == nil {
			return a
		}
		m.heal(s.host)
	}
}

// confirmed returns the checkpoints that have been published, and not deleted.
func (m *model) confirmed() []*attempt {
	return slices.DeleteFunc(slices.Clone(m.attempts), func(a *attempt) bool {
		return slices.Contains(a.sandbox.running, a) || a.snapshot == nil || a.deleted
	})
}

func (m *model) delete(a *attempt) {
	m.counts["deletions"]++
	must(m.t, m.repository.sdk.DeleteSnapshot(m.t.Context(), a.snapshot.Id))
	a.deleted = true
}

// finish closes all sandboxes and sees that nothing of them is left. Then it checks
// every snapshot, confirmed or not, on a host that has never seen it, and deletes it.
func (m *model) finish() {
	m.t.Helper()
	for _, h := range m.hosts {
		h.dieAt.Store(0)
		m.heal(h)
	}
	for len(m.sandboxes) > 0 {
		m.close(m.sandboxes[0])
	}
	for _, h := range m.hosts {
		h.awaitClean()
	}
	snapshots := m.listSnapshots()
	reader := newHost(m.t, m.repository)
	for _, a := range m.attempts {
		snapshot := snapshots[a.number]
		if snapshot == nil && a.snapshot != nil && !a.deleted {
			m.t.Fatalf("checkpoint %d was confirmed, and is gone", a.number)
		}
		if snapshot == nil {
			continue
		}
		if a.snapshot == nil {
			m.counts["checkpoints that were published unconfirmed"]++
		}
		a.snapshot = snapshot
		m.close(m.open(reader, a))
		m.delete(a)
	}
	reader.awaitClean()
	m.checkAges()
}

// listSnapshots returns the snapshots by the number of their attempt.
func (m *model) listSnapshots() map[int]*api.Snapshot {
	snapshots := map[int]*api.Snapshot{}
	for snapshot, err := range m.repository.sdk.Snapshots(m.t.Context(), m.namespace) {
		must(m.t, err)
		number, err := strconv.Atoi(snapshot.Labels["attempt"])
		must(m.t, err)
		if snapshots[number] != nil {
			m.t.Fatalf("checkpoint %d has two snapshots", number)
		}
		snapshots[number] = snapshot
	}
	return snapshots
}

func (m *model) checkAges() {
	latest := map[*sandbox]int64{}
	for _, a := range m.attempts {
		if a.snapshot == nil {
			continue
		}
		if a.snapshot.CreatedUnixMs <= latest[a.sandbox] {
			m.t.Errorf("checkpoint %d is no younger than the one before it", a.number)
		}
		latest[a.sandbox] = a.snapshot.CreatedUnixMs
	}
}

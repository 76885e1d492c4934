package agent_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client/agentclient"
)

var (
	duration = flag.Duration("duration", 10*time.Second, "how long the randomised test runs")
	seed     = flag.Uint64("seed", 1, "the seed of the randomised test's choices, though not of its timing")
)

const (
	sandboxes       = 4
	randomFileBytes = 2 * mib
	keptSnapshots   = 6
)

// saved has the snapshots that the sandboxes have made and not deleted.
type saved struct {
	mu       sync.Mutex // held while one is opened or deleted
	content  map[string]files
	order    []string
	requests atomic.Int64
}

// A sandbox works on one volume after another, and knows what each file must have.
type sandbox struct {
	h      host
	name   string
	random *rand.Rand
	saved  *saved

	content files  // "memory" is the writable view
	mapped  []byte // the memory as it was opened
	mapping *mapping

	// With captures, most checkpoints are waited for only later.
	captures bool
	waiting  []waitingCapture
	forks    bool
}

// TestRandomWork compares volumes on two hosts with byte arrays, while the agents and
// the nodes are killed. No call and no read or write may fail.
func TestRandomWork(t *testing.T) { workAtRandom(t, plainly) }

// TestRandomWorkWithCaptures also requires that each capture becomes a snapshot of just its own files.
func TestRandomWorkWithCaptures(t *testing.T) { workAtRandom(t, withCaptures) }

// A style says which calls the sandboxes make beside the plain ones.
type style int

const (
	plainly style = iota
	withCaptures
	withForks
)

func workAtRandom(t *testing.T, style style) {
	w := newWorld(t, 3)
	hosts := []host{w.startHost("--cache-size", "16MiB"), w.startHost()}
	first := files{"memory": noise(randomFileBytes), "disk": noise(randomFileBytes)}
	id := w.push(first)
	all := &saved{content: map[string]files{id: first}, order: []string{id}}

	var stop atomic.Bool
	var group sync.WaitGroup
	for i := range sandboxes {
		s := &sandbox{h: hosts[i%2], name: fmt.Sprint("vm", i), random: rand.New(rand.NewPCG(*seed, uint64(i))), saved: all}
		s.captures, s.forks = style >= withCaptures, style >= withForks
		group.Go(func() {
			err := s.fork()
			for err == nil && !stop.Load() {
				err = s.step()
			}
			err = errors.Join(err, s.leave())
			if err != nil {
				t.Errorf("%s: %v", s.name, err)
			}
		})
	}
	faults := func() map[string]int {
		defer group.Wait()
		defer stop.Store(true)
		return w.causeFaults(hosts)
	}()
	t.Logf("%d steps, with the faults %v", all.requests.Load(), faults)

	for id, content := range all.content {
		w.wantSnapshot(id, content)
	}
	if listed := w.snapshots(); len(listed) != len(all.content) {
		t.Errorf("the catalog has %d snapshots, and the sandboxes were told of %d", len(listed), len(all.content))
	}
	for _, h := range hosts {
		holder := h.Status().Holder
		w.eventually("all holds are released", func() bool { return w.holds(holder) == 0 })
	}
}

func (w *world) causeFaults(hosts []host) map[string]int {
	random := rand.New(rand.NewPCG(*seed, sandboxes))
	counts := map[string]int{}
	for end := time.Now().Add(*duration); time.Now().Before(end) && !w.Failed(); {
		time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
		h := hosts[random.IntN(len(hosts))]
		pid := h.Status().ServerPid
		switch choice := random.IntN(12); {
		case choice == 0:
			counts["node"]++
			node := w.cluster.Nodes()[random.IntN(3)]
			node.Kill()
			w.check(node.Start())
			w.check(node.Ready(w.ctx))
		case choice == 1:
			counts["supervisor"]++
			h.KillSupervisor()
			h.Launch()
			h.AwaitSuccessor(pid)
		case choice == 2 || len(h.Status().Lacks) > 0: // an old kernel cannot survive a kill
			counts["upgrade"]++
			h.Signal(syscall.SIGHUP)
			h.AwaitSuccessor(pid)
		default:
			counts["server"]++
			h.KillServer()
		}
	}
	return counts
}

func (s *sandbox) step() error {
	s.saved.requests.Add(1)
	switch choice := s.random.IntN(200); {
	case choice < 60:
		return s.write("disk", "disk")
	case choice < 90:
		return s.write("memory", "memory.diff")
	case choice < 130:
		return s.read("disk", "disk")
	case choice < 140:
		return s.read("memory", "memory.diff")
	case choice < 160:
		return s.touchMemory()
	case choice < 170:
		return s.punch()
	case choice < 176:
		return s.resize()
	case choice < 186:
		return s.replaceState()
	case choice < 192 && s.forks:
		return s.branch()
	case choice < 197 && s.captures:
		return s.capture()
	case choice < 199:
		return s.checkpoint()
	}
	return errors.Join(s.leave(), s.fork())
}

// span returns a range of a file. Half are whole pages, and a few are long.
func (s *sandbox) span(size int) (offset, length int) {
	offset = s.random.IntN(size)
	length = 1 + s.random.IntN(1<<(9+s.random.IntN(12)))
	if s.random.IntN(2) == 0 {
		offset &^= page - 1
		length = (length + page - 1) &^ (page - 1)
	}
	return offset, min(length, size-offset)
}

// with goes through the kernel's page cache half the time. The two ways must agree.
func (s *sandbox) with(name string, use func(*os.File) error) error {
	file, err := os.OpenFile(s.h.Path(s.name, name), os.O_RDWR|s.random.IntN(2)*unix.O_DIRECT, 0)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

func (s *sandbox) write(name, shownAs string) error {
	offset, length := s.span(len(s.content[name]))
	data := noise(length)
	copy(s.content[name][offset:], data)
	return s.with(shownAs, func(file *os.File) error {
		_, err := file.WriteAt(data, int64(offset))
		return err
	})
}

func (s *sandbox) read(name, shownAs string) error {
	offset, length := s.span(len(s.content[name]))
	return s.with(shownAs, func(file *os.File) error {
		got := make([]byte, length)
		_, err := file.ReadAt(got, int64(offset))
		return errors.Join(err, compare(shownAs, got, s.content[name], offset))
	})
}

func compare(what string, got, all []byte, offset int) error {
	if !bytes.Equal(got, all[offset:offset+len(got)]) {
		return fmt.Errorf("wrong bytes in %s, among the %d at %d", what, len(got), offset)
	}
	return nil
}

func (s *sandbox) touchMemory() error {
	offset, length := s.span(len(s.mapped))
	got, err := s.mapping.read(offset, length)
	return errors.Join(err, compare("mapped memory", got, s.mapped, offset), s.mapping.evict())
}

func (s *sandbox) punch() error {
	offset, length := s.span(len(s.content["disk"]))
	clear(s.content["disk"][offset : offset+length])
	return s.with("disk", func(file *os.File) error {
		return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(offset), int64(length))
	})
}

func (s *sandbox) resize() error {
	resized := make([]byte, randomFileBytes/2+s.random.IntN(randomFileBytes))
	copy(resized, s.content["disk"])
	s.content["disk"] = resized
	return os.Truncate(s.h.Path(s.name, "disk"), int64(len(resized)))
}

func (s *sandbox) replaceState() error {
	if s.content["state"] != nil && s.random.IntN(2) == 0 {
		delete(s.content, "state")
		return os.Remove(s.h.Path(s.name, "state"))
	}
	s.content["state"] = noise(1 + s.random.IntN(20000))
	return os.WriteFile(s.h.Path(s.name, "state"), s.content["state"], 0o600)
}

func (f files) clone() files {
	copied := maps.Clone(f)
	for name, data := range f {
		copied[name] = slices.Clone(data)
	}
	return copied
}

type waitingCapture struct {
	*agentclient.Capture
	content files
}

func (s *sandbox) capture() error {
	capture, err := s.h.Capture(s.h.w.ctx, &api.CheckpointVolumeRequest{Name: s.name, AsIs: true})
	if err == nil {
		s.waiting = append(s.waiting, waitingCapture{capture, s.content.clone()})
	}
	return err
}

// awaitCaptures compares each one's snapshot at once, since few are left at the end.
func (s *sandbox) awaitCaptures() error {
	for len(s.waiting) > 0 {
		capture := s.waiting[0]
		s.waiting = s.waiting[1:]
		snapshot, err := capture.Durable(s.h.w.ctx)
		if err != nil {
			return err
		}
		if err := errors.Join(s.compareSnapshot(snapshot.Id, capture.content), s.note(snapshot.Id, capture.content)); err != nil {
			return err
		}
	}
	return nil
}

func (s *sandbox) compareSnapshot(snapshot string, content files) error {
	name := s.name + "-reader"
	if _, err := s.h.OpenVolume(s.h.w.ctx, &api.OpenVolumeRequest{Name: name, Snapshot: snapshot}); err != nil {
		return err
	}
	wrong := s.compareVolume(name, snapshot, content)
	_, err := s.h.CloseVolume(s.h.w.ctx, &api.CloseVolumeRequest{Name: name, Discard: true})
	return errors.Join(wrong, err)
}

func (s *sandbox) checkpoint() error {
	resp, err := s.h.CheckpointVolume(s.h.w.ctx, &api.CheckpointVolumeRequest{Name: s.name, AsIs: true, Last: s.random.IntN(10) == 0})
	if err != nil {
		return err
	}
	return errors.Join(s.awaitCaptures(), s.note(resp.Snapshot.Id, s.content.clone()))
}

// note also deletes the oldest snapshot, from under whoever has opened it.
func (s *sandbox) note(snapshot string, content files) error {
	s.saved.mu.Lock()
	defer s.saved.mu.Unlock()
	s.saved.content[snapshot] = content
	s.saved.order = append(s.saved.order, snapshot)
	if len(s.saved.order) <= keptSnapshots {
		return nil
	}
	oldest := s.saved.order[0]
	s.saved.order = s.saved.order[1:]
	delete(s.saved.content, oldest)
	return s.h.w.sdk.DeleteSnapshot(s.h.w.ctx, oldest)
}

// fork opens any sandbox's snapshot, and checks all its files.
func (s *sandbox) fork() error {
	s.saved.mu.Lock()
	id := s.saved.order[s.random.IntN(len(s.saved.order))]
	s.content = s.saved.content[id].clone()
	_, err := s.h.OpenVolume(s.h.w.ctx, &api.OpenVolumeRequest{Name: s.name, Snapshot: id})
	s.saved.mu.Unlock()
	if err != nil {
		return err
	}
	s.mapped = slices.Clone(s.content["memory"])
	s.mapping, err = newMapping(s.h.w, s.h.Path(s.name, "memory"))
	if err != nil {
		return err
	}
	return s.compareVolume(s.name, id, s.content)
}

func (s *sandbox) compareVolume(volume, id string, content files) error {
	for name, want := range content {
		got, err := os.ReadFile(s.h.Path(volume, name))
		if err != nil || !bytes.Equal(got, want) {
			return fmt.Errorf("wrong bytes in %s of snapshot %s (%v)", name, id, err)
		}
	}
	return nil
}

// leave closes the volume first, and only then lets go of its memory.
func (s *sandbox) leave() error {
	if err := s.awaitCaptures(); err != nil {
		return err
	}
	_, err := s.h.CloseVolume(s.h.w.ctx, &api.CloseVolumeRequest{Name: s.name, Discard: true})
	if s.mapping == nil {
		return err
	}
	err = errors.Join(err, s.touchMemory())
	s.mapping.unmap()
	s.mapping = nil
	return err
}

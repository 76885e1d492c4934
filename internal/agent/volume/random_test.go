package volume_test

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	seeds = flag.Int("seeds", 2, "how many random runs to make")
	first = flag.Uint64("first-seed", 1, "the seed of the first random run")
	moves = flag.Int("moves", 1200, "how many things each random run does")

	smallDisk = flag.String("small-disk", "", "an empty file system of under 64 MiB, for a test to fill")
)

func TestVolumesEqualByteArraysThroughEverything(t *testing.T) { runAtRandom(t, false) }

func TestCapturesEqualByteArraysThroughEverything(t *testing.T) { runAtRandom(t, true) }

func runAtRandom(t *testing.T, captures bool) {
	t.Parallel()
	r := startRepository(t, 3, 2)
	stopKilling := killNodes(t, r)
	t.Run("seed", func(t *testing.T) {
		for i := range *seeds {
			seed := *first + uint64(i)
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				m := newModel(t, r, seed, 2)
				m.captures = captures
				for range *moves {
					m.move()
				}
				m.finish()
				t.Log(m.counts)
				if captures && m.counts["captures that outlived their process"] == 0 {
					t.Error("no capture has had to outlive its process")
				}
				for _, what := range []string{"deaths", "full disks", "checkpoints", "failed checkpoints", "forks", "deletions", "merges"} {
					if m.counts[what] == 0 {
						t.Errorf("the run had no %s", what)
					}
				}
			})
		}
	})
	t.Log("nodes killed:", stopKilling())
	r.awaitEmpty(t)
}

// TestARealDiskFillsAgainAndAgain reaches what no injected fault does: the journal, the
// cache and the scratch files, and writes that the kernel takes only in part.
func TestARealDiskFillsAgainAndAgain(t *testing.T) {
	if *smallDisk == "" {
		t.Skip("it needs -small-disk, as in `make volumes`")
	}
	r := startRepository(t, 1, 1)
	m := newModel(t, r, *first, 0)
	m.hosts = []*host{newHostIn(t, r, filepath.Join(*smallDisk, "host"))}
	var stop atomic.Bool
	var filler sync.WaitGroup
	filler.Go(func() {
		ballast := filepath.Join(*smallDisk, "ballast")
		data := make([]byte, 64<<20)
		for !stop.Load() {
			_ = os.WriteFile(ballast, data, 0o600) // it fails once the disk is full
			time.Sleep(rand.N(30 * time.Millisecond))
			_ = os.Remove(ballast)
			time.Sleep(rand.N(100 * time.Millisecond))
		}
	})
	defer stop.Store(true)
	for range *moves {
		m.move()
	}
	stop.Store(true)
	filler.Wait()
	m.finish()
	t.Log(m.counts)
	if m.counts["refusals by a real disk"] == 0 {
		t.Error("the disk was never full")
	}
	r.awaitEmpty(t)
}

// killNodes kills and restarts one node after another, until stop is called.
func killNodes(t *testing.T, r *repository) (stop func() int) {
	stopping := make(chan struct{})
	killed := make(chan int)
	go func() {
		for kills := 0; ; kills++ {
			select {
			case <-stopping:
				killed <- kills
				return
			case <-time.After(time.Second):
			}
			node := r.Nodes()[rand.IntN(len(r.Nodes()))]
			node.Kill()
			time.Sleep(rand.N(500 * time.Millisecond))
			if err := node.Start(); err != nil {
				t.Error(err)
			} else if err := node.Ready(t.Context()); err != nil {
				t.Error(err)
			}
		}
	}()
	return func() int {
		close(stopping)
		return <-killed
	}
}

// move does one thing at random.
func (m *model) move() {
	for _, h := range m.hosts {
		if h.dead() {
			m.heal(h)
		}
	}
	if len(m.sandboxes) == 0 {
		m.open(pick(m, m.hosts), nil)
	}
	// The oldest sandbox gets most of the work, so that its chain needs merging.
	s := m.sandboxes[0]
	if m.random.IntN(3) == 0 {
		s = pick(m, m.sandboxes)
	}
	switch roll := m.random.IntN(100); {
	case roll < 62:
		m.changeAFile(s)
	case roll < 76:
		m.takeACheckpoint(s)
	case roll < 82:
		m.awaitCheckpoints(s)
		m.check(s)
	case roll < 87:
		m.deleteSnapshots()
	case roll < 91:
		m.forkOrClose(s)
	default:
		m.planAFault(s.host)
	}
}

// place returns an offset or a length up to about limit, often at or beside a block's edge.
func (m *model) place(limit int) int {
	n := m.random.IntN(limit + 1)
	switch m.random.IntN(4) {
	case 0:
		return n
	case 1:
		return max(0, n-n%block+m.random.IntN(3)-1)
	}
	return n - n%block
}

func (m *model) changeAFile(s *sandbox) {
	name := pick(m, slices.Sorted(maps.Keys(s.files)))
	size := len(s.files[name])
	offset := m.place(min(size+2*block, 150*block))
	length := max(1, m.place(pick(m, []int{100, 3 * block, 8 * block, 40 * block})))
	switch roll := m.random.IntN(100); {
	case roll < 50:
		m.write(s, name, offset, length)
	case roll < 62:
		m.punch(s, name, offset, length)
	case roll < 72 && name != "memory":
		m.truncate(s, name, pick(m, []int{offset, offset + length, min(size+length, 200*block), 0}))
	case roll < 76:
		m.toggle(s, pick(m, []string{"disk", "state", ".tidemark.own"}))
	default:
		m.checkRange(s, name, offset, length)
	}
}

func (m *model) checkRange(s *sandbox, name string, offset, length int) {
	got := bytes.Repeat([]byte{0xEE}, length)
	m.retry(s.host, "reading a range", func() error {
		n, err := s.volume().File(name).ReadAt(s.host.ctx(), got[:length], int64(offset))
		got = got[:n]
		if err == io.EOF && n < length {
			return nil
		}
		return err
	})
	data := s.files[name]
	if !bytes.Equal(got, data[min(offset, len(data)):min(offset+length, len(data))]) {
		m.t.Fatalf("%s: %d bytes of %s at %d are wrong", s.name, length, name, offset)
	}
}

func (m *model) takeACheckpoint(s *sandbox) {
	if len(s.running) > 2 {
		m.awaitCheckpoints(s)
	}
	p := plan{pages: m.random.IntN(4)}
	switch m.random.IntN(12) {
	case 0:
		p.last = true
	case 1:
		p.discard = true
	case 2, 3:
		p.timeout = time.Duration(1+m.random.IntN(20_000)) * time.Microsecond
	}
	if depth := s.volume().Status().Depth; depth < s.depth {
		m.counts["merges"]++
	}
	s.depth = s.volume().Status().Depth
	m.checkpoint(s, p)
}

// deleteSnapshots keeps only a few, so that only holds protect most chains.
func (m *model) deleteSnapshots() {
	confirmed := m.confirmed()
	m.random.Shuffle(len(confirmed), func(i, j int) { confirmed[i], confirmed[j] = confirmed[j], confirmed[i] })
	for _, a := range confirmed[min(len(confirmed), m.random.IntN(4)):] {
		m.delete(a)
	}
}

func (m *model) forkOrClose(s *sandbox) {
	confirmed := m.confirmed()
	switch {
	case len(m.sandboxes) > 3:
		m.close(pick(m, m.sandboxes))
	case len(confirmed) > 0 && m.random.IntN(2) == 0:
		m.check(m.open(pick(m, m.hosts), pick(m, confirmed)))
	default:
		m.check(m.open(pick(m, m.hosts), m.save(s, plan{pages: 1})))
	}
}

func (m *model) planAFault(h *host) {
	soon := 1 + m.random.Int64N(40)
	switch m.random.IntN(6) {
	case 0, 1:
		h.dieAt.Store(h.steps.Load() + soon)
	case 2:
		h.fullAt.Store(h.diskSteps.Load() + soon)
	case 3:
		h.storeFaults.Store(30)
	default:
		h.storeFaults.Store(0)
	}
}

// script does each kind of thing once.
func (m *model) script() {
	h := m.hosts[0]
	s := m.open(h, nil)
	m.write(s, "disk", 100, 9*block)
	root := m.save(s, plan{pages: 1})
	m.truncate(s, "disk", 3*block+7)
	m.write(s, "disk", 5*block+9, block)
	m.punch(s, "disk", 50, 2*block)
	m.toggle(s, "state")
	fork := m.open(h, root)
	m.delete(root)
	m.save(s, plan{})
	m.toggle(s, "state")
	m.save(s, plan{last: true})
	m.close(s)
	m.close(fork)
}

// atEveryStep runs the script once for each of its steps, with a fault planned for that step.
func atEveryStep(t *testing.T, count func(*host) int64, planFault func(h *host, step int64)) {
	r := startRepository(t, 1, 1)
	dry := newModel(t, r, 1, 1)
	dry.script()
	steps := count(dry.hosts[0])
	dry.finish()
	t.Log("the script has", steps, "steps")
	t.Run("step", func(t *testing.T) {
		for step := range steps {
			t.Run(fmt.Sprint(step+1), func(t *testing.T) {
				t.Parallel()
				m := newModel(t, r, 1, 1)
				planFault(m.hosts[0], step+1)
				m.script()
				m.finish()
			})
		}
	})
	r.awaitEmpty(t)
}

func TestTheProcessMayDieAtEveryStep(t *testing.T) {
	t.Parallel()
	count := func(h *host) int64 { return h.steps.Load() }
	atEveryStep(t, count, func(h *host, step int64) { h.dieAt.Store(step) })
}

func TestTheDiskMayFillAtEveryStep(t *testing.T) {
	t.Parallel()
	count := func(h *host) int64 { return h.diskSteps.Load() }
	atEveryStep(t, count, func(h *host, step int64) { h.fullAt.Store(step) })
}

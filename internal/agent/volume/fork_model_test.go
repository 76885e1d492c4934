package volume_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// TestForksEqualByteArraysThroughEverything forks and rolls back at random, mostly at captures that are still waiting.
func TestForksEqualByteArraysThroughEverything(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 3, 2)
	stopKilling := killNodes(t, r)
	t.Run("seed", func(t *testing.T) {
		for i := range *seeds {
			seed := *first + uint64(i)
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				m := newModel(t, r, seed, 1)
				m.captures, m.forks = true, true
				m.coverOften(2 + int(seed%3))
				for range *moves / 3 {
					m.moveWithForks()
				}
				m.finish()
				m.counts["covers"] = int(m.covers.Load())
				t.Log(m.counts)
				for _, what := range []string{"deaths", "full disks", "forks on the host", "forks of a waiting capture", "rollbacks", "covers"} {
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

// coverOften parks generations, and keeps partial writes, as a long outage would.
func (m *model) coverOften(every int) {
	h := m.hosts[0]
	h.options = volume.WithCoverEvery(h.options, every)
	h.options.PartialWriteWait = time.Nanosecond
	h.onStep.Store(new(func(step string) {
		if step == "name a cover" {
			m.covers.Add(1)
		}
	}))
	h.restart()
}

func (m *model) moveWithForks() {
	if len(m.sandboxes) == 0 || m.random.IntN(12) > 0 {
		m.move()
		return
	}
	h := m.hosts[0]
	m.heal(h)
	// A checkpoint that is waited for would be an uncertain target, and would stall the model during an outage.
	for _, s := range m.sandboxes {
		m.awaitCheckpoints(s)
	}
	isAway := m.random.IntN(2) == 0
	if isAway {
		h.refuseUploads()
	}
	defer h.intercept.Store(nil)
	for range 1 + m.random.IntN(4) {
		s := pick(m, m.sandboxes)
		for range m.random.IntN(5) {
			m.changeAFile(s)
			m.changeAFile(s)
			m.captureNow(s)
		}
		m.planAFault(h)
		switch a := m.captureNow(s); {
		case a == nil:
		case m.random.IntN(2) == 0 && len(m.sandboxes) < 7:
			m.forkOnHost(s, a, 1+m.random.IntN(2))
		case m.random.IntN(4) == 0:
			m.rollBack(s, nil)
		default:
			m.changeAFile(s)
			m.rollBack(s, pick(m, m.targetsOf(s)))
		}
		m.heal(h)
	}
}

// captureNow returns nil unless the volume has taken the capture.
func (m *model) captureNow(s *sandbox) *attempt {
	m.heal(s.host)
	checkpoint, err := s.volume().Freeze()
	if err != nil {
		m.excuse(s.host, "freezing", err)
		return nil
	}
	if !m.addPages(s, checkpoint, 2) {
		checkpoint.Discard()
		return nil
	}
	a := m.newAttempt(s, s.files)
	m.publishLater(a, checkpoint)
	if !slices.Contains(s.captured, a) {
		return nil
	}
	return a
}

func (m *model) newAttempt(s *sandbox, content files) *attempt {
	a := &attempt{number: len(m.attempts), sandbox: s, files: content}
	m.attempts = append(m.attempts, a)
	return a
}

func (m *model) targetsOf(s *sandbox) []*attempt {
	own := slices.DeleteFunc(m.confirmed(), func(a *attempt) bool { return a.sandbox != s })
	return append(own, s.captured...)
}

// isLostToAFullDisk reports whether a capture cannot be found because it has failed.
func isLostToAFullDisk(s *sandbox, err error) bool {
	wasFull := s.hasMetFullDisk || s.host.fullAt.Load() != 0
	return wasFull && (errors.Is(err, volume.ErrUnknownCapture) || strings.Contains(err.Error(), syscall.ENOSPC.Error()))
}

func (m *model) forkOnHost(parent *sandbox, from *attempt, count int) {
	m.t.Helper()
	h := parent.host
	var children []volume.Child
	for range count {
		m.opened++
		children = append(children, volume.Child{Name: fmt.Sprint("fork-", m.opened)})
	}
	if _, err := h.Fork(h.ctx(), parent.volume(), volume.ForkPoint{Token: strconv.Itoa(from.number)}, children); err != nil && !isLostToAFullDisk(parent, err) {
		m.excuse(h, "forking", err)
	}
	m.heal(h)
	for _, child := range children {
		v := h.Volume(child.Name)
		if v == nil {
			continue
		}
		m.counts["forks on the host"]++
		if v.Status().Snapshot == "" {
			m.counts["forks of a waiting capture"]++
		}
		s := &sandbox{host: h, name: child.Name, id: v.ID(), files: from.files, start: from.files, mapped: from.files["memory"], past: []files{from.files}}
		m.sandboxes = append(m.sandboxes, s)
		m.checkAsOpened(s)
	}
}

func (m *model) checkAsOpened(s *sandbox) {
	m.t.Helper()
	m.check(s)
	if !s.volume().IsAsOpened() {
		m.t.Fatalf("%s has not been changed, and no VM could resume from it", s.name)
	}
}

// rollBack goes to the start if the target is nil.
func (m *model) rollBack(s *sandbox, target *attempt) {
	m.t.Helper()
	h := s.host
	number := strconv.Itoa(len(m.attempts))
	o := volume.RollbackOptions{Token: number, Labels: map[string]string{"attempt": number}}
	want := s.start
	if target != nil {
		want = target.files
		if slices.Contains(s.captured, target) {
			o.Capture = strconv.Itoa(target.number)
		} else {
			o.Snapshot = target.snapshot.Id
		}
	}
	_, err := h.RollBack(h.ctx(), s.volume(), o)
	// The start may be an empty volume, a deleted snapshot that a merge has left behind, or a failed capture.
	hasNoStart := target == nil && (errors.Is(err, api.NotFound) || errors.Is(err, api.SnapshotDeleted))
	if err != nil && !hasNoStart && !isLostToAFullDisk(s, err) {
		m.excuse(h, "rolling back", err)
	}
	s.isRollingBack = true
	m.heal(h)
	s.isRollingBack = false
	if s.volume().ID() == s.id {
		if err == nil {
			m.t.Fatalf("the rollback of %s has been undone", s.name)
		}
		m.check(s)
		return
	}
	m.counts["rollbacks"]++
	s.id, s.files, s.mapped = s.volume().ID(), want, want["memory"]
	s.captured = append(s.captured, m.newAttempt(s, want))
	m.checkAsOpened(s)
}

// forkScript forks and rolls back once in each way.
func (m *model) forkScript() {
	m.forks = true
	h := m.hosts[0]
	s := m.open(h, nil)
	m.write(s, "disk", 100, 3*block)
	root := m.save(s, plan{pages: 1})
	h.refuseUploads()
	m.write(s, "disk", 5*block, block)
	if a := m.captureNow(s); a != nil {
		m.forkOnHost(s, a, 1)
		m.write(s, "disk", 0, block)
		m.rollBack(s, a)
	}
	fork := m.sandboxes[len(m.sandboxes)-1]
	m.write(fork, "disk", 0, block)
	if m.captureNow(fork) != nil {
		m.rollBack(fork, nil)
	}
	h.intercept.Store(nil)
	m.awaitCaptures(s)
	m.rollBack(s, root)
	m.awaitCaptures(s)
	m.awaitCaptures(fork)
}

func TestForksEqualByteArraysAfterAFaultAtAnyStep(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 1)
	dry := newModel(t, r, 1, 1)
	dry.forkScript()
	steps := dry.hosts[0].diskSteps.Load()
	dry.finish()
	if dry.counts["rollbacks"] != 3 || dry.counts["forks of a waiting capture"] != 1 {
		t.Fatalf("the script has done only %v", dry.counts)
	}
	stride := int64(8)
	if *seeds > 2 { // as in `make volumes`
		stride = 1
	}
	t.Run("step", func(t *testing.T) {
		for step := 1 + rand.Int64N(stride); step <= steps; step += stride {
			t.Run(fmt.Sprint("death at ", step), func(t *testing.T) {
				t.Parallel()
				m := newModel(t, r, 1, 1)
				h := m.hosts[0]
				h.refuse.Store(new(func(string) bool { // It comes just after a change to the disk is counted.
					if h.diskSteps.Load() == step {
						h.dieAt.CompareAndSwap(0, h.steps.Load()+1)
					}
					return false
				}))
				m.forkScript()
				h.refuse.Store(nil)
				m.finish()
			})
			t.Run(fmt.Sprint("full at ", step), func(t *testing.T) {
				t.Parallel()
				m := newModel(t, r, 1, 1)
				m.hosts[0].fullAt.Store(step)
				m.forkScript()
				m.finish()
			})
		}
	})
	r.awaitEmpty(t)
}

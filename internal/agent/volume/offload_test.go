package volume_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/layer"
)

// refuseNextWrite has the disk be full for one write of data.
func (h *host) refuseNextWrite() {
	var hasRefused atomic.Bool
	h.refuse.Store(new(func(step string) bool { return step == "write data" && !hasRefused.Swap(true) }))
}

// offload writes the memory's first block again, as a capture that finds the disk full.
func (h *host) offload(v *volume.Volume, memory []byte) error {
	defer v.AllowOffloads(h.ctx(), volume.PublishOptions{})()
	h.refuseNextWrite()
	defer h.refuse.Store(nil)
	_, err := v.File("memory").WriteAt(h.ctx(), memory[:block], 0)
	return err
}

func TestOffloadsChangeNothingThatIsReadOrSaved(t *testing.T) {
	t.Parallel()
	const blocks = 16
	r := startRepository(t, 1, 1)
	h := newHost(t, r)
	v := create(t, h, "vm", map[string]int64{"memory": blocks * block, "disk": blocks * block})
	zeros := make([]byte, blocks*block)
	want := files{"memory": zeros, "disk": zeros}
	random := rand.New(rand.NewPCG(1, 2))
	for range 120 {
		for _, name := range []string{"memory", "disk"} {
			offset := random.Int64N(blocks) * block
			want = want.written(name, zeros[:block], int(offset))
			must(t, v.File(name).PunchHole(h.ctx(), offset, block))
			data, offset := noise(block-100), random.Int64N(blocks)*block
			want = want.written(name, data, int(offset))
			write(t, v, name, data, offset)
		}
		if random.IntN(3) > 0 {
			must(t, h.offload(v, want["memory"]))
		}
		checkpoint, err := v.Freeze()
		must(t, err)
		switch random.IntN(5) {
		case 0:
			h.restartCold()
			v = h.Volume("vm")
		case 1:
			done := v.AllowOffloads(h.ctx(), volume.PublishOptions{})
			h.refuseNextWrite()
			want = want.written("memory", noise(block), block)
			must(t, checkpoint.Add("memory", []layer.Extent{{Offset: block, Length: block}}, bytes.NewReader(want["memory"])))
			done()
			snapshot, err := checkpoint.Publish(h.ctx(), volume.PublishOptions{})
			must(t, err)
			expectSnapshot(t, r, snapshot, want)
		case 2:
			must(t, checkpoint.Keep(h.ctx(), v.File("memory")))
			snapshot, err := checkpoint.Publish(h.ctx(), volume.PublishOptions{Omit: "memory"})
			must(t, err)
			expectSnapshot(t, r, snapshot, files{"memory": zeros, "disk": want["disk"]})
		}
		checkpoint.Discard()
		expect(t, v, want)
	}
	must(t, v.Close(h.ctx()))
	h.awaitClean()
}

func TestAnOffloadCanBeKilledAtEveryStep(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 1)
	h := newHost(t, r)
	for step, hasDied := int64(1), true; hasDied; step++ {
		v := create(t, h, "vm", map[string]int64{"memory": 4 * block})
		want := files{"memory": make([]byte, 4*block)}
		for offset := range int64(2) { // the second generation hides a block of the first
			data := noise(2 * block)
			want = want.written("memory", data, int(offset*block))
			write(t, v, "memory", data, offset*block)
			h.restart()
			v = h.Volume("vm")
		}
		h.dieAt.Store(h.steps.Load() + step)
		err := h.offload(v, want["memory"])
		hasDied = h.dead()
		if !hasDied {
			must(t, err)
		}
		h.restartCold()
		v = h.Volume("vm")
		expect(t, v, want)
		expectSnapshot(t, r, publish(t, h, v), want)
		must(t, v.Close(h.ctx()))
	}
	h.awaitClean()
}

func TestMemoryIsReadRightThroughMoreOffloadsThanAChainHasLayers(t *testing.T) {
	t.Parallel()
	const blocks = 70
	r := startRepository(t, 1, 1)
	h := newHost(t, r)
	v := create(t, h, "vm", map[string]int64{"memory": blocks * block})
	memory := noise(blocks * block)
	var written atomic.Int64
	var readers sync.WaitGroup
	defer readers.Wait()
	defer written.Store(-1)
	for range 2 {
		readers.Go(func() {
			for size := written.Load(); size >= 0; size = written.Load() {
				from := max(0, size-2*block)
				got := make([]byte, size-from)
				if _, err := v.File("memory").ReadAt(t.Context(), got, from); err != nil || !bytes.Equal(got, memory[from:size]) {
					t.Errorf("a read at %d has other bytes than were written, or %v", from, err)
					return
				}
			}
		})
	}
	for offset := int64(0); offset < blocks*block; offset += block {
		write(t, v, "memory", memory[offset:][:block], offset)
		written.Store(offset + block)
		must(t, h.offload(v, memory))
	}
	expectSnapshot(t, r, publish(t, h, v), files{"memory": memory})
}

func TestOffloadedMemoryCountsAsUnsaved(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	v := create(t, h, "vm", map[string]int64{"memory": 4 * block})
	write(t, v, "memory", noise(block), 0)
	done := v.AllowOffloads(h.ctx(), volume.PublishOptions{})
	h.refuse.Store(new(func(step string) bool { return step == "write data" }))
	if _, err := v.File("memory").WriteAt(h.ctx(), noise(block), block); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("a write to a disk that stays full got %v", err)
	}
	done()
	h.refuse.Store(nil)
	h.restart()
	v = h.Volume("vm")
	if dirty := v.Status().DirtyBytes; dirty != block || v.File("memory").IsUnwritten() {
		t.Errorf("the volume has %d unsaved bytes, or its memory passes for unwritten", dirty)
	}
	if err := v.Unsaved.StopIfNone(h.ctx(), ""); !errors.Is(err, api.UnsavedWrites) {
		t.Fatalf("a close got %v", err)
	}
	publish(t, h, v)
	must(t, v.Unsaved.StopIfNone(h.ctx(), ""))
}

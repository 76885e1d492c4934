package volume_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/layer"
)

// A volume that grows beyond its share is refused before the upload, and loses nothing.
func TestAGrowingIndexStopsOnlyItsOwnCheckpoints(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	h.indexBytes = 128 << 10
	h.restart()
	growing := create(t, h, "growing", nil)
	honest := create(t, h, "honest", map[string]int64{"disk": 1 << 20})
	var refusal error
	files := 0
	for refusal == nil && files < 200 {
		for range 20 {
			_, err := growing.CreateFile(fmt.Sprint(files))
			must(t, err)
			files++
		}
		checkpoint, err := growing.Freeze()
		must(t, err)
		_, refusal = checkpoint.Publish(h.ctx(), volume.PublishOptions{})
	}
	if !errors.Is(refusal, layer.ErrIndexTooLarge) {
		t.Fatalf("got the error %v", refusal)
	}
	for range 5 { // these take the pool beyond twice its limit
		_, err := honest.File("disk").WriteAt(h.ctx(), noise(layer.BlockSize), 0)
		must(t, err)
		publish(t, h, honest)
	}

	h.indexBytes *= 4
	h.restart()
	fork, err := h.Open(h.ctx(), "fork", publish(t, h, h.Volume("growing")).Id, volume.OpenOptions{})
	must(t, err)
	if len(fork.Files()) != files {
		t.Errorf("with more memory, the checkpoint has %d of %d files", len(fork.Files()), files)
	}
}

// No checkpoint is confirmed whose indexes a reader would refuse, and a refused one loses nothing.
func TestACheckpointKeepsToTheReadersIndexBudget(t *testing.T) {
	t.Parallel()
	const files = 20 // each counts as 4 KiB
	h := newHost(t, startRepository(t, 1, 1))
	h.options = volume.WithIndexBudget(h.options, 64<<10)
	h.restart()
	first := create(t, h, "first", nil)
	later := create(t, h, "later", map[string]int64{"disk": layer.BlockSize})
	publish(t, h, later)
	for _, v := range []*volume.Volume{first, later} {
		for i := range files {
			_, err := v.CreateFile(fmt.Sprint(i))
			must(t, err)
		}
		checkpoint, err := v.Freeze()
		must(t, err)
		_, err = checkpoint.Publish(h.ctx(), volume.PublishOptions{})
		if !errors.Is(err, layer.ErrIndexTooLarge) {
			t.Fatalf("%s: got the error %v", v.Name(), err)
		}
	}

	h.options = volume.WithIndexBudget(h.options, layer.DefaultIndexBudget)
	h.restart()
	fork, err := h.Open(h.ctx(), "fork", publish(t, h, h.Volume("first")).Id, volume.OpenOptions{})
	must(t, err)
	if len(fork.Files()) != files {
		t.Errorf("the next checkpoint has %d of %d files", len(fork.Files()), files)
	}
}

// Rewritten files never stop a volume's checkpoints. New files do, but not before the last that can be opened again.
func TestEveryConfirmedCheckpointOpensOnAnIdleHost(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	h.indexBytes = 256 << 10
	h.restart()
	v := create(t, h, "vm", nil)
	const rewrites = 20
	for turn := range 2 * rewrites {
		for i := range 10 {
			name := fmt.Sprint(max(turn, rewrites), "-", i)
			if v.File(name) == nil {
				_, err := v.CreateFile(name)
				must(t, err)
			}
			_, err := v.File(name).WriteAt(h.ctx(), fmt.Append(nil, turn, i), 0)
			must(t, err)
		}
		checkpoint, err := v.Freeze()
		must(t, err)
		saved, err := checkpoint.Publish(h.ctx(), volume.PublishOptions{})
		if turn > rewrites && errors.Is(err, layer.ErrIndexTooLarge) {
			return
		}
		must(t, err)
		must(t, v.Close(h.ctx()))
		h.restart()
		v, err = h.Open(h.ctx(), "vm", saved.Id, volume.OpenOptions{})
		must(t, err)
	}
	t.Error("indexes of three times the pool were saved")
}

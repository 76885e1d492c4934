package volume_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume"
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

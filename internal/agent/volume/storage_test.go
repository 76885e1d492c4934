package volume_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// A long-lived sandbox stores on average at most twice the bytes that its kept checkpoints can read. Just
// after a merge it stores more, because its older checkpoints still use the layers that were replaced.
func TestASandboxStoresAtMostTwiceWhatItsKeptCheckpointsRead(t *testing.T) {
	t.Parallel()
	const blocks, written, checkpoints = 400, 16, 120
	for _, keep := range []int{1, 3, 10} {
		t.Run(fmt.Sprint("Keep", keep), func(t *testing.T) {
			t.Parallel()
			h := newHost(t, startRepository(t, 1, 1))
			v := create(t, h, "sandbox", map[string]int64{"disk": blocks * block})
			random := rand.New(rand.NewPCG(1, 0))
			var kept []keptCheckpoint
			var sum, worst float64
			versions := make([]int, blocks)
			for i := 1; i <= checkpoints; i++ {
				for range written {
					at := random.IntN(1 + random.IntN(1+random.IntN(blocks))) // some blocks are much hotter than others
					versions[at] = i
					write(t, v, "disk", noise(block), int64(at)*block)
				}
				publish(t, h, v)
				v.AwaitMerge()
				_, err := h.life.sdk.Prune(h.ctx(), &api.PruneRequest{Rule: &api.RetentionRule{KeepLast: int32(keep)}, SkipTrash: true})
				must(t, err)
				kept = append(kept, keptCheckpoint{v.Status().Layers, slices.Clone(versions)})
				kept = kept[max(len(kept)-keep, 0):]
				ratio := storedOverReadable(kept)
				sum += ratio
				worst = max(worst, ratio)
			}
			t.Logf("the mean is %.2f, and the worst %.2f", sum/checkpoints, worst)
			if sum/checkpoints > 2 || worst > 2.75 {
				t.Error("the sandbox stores too much")
			}
		})
	}
}

type keptCheckpoint struct {
	layers   []volume.LayerStatus
	versions []int // for each block, the checkpoint that wrote it, or 0
}

func storedOverReadable(kept []keptCheckpoint) float64 {
	layers := map[string]int64{}
	readable := map[[2]int]bool{}
	for _, checkpoint := range kept {
		for _, l := range checkpoint.layers {
			layers[l.ID] = l.Stored
		}
		for at, version := range checkpoint.versions {
			if version != 0 {
				readable[[2]int{at, version}] = true
			}
		}
	}
	var stored int64
	for _, size := range layers {
		stored += size
	}
	return float64(stored) / float64(len(readable)*block)
}

package volume_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/volume"
)

// A long-lived sandbox stores on average at most twice the bytes that its kept checkpoints can read. Just
// after a merge it stores more, because its older checkpoints still use the layers that were replaced.
func TestASandboxStoresAtMostTwiceWhatItsKeptCheckpointsRead(t *testing.T) {
	t.Parallel()
	const blocks, written, checkpoints = 100, 12, 48
	for _, keep := range []int{1, 3, 10} {
		t.Run(fmt.Sprint("Keep", keep), func(t *testing.T) {
			t.Parallel()
			h := newHost(t, startRepository(t, 1, 1))
			template := create(t, h, "template", map[string]int64{"disk": 0})
			write(t, template, "disk", noise(20*blocks*block), 0)
			v := open(t, h, "sandbox", publish(t, h, template))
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
				id := publish(t, h, v).Id
				v.AwaitMerge()
				kept = append(kept, keptCheckpoint{id, v.Status().Layers[1:], slices.Clone(versions)})
				if len(kept) > keep {
					must(t, h.life.sdk.DeleteSnapshot(h.ctx(), kept[0].id))
					kept = kept[1:]
				}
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

func TestASandboxThatRewritesItsBlocksStoresOnlyWhatItsKeptCheckpointsRead(t *testing.T) {
	t.Parallel()
	const blocks = 100
	for _, keep := range []int{1, 3, 10} {
		t.Run(fmt.Sprint("Keep", keep), func(t *testing.T) {
			t.Parallel()
			h := newHost(t, startRepository(t, 1, 1))
			want := files{"disk": noise(20 * blocks * block), "scratch": {}}
			template := create(t, h, "template", map[string]int64{"disk": 0, "scratch": 0})
			write(t, template, "disk", want["disk"], 0)
			v := open(t, h, "sandbox", publish(t, h, template))
			var kept []keptCheckpoint
			version := 0
			step := func(changed int) {
				version++
				copy(want["disk"], noise(changed*block))
				write(t, v, "disk", want["disk"][:blocks*block], 0)
				id := publish(t, h, v).Id
				v.AwaitMerge()
				expect(t, v, want)
				kept = append(kept, keptCheckpoint{id, v.Status().Layers[1:], slices.Repeat([]int{version}, blocks)})
				if len(kept) > keep {
					must(t, h.life.sdk.DeleteSnapshot(h.ctx(), kept[0].id))
					kept = kept[1:]
				}
			}
			for i := range keep + 3 {
				step(blocks - min(i, 2))
				if ratio := storedOverReadable(kept); ratio > 1.1 {
					t.Fatalf("checkpoint %d has left %.2f times the readable bytes", i, ratio)
				}
			}

			// The checkpoints that were replaced do not keep a dead layer below them from being merged.
			want["scratch"] = noise(2 * blocks * block)
			write(t, v, "scratch", want["scratch"], 0)
			step(blocks)
			step(blocks)
			want["scratch"] = []byte{}
			must(t, v.File("scratch").Truncate(0))
			for range 2*keep + 3 {
				step(blocks)
			}
			if ratio := storedOverReadable(kept); ratio > 1.1 {
				t.Fatalf("a truncation has left %.2f times the readable bytes", ratio)
			}

			step(1) // The other blocks are written too, but have not changed.
			if layers := v.Status().Layers; layers[len(layers)-1].Stored > 3*block {
				t.Errorf("one changed block has made the layers %+v", layers)
			}
		})
	}
}

func TestALargeTemplateHidesNoWaste(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	template := create(t, h, "template", map[string]int64{"disk": 0})
	write(t, template, "disk", noise(200*block), 0)
	v := open(t, h, "sandbox", publish(t, h, template))
	last := publish(t, h, v)
	for range 7 {
		write(t, v, "disk", noise(block), 0)
		next := publish(t, h, v)
		v.AwaitMerge()
		must(t, h.life.sdk.DeleteSnapshot(h.ctx(), last.Id))
		last = next
	}
	if own := v.Status().Depth - 1; own > 4 {
		t.Errorf("it has %d layers for one block", own)
	}
}

type keptCheckpoint struct {
	id       string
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

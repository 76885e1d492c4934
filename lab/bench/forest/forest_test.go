package forest

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/ids"
)

// loaded returns a forest with the IDs that a cluster might have given it.
func loaded(layers int) *Forest {
	f := Plan(7, layers, 1000)
	f.Root.ID = ids.Layer{Shard: 9, Serial: 1}
	for i := range f.Batches {
		f.Batches[i] = ids.Layer{Shard: ids.Shard(i / 2 % 4), Serial: uint64(i+1) * 100_000}
	}
	return f
}

func TestForestHasTheStandardProportions(t *testing.T) {
	f := loaded(1_000_000)
	var depths []int
	var sum, underRoot float64
	for s := len(f.Real) * TreeSnapshots; s < f.Snapshots(); s++ {
		chain := f.Chain(s)
		depths = append(depths, len(chain))
		sum += float64(len(chain))
		if chain[0] == f.Root {
			underRoot++
		}
	}
	n := float64(len(depths))
	if mean := sum / n; mean < 19.5 || mean > 20.5 || slices.Min(depths) != 1 || slices.Max(depths) != MaxDepth {
		t.Errorf("depths run from %d to %d with a mean of %.1f", slices.Min(depths), slices.Max(depths), mean)
	}
	if share := underRoot / n; share < 0.49 || share > 0.51 {
		t.Errorf("%.2f of the chains are under the root", share)
	}
	if f.FillerLayers() != 3*len(depths) {
		t.Errorf("%d layers have %d snapshots", f.FillerLayers(), len(depths))
	}
}

// The test reads a batch as the API says that a node does.
func TestChainsAreWhatTheBatchesLoad(t *testing.T) {
	f := loaded(20_000)
	chains := map[ids.Snapshot][]Layer{}
	for b, first := range f.Batches {
		request := f.Batch(b, 4)
		rows := make([][]Layer, len(request.Layers))
		referenced := make([]bool, len(rows))
		for i, entry := range request.Layers {
			var above []Layer
			if entry.Back > 0 {
				above = rows[i-int(entry.Back)]
				referenced[i-int(entry.Back)] = true
			} else if request.Parent != "" {
				above = []Layer{f.Root}
			}
			id := ids.Layer{Shard: ids.Shard(request.Shard), Serial: first.Serial + uint64(i)}
			rows[i] = append(slices.Clone(above), Layer{ID: id, Size: entry.Size, Sum: [32]byte(entry.Sha256), Filler: true})
			if entry.Publish {
				chains[ids.Snapshot(id)] = rows[i]
				referenced[i] = true
			}
		}
		if i := slices.Index(referenced, false); i >= 0 {
			t.Fatalf("entry %d of batch %d is garbage from the start", i, b)
		}
	}
	for s := len(f.Real) * TreeSnapshots; s < f.Snapshots(); s++ {
		if !slices.Equal(f.Chain(s), chains[f.ID(s)]) {
			t.Fatalf("snapshot %d: expected %v, loaded %v", s, f.Chain(s), chains[f.ID(s)])
		}
	}
}

func TestOrderVisitsEverySnapshotOnce(t *testing.T) {
	f := loaded(50_000)
	order := f.Order()
	seen := map[int]bool{}
	for position := range f.Snapshots() {
		seen[order.At(position)] = true
	}
	if len(seen) != f.Snapshots() {
		t.Fatalf("it visits %d of %d", len(seen), f.Snapshots())
	}
}

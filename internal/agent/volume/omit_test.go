package volume_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/volume"
)

func TestAnOmittedFileIsInNoLayerAndStaysInTheVolume(t *testing.T) {
	t.Parallel()
	const blocks = 8
	r := startRepository(t, 1, 1)
	h := newHost(t, r)
	v := create(t, h, "sandbox", map[string]int64{"memory": blocks * block, "disk": blocks * block})
	zeros := make([]byte, blocks*block)
	want := files{"memory": zeros, "disk": noise(blocks * block)}
	write(t, v, "disk", want["disk"], 0)
	template := publish(t, h, v).Head
	var withMemory []string // the layers that may have its bytes

	random := rand.New(rand.NewPCG(1, 2))
	for range 60 {
		for _, name := range []string{"memory", "disk"} {
			offset := random.Int64N(blocks) * block
			switch random.IntN(3) {
			case 0:
				data := noise(block - 100)
				want = want.written(name, data, int(offset))
				write(t, v, name, data, offset)
			case 1:
				want = want.written(name, zeros[:block], int(offset))
				must(t, v.File(name).PunchHole(h.ctx(), offset, block))
			}
		}
		switch random.IntN(5) {
		case 0:
			h.restartCold()
			v = h.Volume("sandbox")
		case 1:
			snapshot := publish(t, h, v)
			expectSnapshot(t, r, snapshot, want)
			if !slices.Equal(want["memory"], zeros) {
				withMemory = append(withMemory, snapshot.Head)
			}
		default:
			checkpoint, err := v.Freeze()
			must(t, err)
			must(t, checkpoint.Keep(h.ctx(), v.File("memory")))
			snapshot, err := checkpoint.Publish(h.ctx(), volume.PublishOptions{Omit: "memory"})
			must(t, err)
			expectSnapshot(t, r, snapshot, files{"memory": zeros, "disk": want["disk"]})
			layers := v.Status().Layers
			isTainted := func(l volume.LayerStatus) bool { return slices.Contains(withMemory, l.ID) }
			if layers[0].ID != template || slices.ContainsFunc(layers, isTainted) {
				t.Fatalf("the layers are %v; they should begin with %s, and have none of %v", layers, template, withMemory)
			}
		}
		expect(t, v, want)
	}
	must(t, v.Close(h.ctx()))
	h.awaitClean()
}

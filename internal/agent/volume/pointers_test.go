package volume_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/layer"
)

// A copier moves blocks between a volume's files, as a guest's page cache does. So most of its layers point to their ancestors.
type copier struct {
	t      *testing.T
	random *rand.Rand
	host   *host
	name   string
	want   files
	past   []files
}

const copiersBlocks = 160

func (c *copier) volume() *volume.Volume { return c.host.Volume(c.name) }

func (c *copier) change() {
	names := []string{"memory", "disk"}
	name := names[c.random.IntN(2)]
	offset := c.random.IntN(copiersBlocks) * block
	length := min((1+c.random.IntN(1<<c.random.IntN(9)))*block, copiersBlocks*block-offset)
	data := make([]byte, length)
	switch roll := c.random.IntN(10); {
	case roll == 0:
		size := offset + c.random.IntN(block)
		must(c.t, c.volume().File("disk").Truncate(int64(size)))
		c.want = c.want.with("disk", resized(c.want["disk"], size))
		return
	case roll == 1: // zeros
	case roll < 5:
		data = noise(length)
	default:
		source := c.past[c.random.IntN(len(c.past))][names[c.random.IntN(2)]]
		copy(data, source[c.random.IntN(len(source)/block+1)*block:])
	}
	c.want = c.want.written(name, data, offset)
	extents := []layer.Extent{{Offset: int64(offset), Length: int64(length)}}
	must(c.t, c.volume().File(name).Add(c.host.ctx(), extents, bytes.NewReader(c.want[name])))
}

// checkpoint returns a snapshot, and what that should have.
func (c *copier) checkpoint() (*api.Snapshot, files) {
	o := volume.PublishOptions{Last: c.random.IntN(8) == 0}
	o.WorkingSet.Gather = c.random.IntN(4) == 0
	for _, number := range c.random.Perm(copiersBlocks)[:c.random.IntN(copiersBlocks/2)] {
		o.WorkingSet.Pages = append(o.WorkingSet.Pages, layer.Extent{Offset: int64(number) * block, Length: block})
	}
	checkpoint, err := c.volume().Freeze()
	must(c.t, err)
	saved := c.want
	if c.random.IntN(25) == 0 {
		must(c.t, checkpoint.Keep(c.host.ctx(), c.volume().File("memory")))
		o.Omit = "memory"
		saved = saved.with("memory", make([]byte, copiersBlocks*block))
	}
	snapshot, err := checkpoint.Publish(c.host.ctx(), o)
	must(c.t, err)
	c.past = append(c.past[max(0, len(c.past)-2):], c.want)
	return snapshot, saved
}

// expectWithHoles is expect, and also requires that no hole of a file hides a byte.
func expectWithHoles(t *testing.T, v *volume.Volume, want files) {
	t.Helper()
	expect(t, v, want)
	for name, content := range want {
		hidden := slices.Clone(content)
		for data := range v.File(name).Data(0) {
			clear(hidden[data.Offset:][:data.Length])
		}
		if !bytes.Equal(hidden, make([]byte, len(hidden))) {
			t.Fatalf("%s has data in a hole", name)
		}
	}
}

func TestBlocksThatMoveBetweenFilesStayRightThroughMerges(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 1)
	for i := range *seeds {
		seed := *first + uint64(i)
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			zeros := make([]byte, copiersBlocks*block)
			c := &copier{t: t, random: rand.New(rand.NewPCG(seed, 0)), host: newHost(t, r), name: "first", want: files{"memory": zeros, "disk": zeros}}
			c.past = []files{c.want}
			create(t, c.host, c.name, map[string]int64{"memory": copiersBlocks * block, "disk": copiersBlocks * block})
			other := newHost(t, r)
			for round := range 60 {
				for range 1 + c.random.IntN(5) {
					c.change()
				}
				if c.random.IntN(15) == 0 {
					c.host.restartCold()
				}
				expectWithHoles(t, c.volume(), c.want)
				snapshot, saved := c.checkpoint()
				fork := open(t, other, fmt.Sprint(round), snapshot)
				must(t, r.sdk.DeleteSnapshot(t.Context(), snapshot.Id)) // so that its layers may be merged
				expectWithHoles(t, fork, saved)
				if moves := c.random.IntN(10) == 0; moves {
					fork, c.name, c.want = c.volume(), fork.Name(), saved
					c.host, other = other, c.host
				}
				must(t, fork.Close(other.ctx()))
			}
		})
	}
}

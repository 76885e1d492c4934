package volume_test

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/volume"
)

// Each round rewrites a large file, so its checkpoint must carry over all the small changes of the layer that it replaces.
func TestCheckpointsThatReplaceALayerEqualByteArraysThroughEverything(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 2)
	m := newModel(t, r, *first, 2)
	m.open(m.hosts[0], nil)
	replaced := 0
	for range *moves / 20 {
		s := m.sandboxes[0]
		for s.files["hot"] == nil {
			m.toggle(s, "hot")
		}
		data := noise((300 + m.random.IntN(20)) * block)
		m.change(s, "rewrites", s.files.written("hot", data, 0), func() error {
			_, err := s.volume().File("hot").WriteAt(s.host.ctx(), data, 0)
			return err
		})
		m.awaitCheckpoints(s)
		m.check(s)
		before := s.volume().Status().Layers
		saved := m.save(s, plan{pages: 1})
		m.check(s)
		after := s.volume().Status().Layers
		if n := len(before) - 1; len(after) == len(before) && slices.Equal(idsOf(after[:n]), idsOf(before[:n])) {
			replaced++
		}
		m.close(m.open(pick(m, m.hosts), saved))
		for range m.random.IntN(12) {
			m.move()
		}
	}
	m.finish()
	t.Log(replaced, "replacements;", m.counts)
	if replaced == 0 {
		t.Error("no checkpoint has replaced a layer")
	}
	r.awaitEmpty(t)
}

func idsOf(layers []volume.LayerStatus) (ids []string) {
	for _, l := range layers {
		ids = append(ids, l.ID)
	}
	return ids
}

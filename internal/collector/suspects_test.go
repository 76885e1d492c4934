package collector

import (
	"testing"

	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestASuspectIsJudgedOnlyByTheNodesOwnReads(t *testing.T) {
	for denials := range denialsForLoss + 1 {
		c, layer := withStoredLayers(t, 1)
		var reads int
		c.Store = &fickleBucket{denies: func(asked string) bool {
			if asked == "ReadAll" {
				reads++
			}
			return reads <= denials
		}}
		s := &Scrubber{Collector: c, Reader: c.Store}
		for _, reported := range []ids.Layer{layer, {}, layer} {
			s.Suspect(reported)
		}
		for range 4 * denialsForLoss {
			_, err := s.readSuspect(t.Context())
			must(t, err)
		}
		damaged := recovery.Damaged(c.Arbiter.Committed().View, layer)
		if damaged != (denials == denialsForLoss) || reads != min(denials+1, denialsForLoss) {
			t.Errorf("with %d denials, the layer was read %d times, and is damaged: %v", denials, reads, damaged)
		}
		if s.suspects.first() != nil {
			t.Errorf("with %d denials, the layer is still suspected", denials)
		}
	}
}

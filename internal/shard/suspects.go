package shard

import "github.com/tidemark/tidemark/internal/ids"

// Suspects are the shard's layers that readers have reported as damaged. A collector.Scrubber keeps them.
type Suspects interface {
	Suspect(ids.Layer)
}

// suspect has a layer of this shard read back. It ignores those of other shards.
func (s *Shard) suspect(id ids.Layer) {
	if s.Suspects != nil && id.Shard == s.ID {
		s.Suspects.Suspect(id)
	}
}

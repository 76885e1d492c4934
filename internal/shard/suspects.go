package shard

import (
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Suspects are the shard's layers that readers have reported as damaged. A collector.Scrubber keeps them.
type Suspects interface {
	Suspect(ids.Layer)
	HasSuspects() bool
	HoldsUpSaves(ids.Layer) bool
}

// suspect has a layer of this shard read back. It ignores those of other shards.
func (s Losses) suspect(id ids.Layer) {
	if s.suspects != nil && id.Shard == s.ID {
		s.suspects.Suspect(id)
	}
}

func (s Losses) hasSuspects() bool { return s.suspects != nil && s.suspects.HasSuspects() }

// awaitsVerdict reports whether a layer of this shard has been reported, and saves must wait until it has been read.
func (s Losses) awaitsVerdict(id ids.Layer) bool {
	return s.hasSuspects() && s.suspects.HoldsUpSaves(id)
}

// reportedLost reports whether another shard or a reader has reported a layer of a chain.
func (s Losses) reportedLost(view *schema.View, head ids.Layer) bool {
	if s.lostElsewhere(view, head) {
		return true
	}
	return s.hasSuspects() && slices.ContainsFunc(view.Chain(head), func(e schema.Entry) bool { return s.awaitsVerdict(e.ID) })
}

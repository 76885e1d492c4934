package early

import "github.com/tidemark/tidemark/lab/model"

// These steps give the model "tail" an early AddLayers. The ID of layer 1 is in a block that one history claims.
// Its object is uploaded as soon as it is granted, and a grant that is lost is never restored.

const (
	unclaimed = iota
	inUse
	passed // a cold start has moved the counter beyond it
)

func (s tail) drafts(i int, offer model.Step[tail]) {
	const row = rowLayer << 1
	c := s.clusters[i]
	do := func(enabled bool, name string, fair bool, wrote uint8, change func(n *tail, c *cluster)) {
		if enabled {
			n := s
			change(&n, &n.clusters[i])
			n.clusters[i].wrote(wrote)
			offer(name, i, fair, n, "")
		}
	}
	do(!s.claimed, "claimBlock", false, rowBlock, func(n *tail, c *cluster) { n.claimed, c.block = true, inUse })
	claimShipped := c.pending&rowBlock == 0 || is("usesUnshippedClaim")
	do(c.block == inUse && claimShipped && !s.uploaded, "addEarly", false, row, func(n *tail, c *cluster) { n.uploaded, c.draft = true, true })
	do(c.draft && c.layer[1] == absent, "releaseDraft", true, row, func(_ *tail, c *cluster) { c.layer[1] = unreferenced })
	orphan := s.uploaded && !c.draft && c.layer[1] == absent && c.block == passed && !is("lostDraftIsUnaccounted")
	do(orphan, "adoptOrphan", true, row, func(_ *tail, c *cluster) { c.layer[1] = condemned })
}

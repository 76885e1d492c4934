package early

import "github.com/tidemark/tidemark/lab/model"

// enrol takes the place of a shard's own roster in the model "tail". Shard 0 gives out a ticket once the
// bucket has it, and both clusters honour it. A shard in doubt reports its start to shard 0, and asks who must answer.
func (s tail) enrol(i int, offer model.Step[tail]) {
	if s.hasTicket {
		return
	}
	n := s
	n.hasTicket, n.reported = true, 0
	if !is("ticketWithoutCounts") {
		n.holder.heard = max(n.holder.heard, s.reported)
	}
	offer("getTicket", 0, false, n, "")
	if c := &s.clusters[i]; c.doubt {
		s.reported = max(s.reported, c.start)
		c.doubt, c.old = false, 0
		c.wrote(rowFence)
		offer("nobodyHasATicket", i, true, s, "")
	}
}

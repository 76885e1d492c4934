package catalog

// Recent says which layers are new enough that an upload of them may still be on its way.
// It only tells the collector where to look more often, so no promise rests on it.
type Recent struct {
	// From is a serial from between one and two lives of an upload's URL ago. It is 0
	// until the shard is that old.
	From uint64

	next   uint64 // what From will be next
	nextAt int64  // the horizon when the counter was there
}

func (r *Recent) fields(c *codec) {
	number(c, &r.From)
	number(c, &r.next)
	number(c, &r.nextAt)
}

// AgeRecent moves Recent on, given the life of an upload's URL in milliseconds. It goes
// by the horizon, which one wild clock cannot move.
func (tx *Tx) AgeRecent(life int64) {
	s := tx.State
	if s.Horizon-s.Recent.nextAt >= life {
		s.Recent = Recent{From: s.Recent.next, next: s.NextSerial(), nextAt: s.Horizon}
	}
}

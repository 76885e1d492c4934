package schema

// tableReleased leads from the serial of a large snapshot to a time that replaces its Released. One
// release may date hundreds of snapshots, and could not write all their rows again if those are large.
const tableReleased = '^'

func (s *Snapshot) isLarge() bool {
	const mostLabelBytes = 512
	size := 0
	for _, l := range s.Labels {
		size += len(l.Name) + len(l.Value)
	}
	return size > mostLabelBytes
}

func releasedKey(s *Snapshot) Key { return Table(tableReleased).Serial(s.ID.Serial) }

// ReleasedAt returns when a snapshot's publisher last stopped holding its head, or 0.
func (v *View) ReleasedAt(s Snapshot) int64 {
	if !s.isLarge() {
		return s.Released
	}
	var later Pointer
	v.Get(releasedKey(&s), &later)
	return max(s.Released, int64(later.To))
}

// PutReleased stores that time.
func (tx *Tx) PutReleased(s Snapshot, at int64) {
	if s.isLarge() {
		tx.PutRow(releasedKey(&s), &Pointer{To: uint64(at)})
		return
	}
	s.Released = at
	tx.PutSnapshotKeepingStamp(s)
}

// ForgetReleased is part of a snapshot's deletion.
func (tx *Tx) ForgetReleased(s *Snapshot) {
	if s.isLarge() {
		tx.DeleteRow(releasedKey(s))
	}
}

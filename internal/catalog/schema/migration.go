package schema

// A Migration says how far package migrate has brought the rows of an earlier format. It is zero on a shard that
// has no such rows. It is part of the state, so a backup that is taken meanwhile resumes it.
type Migration struct {
	From  int    // the format that the rows had
	Step  int    // how many steps are finished
	After string // the last key that the next step has visited
	// HasBases says that the head of every shard has named a base.
	HasBases bool
	// Cleared says that the reserves and the lists of deletions are gone.
	Cleared bool
	// LinksChecked says that no hold is left of a link that an earlier recovery has lost or replaced.
	LinksChecked bool
}

func (m *Migration) fields(c *codec) {
	number(c, &m.From)
	number(c, &m.Step)
	c.text(&m.After)
	c.flags(&m.HasBases, &m.Cleared, &m.LinksChecked)
}

// Migrating reports whether some rows may still be in an earlier format.
func (s State) Migrating() bool { return s.Migration.From != 0 }

// AwaitsBases reports whether some shard may still depend on the backups of an earlier version. Nothing is condemned meanwhile (C3).
func (s State) AwaitsBases() bool { return s.Migrating() && !s.Migration.HasBases }

// NeedsItsOwnVersion reports whether a state, as it is stored, is in the middle of a recovery that only the version
// which wrote it can finish. Formats up to 10 give their links new holds in each, and end the old ones only after its pause.
func (s State) NeedsItsOwnVersion() bool {
	unfinished := s.Mode == ModeStranded || s.MayLackHolds()
	return unfinished && s.Version < FirstShippedFormat
}

// raiseFormat gives the state the present format. The commit that stores this also stores that the rows have yet to follow.
// The rows of formats 11 and 12 need no step, and a migration that its leaders had begun goes on.
func (s *State) raiseFormat() {
	if s.Version != 0 && s.Version < FirstShippedFormat {
		s.Migration = Migration{From: s.Version}
		// Those formats did not record what the bucket lacked, and none of their callers had a ticket.
		s.Shipping.Watermark = s.Serials.Next
		s.Doubt.Others = Others{Admitted: true}
	}
	s.Version = FormatVersion
}

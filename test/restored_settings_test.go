package test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// A late request from a fast clock undoes no correction, even if a restore comes between its BeginChange and its arrival.
func TestARestoreLetsNoLateSettingUndoACorrection(t *testing.T) {
	s := startSquashing(t, 1)
	begin := func(lead time.Duration) string {
		made := ids.TokenAt(time.Now().Add(lead).UnixMilli(), 0, uint64(time.Now().UnixNano())>>2).String()
		s.check(failure(s.sdk.Raw().BeginChange(s.ctx, &api.BeginChangeRequest{Token: made, IgnoreDate: true})))
		return made
	}
	set := func(token, name, snapshot string) error {
		return failure(s.sdk.Raw().SetName(s.ctx, &api.SetNameRequest{Token: token, Name: name, Snapshot: snapshot}))
	}
	const lead = 4 * time.Minute
	kept := begin(lead)
	keptToo := begin(lead)
	backup := s.cli(0, "backup", "take")
	lost := begin(lead)
	lostToo := begin(lead)
	lostCorrection := begin(0)
	lostCorrectionToo := begin(0)
	s.restoreAndWant(backup, s.original)

	for _, c := range []struct{ name, late, correction string }{
		{"kept:new", kept, begin(0)},
		{"kept:lost", keptToo, lostCorrection},
		{"lost:new", lost, begin(0)},
	} {
		s.check(set(c.correction, c.name, s.original.Id))
		s.wantError(set(c.late, c.name, ""), api.TokenExpired)
	}
	s.check(set(lostCorrectionToo, "lost:lost", s.original.Id))
	s.wantError(set(lostToo, "lost:lost", ""), api.TokenExpired)
}

package tenants

import (
	"slices"
	"testing"
	"time"
)

func TestAURLIsRememberedUntilItsLastRenewalExpires(t *testing.T) {
	s := newCluster(t, 1, 1, 10).shards[0]
	const retried, renewed, misdated = 1, 2, 3
	minute := time.Minute.Milliseconds()
	s.tx().NoteURL(retried, "host", 0, RenewedURLLife)
	s.tx().NoteURL(retried, "host", 1, FirstURLLife)
	s.tx().NoteURL(renewed, "host", 0, FirstURLLife)
	s.tx().NoteURL(misdated, "host", 1000*minute, FirstURLLife)

	expired, next := s.tx().ExpiredURLs(0, minute, 2)
	more, end := s.tx().ExpiredURLs(next, minute, 2)
	expired = append(expired, more...)
	if !slices.Equal(expired, []uint64{renewed, misdated}) || end != 0 {
		t.Fatalf("the URLs of %v have expired, and the pass goes on after %d", expired, end)
	}
	s.tx().NoteURL(renewed, "host", minute, RenewedURLLife)
	s.tx().ForgetURLs(expired, minute)
	for serial, end := range map[uint64]int64{retried: 5 * minute, renewed: 6 * minute} {
		if credential, works := s.tx().LastURL(serial, end); !works || credential != "host" {
			t.Fatalf("the URL of layer %d still works, and has been forgotten", serial)
		}
	}
	s.tx().ForgetURLs([]uint64{retried, renewed}, 7*minute)
	if rows := s.rows.Keys(); len(rows) != 0 {
		t.Fatalf("these rows are left: %q", rows)
	}
}

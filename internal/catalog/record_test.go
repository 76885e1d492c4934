package catalog_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
	"github.com/tidemark/tidemark/internal/catalog/inspect"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
)

// play runs commands, which are separated by semicolons.
func (s *script) play(commands string) {
	for command := range strings.SplitSeq(commands, ";") {
		s.run(strings.Fields(command))
	}
}

// record reads a batch at a time, and returns the minute of each deletion.
func (s *script) record(since time.Duration) (minutes []int64) {
	view := s.order.Committed()
	for next := (inspect.Bookmark{}); ; {
		var page []inspect.Deletion
		page, next = inspect.Deletions(view.View, start.Add(since).UnixMilli(), next, 1)
		for _, d := range page {
			minutes = append(minutes, (d.At-start.UnixMilli())/time.Minute.Milliseconds())
		}
		if view.Err() != nil {
			s.t.Fatal(view.Err())
		}
		if next == (inspect.Bookmark{}) {
			return minutes
		}
	}
}

// TestRecordOfDeletions deletes a layer every minute, while the horizon, by
// which the record is keyed, moves only now and then.
func TestRecordOfDeletions(t *testing.T) {
	s := newScript(t)
	var all []int64
	for minute := range int64(9) {
		s.play(fmt.Sprintf("add t%d - L%[1]d; release t%[1]d; propose; condemn; delete; confirm", minute))
		all = append(all, minute)
		s.wall = s.wall.Add(time.Minute)
		if minute%3 == 2 {
			s.monotonic += time.Second
			s.decide((*catalog.Tx).AdvanceHorizon)
		}
	}
	for minute := range len(all) + 1 {
		if got := s.record(time.Duration(minute) * time.Minute); !slices.Equal(got, all[minute:]) {
			t.Errorf("since minute %d, the record has the minutes %v", minute, got)
		}
	}

	s.wall = s.wall.Add(3 * time.Hour)
	s.monotonic = s.monotonic + 3*time.Hour
	s.decide((*catalog.Tx).AdvanceHorizon)
	s.decide(func(tx *catalog.Tx) { expiry.ForgetTombstones(tx, 100, (24 * time.Hour).Milliseconds()) })
	if got := s.record(0); !slices.Equal(got, all) {
		t.Errorf("a record that is to be kept for a day has only the minutes %v", got)
	}
	s.decide(func(tx *catalog.Tx) { expiry.ForgetTombstones(tx, 100, time.Hour.Milliseconds()) })
	if got := s.record(0); got != nil {
		t.Errorf("the minutes %v are still on record", got)
	}
}

func TestAStrayKeepsItsLayersReason(t *testing.T) {
	s := newScript(t)
	s.play("add t - L; release t; propose; condemn; delete; confirm; wait 1m")
	s.decide(func(tx *catalog.Tx) { recovery.NoteObject(tx, s.layers["L"], 0) })
	s.play("delete; confirm")
	found, _ := inspect.Deletions(s.order.Committed().View, 0, inspect.Bookmark{}, 10)
	if len(found) != 2 || !strings.Contains(found[0].Why, "released") || !strings.Contains(found[1].Why, "in the bucket") {
		t.Errorf("the record is %v", found)
	}
}

func TestTheReasonIsTheLastReference(t *testing.T) {
	s := newScript(t)
	s.play("add t - L; publish S L; release t; unpublish S; mark; propose; condemn; delete; confirm")
	if l, _ := s.order.Committed().Layer(s.layers["L"]); !strings.Contains(inspect.DeletionOf(&l).Why, s.snapshots["S"].String()) {
		t.Errorf("the reason is %q", inspect.DeletionOf(&l).Why)
	}
}

package collector

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// firstDeleted is a serial from which on the catalog has no rows.
const firstDeleted = 1 << 46

// oneUnanswered is a store that has answered every DELETE but one.
type oneUnanswered struct {
	denying
	serial uint64
}

func (o *oneUnanswered) HasUnansweredDelete(id ids.Layer) bool { return id.Serial == o.serial }

// deleteMany returns a new leader's sweep, and the serials of n layers that it has since deleted.
func deleteMany(t *testing.T, n uint64, lists DeleteLists) (s *sweep, listed []uint64) {
	s = &sweep{Collector: withGarbage(t, nil)}
	s.Lists = lists
	s.stillListed(s.Arbiter.Committed(), nil)
	for i := range n {
		listed = append(listed, firstDeleted+i)
	}
	return s, listed
}

// A DELETE can be repeated until its signature has expired, so its layer is listed for that long, and no longer (I6).
func TestADeletedLayerIsListedWhileItsDeleteCanBeRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, listed := deleteMany(t, 10, &oneUnanswered{})
		for _, want := range []int{10, 10, 0} {
			listed = s.stillListed(s.Arbiter.Committed(), listed)
			if len(listed) != want {
				t.Fatalf("%d layers are listed instead of %d", len(listed), want)
			}
			time.Sleep(store.RequestLife/2 + time.Second)
		}
	})
}

func TestAnsweredDeletesLeaveRoomOnTheListForTheOthers(t *testing.T) {
	const last = firstDeleted + roomForUnanswered
	s, listed := deleteMany(t, roomForUnanswered+1, &oneUnanswered{serial: last})
	if !slices.Contains(s.stillListed(s.Arbiter.Committed(), listed), last) {
		t.Error("a layer whose DELETE got no answer has left the list")
	}
}

func TestAllLayersOfALargeDeletionStayListed(t *testing.T) {
	bug := knownbug.Open(t, "repeated-delete")
	s, listed := deleteMany(t, roomForAnswered+1, &oneUnanswered{})
	if len(s.stillListed(s.Arbiter.Committed(), listed)) < len(listed) {
		bug.Errorf("a layer has left the list while its DELETE can be repeated")
	}
}

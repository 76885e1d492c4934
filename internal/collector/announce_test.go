package collector

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// firstDeleted is a serial from which on the catalog has no rows.
const firstDeleted = 1 << 46

// memoryLists keeps one shard's list. A segment's name is its index.
type memoryLists struct {
	DeleteLists // the calls that no test makes of it
	list        store.DeleteList
	segments    [][]uint64
	// These are the errors of the calls on segments, and of writing the list.
	segmentErr, listErr error
}

func (m *memoryLists) ReadDeleteList(context.Context, ids.Shard) (store.DeleteList, error) {
	return m.list, nil
}

func (m *memoryLists) WriteDeleteList(_ context.Context, _ ids.Shard, list store.DeleteList) error {
	if m.listErr == nil {
		m.list = list
		m.list.Version = "written"
	}
	return m.listErr
}

func (m *memoryLists) WriteSegment(_ context.Context, _ ids.Shard, serials []uint64) (string, error) {
	if m.segmentErr == nil {
		m.segments = append(m.segments, serials)
	}
	return strconv.Itoa(len(m.segments) - 1), m.segmentErr
}

func (m *memoryLists) ReadSegment(_ context.Context, _ ids.Shard, name string) ([]uint64, error) {
	if m.segmentErr != nil {
		return nil, m.segmentErr
	}
	index, err := strconv.Atoi(name)
	return m.segments[index], err
}

// all returns the serials that a reader of the list would find.
func (m *memoryLists) all() []uint64 {
	serials := slices.Clone(m.list.Serials)
	for _, name := range m.list.Segments {
		index, _ := strconv.Atoi(name)
		serials = append(serials, m.segments[index]...)
	}
	return serials
}

func newListingSweep(t *testing.T) (*sweep, *memoryLists) {
	s := &sweep{Collector: withGarbage(t, nil)}
	lists := &memoryLists{}
	s.Lists = lists
	return s, lists
}

// announceDeleted announces n layers that have no rows, and so seem deleted from then on.
func announceDeleted(t *testing.T, s *sweep, first, n uint64) {
	t.Helper()
	var entries []schema.QueueEntry
	for i := range n {
		entries = append(entries, schema.QueueEntry{Serial: firstDeleted + first + i})
	}
	announced, err := s.updateList(t.Context(), entries)
	must(t, err)
	if len(announced) < len(entries) {
		t.Fatalf("the list had room for %d of %d layers", len(announced), len(entries))
	}
}

// A DELETE can be repeated until its signature has expired, so its layer is listed for that long, and no longer (I6).
func TestADeletedLayerIsListedWhileItsDeleteCanBeRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, lists := newListingSweep(t)
		announceDeleted(t, s, 0, 10)
		for _, want := range []int{10, 10, 0} {
			announceDeleted(t, s, 0, 0)
			if len(lists.all()) != want {
				t.Fatalf("%d layers are listed instead of %d", len(lists.all()), want)
			}
			time.Sleep(store.RequestLife/2 + time.Second)
		}
	})
}

// A late upload's layer is deleted twice, and the second DELETE can be repeated for as long as the first.
func TestALayerThatIsDeletedAgainIsListedForLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, lists := newListingSweep(t)
		for range 2 {
			announceDeleted(t, s, 0, 1)
			announceDeleted(t, s, 0, 0)
			time.Sleep(store.RequestLife/2 + time.Second)
		}
		announceDeleted(t, s, 0, 0)
		if len(lists.all()) == 0 {
			t.Error("the layer has left the list while its second DELETE can be repeated")
		}
	})
}

func TestAllLayersOfALargeDeletionStayListed(t *testing.T) {
	s, lists := newListingSweep(t)
	for announced := uint64(0); announced < 2*maxAnnounced; announced += announceAtOnce {
		// Writes fail now and then, and another leader takes over.
		for _, fault := range []*error{&lists.segmentErr, &lists.listErr} {
			*fault = context.DeadlineExceeded
			_, _ = s.updateList(t.Context(), nil)
			*fault = nil
		}
		if announced == 6*announceAtOnce {
			s = &sweep{Collector: s.Collector}
		}
		announceDeleted(t, s, announced, announceAtOnce)
		if listed := uint64(len(lists.all())); listed != announced+announceAtOnce {
			t.Fatalf("of %d layers whose DELETEs can be repeated, %d are listed", announced+announceAtOnce, listed)
		}
		if len(lists.list.Serials) > s.Sizes.Segment+announceAtOnce {
			t.Fatalf("the object that is written every second has %d entries", len(lists.list.Serials))
		}
	}
}

// A restored history finds a layer alive, and a copy of its object in the bucket. Only the last segment names it.
func TestARecoveryHeedsEverySegmentOfTheList(t *testing.T) {
	s, lists := newListingSweep(t)
	view := s.Arbiter.Committed()
	layers, _ := view.Layers(0, 1)
	lists.segments = [][]uint64{{firstDeleted}, {layers[0].ID.Serial}}
	lists.list = store.DeleteList{Segments: []string{"0", "1"}, Version: "written"}
	must(t, s.do(t.Context(), func(tx *catalog.Tx) {
		recovery.EnterEra(tx, 1)
		catalogtest.Own(tx)
	}))
	look := &lookForLayers{Collector: s.Collector}
	scan := func() (finished bool) {
		for range 10 {
			_, _ = look.step(t.Context())
		}
		return view.State().Recovery.Scanned()
	}
	lists.segmentErr = s3.ErrMissing
	if scan() {
		t.Fatal("the recovery has believed that a segment does not exist")
	}
	lists.segmentErr = nil
	if !scan() || !recovery.DoomedElsewhere(view.View, layers[0].ID) {
		t.Errorf("the layer can be granted, and the state is %+v", view.State())
	}
}

// A slowScan store has every layer, and the segments of the list expire while it is asked.
type slowScan struct {
	littered
	lists *memoryLists
}

func (s *slowScan) VerifyNewer(_ context.Context, layers []schema.Layer, _ int64) (catalog.Verdicts, error) {
	s.lists.list.Segments = nil
	return catalog.Verdicts{layers[0].ID: true}, nil
}

// The scan finds a copy that was put back. A repeated DELETE can take that afterwards, and be too old by the scan's end.
func TestARecoveryHeedsASegmentThatExpiresDuringItsScan(t *testing.T) {
	s, lists := newListingSweep(t)
	s.Store = &slowScan{lists: lists}
	view := s.Arbiter.Committed()
	layers, _ := view.Layers(0, 1)
	layer := layers[0]
	layer.Synthetic = false
	lists.segments = [][]uint64{{layer.ID.Serial}}
	lists.list = store.DeleteList{Segments: []string{"0"}, Version: "written"}
	must(t, s.do(t.Context(), func(tx *catalog.Tx) {
		tx.PutLayer(layer)
		recovery.EnterEra(tx, 1)
		catalogtest.Own(tx)
	}))
	look := &lookForLayers{Collector: s.Collector}
	for range 10 {
		_, err := look.step(t.Context())
		must(t, err)
	}
	if lists.list.Segments != nil || !view.State().Recovery.Scanned() {
		t.Fatalf("the scan has not asked about the layer, or has not ended: %+v", view.State())
	}
	if !recovery.DoomedElsewhere(view.View, layer.ID) {
		t.Error("the layer can be granted, although a DELETE may have come after the scan saw it")
	}
}

// A write that is still on its way can take a layer off the list, unless the list has got a new version since (I6).
func TestALeaderReliesOnlyOnAListThatItHasWritten(t *testing.T) {
	former, lists := newListingSweep(t)
	announceDeleted(t, former, 0, 1)
	lists.list.Version = "the former leader's"
	announceDeleted(t, &sweep{Collector: former.Collector}, 0, 1)
	if lists.list.Version != "written" {
		t.Error("the layer counts as announced, although the former leader can still replace the list")
	}
}

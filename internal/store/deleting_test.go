package store

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/s3"
)

// A segment is listed for as long as the store accepts the DELETEs of its layers, even if the writer's
// clock is slow and the reader's is fast. After that nothing is left of it.
func TestASegmentOfTheDeleteListExpires(t *testing.T) {
	onOneBucket(t, func(t *testing.T, b *memoryBucket, n *testNode) {
		const skew = 10 * time.Minute
		serials := []uint64{3, 1 << 40}
		b.with(func() { b.offset = -skew })
		name, err := n.WriteSegment(t.Context(), 0, serials)
		wantError(t, "write the segment", err, nil)
		wantError(t, "write the list", n.WriteDeleteList(t.Context(), 0, DeleteList{Serials: []uint64{7}, Segments: []string{name}}), nil)
		b.with(func() { b.offset = skew })
		time.Sleep(2*skew + RequestLife - time.Minute)

		wantError(t, "remove", n.RemoveOldSegments(t.Context(), 0), nil)
		list, err := n.ReadDeleteList(t.Context(), 0)
		if err != nil || !slices.Equal(list.Serials, []uint64{7}) || !slices.Equal(list.Segments, []string{name}) {
			t.Errorf("the list is %+v (%v)", list, err)
		}
		if read, err := n.ReadSegment(t.Context(), 0, name); err != nil || !slices.Equal(read, serials) {
			t.Errorf("the segment has %v (%v)", read, err)
		}

		time.Sleep(2 * time.Minute)
		if list, err := n.ReadDeleteList(t.Context(), 0); err != nil || len(list.Segments) > 0 {
			t.Errorf("after its time, the list is %+v (%v)", list, err)
		}
		time.Sleep(RequestLife)
		wantError(t, "remove", n.RemoveOldSegments(t.Context(), 0), nil)
		_, err = n.ReadSegment(t.Context(), 0, name)
		wantError(t, "read the removed segment", err, s3.ErrMissing)
	})
}

package schema

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/ids"
)

func TestASnapshotIsReadAsItWasWritten(t *testing.T) {
	const now = 1 << 41
	holder := ids.Holder{Home: 12, Number: 3000, Signature: [9]byte{1, 2, 3}}.String()
	for _, actor := range []string{"", holder, "h-" + holder + "-h", holder + holder, holder[1:], holder[:len(holder)-1] + "!"} {
		for _, namespace := range []string{"", "default", "other"} {
			for _, at := range []int64{0, 1, -1, now - 500, now, now + 500, math.MaxInt64, math.MinInt64, math.MinInt64 + now} {
				want := Snapshot{
					Token: ids.TokenAt(now, 0, 7), Created: now, Namespace: namespace, PublishedBy: actor,
					Origin: Origin{Began: at, Step: 2, Uploaded: at}, Released: at,
				}
				var got Snapshot
				if !Decode(Encode(new(want)), &got) || !reflect.DeepEqual(got, want) {
					t.Errorf("%+v was read as %+v", want, got)
				}
			}
		}
	}
}

func TestASnapshotOfFormat10IsRead(t *testing.T) {
	token := ids.TokenAt(90, 0, 7)
	withActorsAndOrigin := []byte{0x90, 1}
	row := slices.Concat(withActorsAndOrigin, []byte{80, 5, 6, 85}, []byte("\x02me\x00\x03"), token[:], []byte("\x07default\x00"))
	got := Snapshot{ID: ids.Snapshot{Serial: 10}}
	want := Snapshot{ID: got.ID, Head: ids.Layer{Serial: 7}, Token: token, Created: 90, Namespace: "default", PublishedBy: "me", Origin: Origin{80, 5, 6, 85}}
	if !Decode(row, &got) || !reflect.DeepEqual(got, want) {
		t.Errorf("it was read as %+v", got)
	}
	if r := ReferenceOf(SnapshotKey(10), row); r != want.Reference() {
		t.Errorf("it has the reference %+v", r)
	}
}

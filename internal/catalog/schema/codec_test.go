package schema

import (
	"bytes"
	"testing"

	"github.com/tidemark/tidemark/internal/ids"
)

func blankRows() []row {
	return []row{
		&Layer{ID: ids.Layer{Shard: 1, Serial: 100}}, &Snapshot{ID: ids.Snapshot{Serial: 100}},
		&Hold{}, &Holder{}, &State{}, &TokenRecord{}, &QueueEntry{}, &Tombstones{}, &Pointer{}, &Order{}, &Reserve{}, &Name{}, &Intent{}, &Watched{},
	}
}

// FuzzRows checks that no stored value can crash a reader, and that whatever
// decodes survives another round.
func FuzzRows(f *testing.F) {
	parent := ids.Layer{Shard: 2, Serial: 7}
	for _, r := range append(blankRows(),
		&Layer{ID: ids.Layer{Serial: 100}, State: Sealed, ParentRow: 99, Spec: Spec{Kind: "disk", Size: 4096}},
		&Layer{ID: ids.Layer{Serial: 100}, State: Sealed, Parent: parent, IsLink: true, Ancestors: "copies"},
		&Snapshot{Namespace: "default", Labels: []Label{{"a", "b"}}},
		&Snapshot{Namespace: "default", Created: 90_000, Intent: 7},
		&TokenRecord{Outcome: OutcomeRenamed, Shard: 1, Serial: 2},
		&TokenRecord{Outcome: OutcomeHeld, Serial: 1, Holder: 2, Layer: 3},
		&Tombstones{Layers: []uint64{1, 2}},
		&QueueEntry{Serial: 1, Why: Reason{CauseHolderFenced, 2, 3}},
		&Layer{State: Deleted, End: &End{Reason{Cause: CauseMarked}, 90_000, 7}},
	) {
		f.Add(Encode(r))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for i, r := range blankRows() {
			if !Decode(data, r) {
				continue
			}
			again := blankRows()[i]
			if !Decode(Encode(r), again) || !bytes.Equal(Encode(r), Encode(again)) {
				t.Fatalf("%T changed from %+v to %+v", r, r, again)
			}
		}
	})
}

func TestNumbersOfEveryLengthAreRead(t *testing.T) {
	for shift := range 65 {
		for after := range 10 {
			want := uint64(0xfedcba9876543217) >> shift
			data := append(Encode(&Pointer{want}), bytes.Repeat([]byte{0x7f}, after)...)
			c := codec{data: data, reading: true}
			if got := c.uvarint(); got != want || len(c.data) != after {
				t.Errorf("%x was read as %x, with %d bytes left of %d", want, got, len(c.data), after)
			}
		}
	}
}

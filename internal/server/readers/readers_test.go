package readers

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/permit"
)

func TestAMachineIsListedOnceAndForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Board
		layer, moved := ids.Layer{Serial: 1}, Reader{Machine: "a", Address: "a:2"}
		b.Join(layer, Reader{Machine: "a", Address: "a:1"})
		b.Join(layer, moved)
		b.Join(ids.Layer{Serial: 2}, Reader{Machine: "other"})
		time.Sleep(permit.Life / 2)
		if others := b.Join(layer, Reader{Machine: "b"}); !slices.Equal(others, []Reader{moved}) {
			t.Errorf("the second reader finds %v", others)
		}
		time.Sleep(permit.Life * 3 / 4)
		if others := b.Join(layer, Reader{Machine: "c"}); !slices.Equal(others, []Reader{{Machine: "b"}}) {
			t.Errorf("a late reader finds %v", others)
		}
	})
}

func TestTheBoardIsBoundedAndKeepsALayerThatIsInUse(t *testing.T) {
	var b Board
	popular := ids.Layer{Serial: 1}
	var others []Reader
	for i := range 5 * maxEntries {
		b.Join(ids.Layer{Serial: uint64(2 + i)}, Reader{Machine: "lone"})
		if i%100 == 0 {
			others = b.Join(popular, Reader{Machine: fmt.Sprint(i)})
		}
	}
	if len(others) != api.MaxPeers || others[0].Machine != "0" {
		t.Errorf("the popular layer lists %d readers, from %v on", len(others), others[0])
	}
	if layers := len(b.layers) + len(b.older); layers > 2*maxEntries {
		t.Errorf("the board has %d layers", layers)
	}
}

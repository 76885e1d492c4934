package worker

import (
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/bench/forest"
)

// CheckChain compares a pinned chain with the expected one, field by field.
func CheckChain(got []*api.Layer, head string, want []forest.Layer) error {
	return checkLayers(got, head, "", want, api.LayerState_LAYER_STATE_SEALED)
}

// CheckDraft compares granted layers with those that were asked for, and
// returns what later answers must say about them.
func CheckDraft(d Draft) ([]forest.Layer, error) {
	specs := d.Request().Layers
	if len(d.Layers()) != len(specs) {
		return nil, fmt.Errorf("%d layers were granted instead of %d", len(d.Layers()), len(specs))
	}
	layers := make([]forest.Layer, len(specs))
	for i, spec := range specs {
		id, err := ids.ParseLayer(d.Layers()[i].Id)
		if err != nil {
			return nil, err
		}
		layers[i] = forest.Layer{ID: id, Size: spec.Size, Check: ids.CheckInKind(spec.Kind)}
		if _, err := hex.Decode(layers[i].Sum[:], []byte(spec.Sha256)); err != nil {
			return nil, err
		}
	}
	return layers, checkLayers(d.Layers(), d.Head(), d.Request().Parent, layers, api.LayerState_LAYER_STATE_OPEN)
}

// anyState is for replays, by which time a layer may have come any distance.
const anyState = api.LayerState_LAYER_STATE_UNSPECIFIED

func checkLayers(got []*api.Layer, head, parent string, want []forest.Layer, state api.LayerState) error {
	if len(got) != len(want) {
		return fmt.Errorf("the answer has %d layers instead of %d", len(got), len(want))
	}
	for i, l := range got {
		w := want[i]
		kind := w.Kind()
		var sum [64]byte
		hex.Encode(sum[:], w.Sum[:])
		id, _ := ids.ParseLayer(l.Id) // a malformed one reads as serial 0, which no layer has
		if id != w.ID || l.Parent != parent || !strings.HasSuffix(l.Key, l.Id) || state != anyState && l.State != state ||
			l.Spec.GetKind() != kind || l.Spec.GetSize() != w.Size || l.Spec.GetSha256() != string(sum[:]) {
			return fmt.Errorf("layer %d is {%v} instead of %s on %q, a %s of %d bytes with checksum %s",
				i, l, w.ID, parent, kind, w.Size, string(sum[:]))
		}
		parent = l.Id
	}
	if head != parent {
		return fmt.Errorf("the hold is on %s instead of %s", head, parent)
	}
	return nil
}

// checkFlag compares a replay's `released` or `deleted` with how far that had
// come before the replay was sent and after it was answered.
func checkFlag(name string, flag bool, before, after progress) error {
	if flag && after == unsent || !flag && before == acknowledged {
		return fmt.Errorf("it wrongly says %s=%v", name, flag)
	}
	return nil
}

// checkHoldReplay compares the hold in a replay with the first answer.
func checkHoldReplay(got *api.Hold, first, layer string, before, after progress) error {
	if got.GetId() != first || got.GetLayer() != layer {
		return fmt.Errorf("it has the hold %s on %s instead of %s on %s", got.GetId(), got.GetLayer(), first, layer)
	}
	return checkFlag("released", got.GetReleased(), before, after)
}

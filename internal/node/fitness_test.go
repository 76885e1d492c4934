package node

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/internal/store"
)

// futureRows answers every read with the start of a state in format 100.
type futureRows struct{ engine.Reader }

func (futureRows) Get([]byte) ([]byte, bool, error) { return []byte{100}, true, nil }

type fitnessRecorder struct {
	engine.Engine
	last cluster.Fitness
}

func (r *fitnessRecorder) SetFitness(f cluster.Fitness) { r.last = f }

func TestAnUnreadableFormatMakesTheNodeUnfit(t *testing.T) {
	recorder := &fitnessRecorder{}
	n := &node{keys: &keyring.Cache{}, engine: recorder, layers: store.NewLayers("r", nil), log: slog.New(slog.DiscardHandler)}
	once, cancel := context.WithCancel(t.Context())
	cancel()
	after := func(epochError error) cluster.Impairment {
		n.noteEpochError(0, epochError)
		if err := n.reportFitness(once); err != nil {
			t.Fatal(err)
		}
		return recorder.last.Lasting
	}
	if got := after(errors.New("a commit timed out")); got != cluster.Unimpaired {
		t.Errorf("after an ordinary error, the impairment is %d", got)
	}
	_, err := schema.Load(futureRows{})
	if got := after(err); got != cluster.NoService || len(n.health.Problems()) != 1 {
		t.Errorf("after %q, the impairment is %d and the problems are %v", err, got, n.health.Problems())
	}
}

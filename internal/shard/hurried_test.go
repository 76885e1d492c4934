package shard

import (
	"testing"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
)

// allCold is a shard whose rows are all on its disk.
type allCold struct{ *memory.Shard }

func (allCold) Hot(onMiss func() error) engine.HotReader { return alwaysMissing{onMiss: onMiss} }

type alwaysMissing struct {
	engine.HotReader
	onMiss func() error
}

func (m alwaysMissing) AppendValue(_, _ []byte) ([]byte, bool, error) { return nil, false, m.onMiss() }

func TestABatchDoesNotReadColdRows(t *testing.T) {
	s := &Shard{Arbiter: inline{must(arbiter.Begin(t.Context(), allCold{memory.New()}, arbiter.Settings{Clock: &stopped{}}))}}
	repeated := &deleteCall{s: s, deletion: deletion{id: ids.Snapshot{Serial: 1}}}
	hurry := new(batch.Hurry)
	if _, err := repeated.Reply(hurry, nil); err == nil || hurry.Err() == nil {
		t.Errorf("a batch has read a cold tombstone, and got %v", err)
	}
	if _, err := repeated.Reply(t.Context(), nil); err != nil {
		t.Errorf("a goroutine got %v", err)
	}
}

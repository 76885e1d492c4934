package arbiter

import (
	"testing"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
)

// watched is a shard that counts its reads, and runs a function after the next.
type watched struct {
	*memory.Shard
	reads int
	after func()
}

func (w *watched) Get(key []byte) ([]byte, bool, error) {
	value, found, err := w.Shard.Get(key)
	w.reads++
	if after := w.after; after != nil {
		w.after = nil
		after()
	}
	return value, found, err
}

func TestTheCacheIsNeverBehindTheEngine(t *testing.T) {
	rows := &watched{Shard: memory.New()}
	key := []byte{schema.Reread[0], 1}
	c := newCache(rows, 1)
	seq := uint64(0)
	commit := func(value string) (wait func() error) {
		var batch engine.Batch
		batch.Add(engine.Put, key, []byte(value))
		seq++
		return c.Commit(engine.Guard{Seq: seq - 1}, &batch)
	}
	want := func(when, value string, reads int) {
		t.Helper()
		rows.reads = 0
		if got, _, _ := c.Get(key); string(got) != value || rows.reads != reads {
			t.Errorf("%s: %q after %d reads, want %q after %d", when, got, rows.reads, value, reads)
		}
	}

	rows.after = func() { _ = commit("a")() }
	want("overtaken by a commit", "", 1)
	want("after that", "a", 0)

	first := commit("b")
	want("landed, but not known to have", "b", 1)
	second := commit("c")
	_ = first()
	want("with a later commit in flight", "c", 1)
	_ = second()
	want("settled", "c", 0)

	_, _ = rows.Begin(t.Context())
	_ = commit("d")()
	want("after a commit that failed", "c", 1)
}

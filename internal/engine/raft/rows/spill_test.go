package rows

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
)

func TestARecoveryKeepsFewOfItsLogsEndedRowsInMemory(t *testing.T) {
	t.Parallel()
	const rowBytes = 1000
	padding := strings.Repeat(".", rowBytes)
	want := map[string]string{}
	h := newHistory(t, 1)
	dir := t.TempDir()
	must(t, Build(testOptions(dir), engine.Position{Term: 1, Index: 1}, func(_, commit func(*engine.Batch) error) (engine.Guard, error) {
		for i := range 4 * int(spillBytes) / rowBytes {
			var batch engine.Batch
			put := func(key, value string) {
				batch.Add(engine.Put, []byte(key), []byte(value))
				want[key] = value
			}
			put(fmt.Sprintf("b%06d", i), fmt.Sprint("ended", i, padding))
			switch earlier := fmt.Sprintf("b%06d", h.random.IntN(i+1)); i % 8 {
			case 0:
				batch.Add(engine.Delete, []byte(earlier), nil)
				delete(want, earlier)
			case 1:
				put(earlier, "live")
			case 2:
				put(earlier, "ended again")
			}
			must(t, commit(&batch))
		}
		return engine.Guard{}, nil
	}))
	for range 2 { // The second time is after a crash before any further checkpoint.
		r := openRows(t, dir)
		if used, spare := r.Memory(); used+spare > 2*spillBytes {
			t.Errorf("the rows have taken %d MiB", (used+spare)>>20)
		}
		got := map[string]string{}
		must(t, r.Scan([]byte("b"), []byte("c"), func(key, value []byte) bool {
			got[string(key)] = string(value)
			return true
		}))
		if !maps.Equal(got, want) {
			t.Errorf("the %d rows differ from the log's %d", len(got), len(want))
		}
		must(t, r.Close())
	}
}

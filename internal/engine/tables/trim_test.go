package tables

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
)

func TestTrimmingLosesNoRow(t *testing.T) {
	rows := New()
	defer rows.Close()
	value := bytes.Repeat([]byte("v"), 1000)
	write := func(op engine.Op, tables string) {
		var batch engine.Batch
		for i := range 2000 {
			for _, table := range tables {
				batch.Add(op, fmt.Appendf(nil, "%c%04d", table, i), value)
			}
		}
		if err := rows.Apply(&batch); err != nil {
			t.Fatal(err)
		}
	}
	write(engine.Put, "ab")
	write(engine.Delete, "a")
	before := rows.Spare()
	rows.Trim(before)
	if after := rows.Spare(); after > before/4 {
		t.Errorf("%d of %d bytes are still spare", after, before)
	}
	write(engine.Put, "c")
	rows.Trim(before)
	whole := 0
	err := rows.Scan([]byte("a"), []byte("z"), func(_, got []byte) bool {
		if bytes.Equal(got, value) {
			whole++
		}
		return true
	})
	if err != nil || whole != 4000 || rows.Spare() < 0 {
		t.Errorf("%d rows are whole (%v), and %d bytes are spare", whole, err, rows.Spare())
	}
}

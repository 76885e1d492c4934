package schema

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
)

// loadStored stores a shard's state as given, and loads it as a new arbiter would.
func loadStored(t *testing.T, stored []byte) error {
	rows := memory.New()
	epoch, err := rows.Begin(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	var batch engine.Batch
	batch.Add(engine.Put, Table(TableState), stored)
	wait := rows.Commit(engine.Guard{Epoch: epoch}, &batch)
	if err := wait(); err != nil {
		t.Fatal(err)
	}
	_, err = Load(rows)
	return err
}

func TestOnlyThePresentAndThePreviousFormatAreRead(t *testing.T) {
	for _, version := range []int{8, 9, 10, 11, 12, FormatVersion} {
		if err := loadStored(t, Encode(&State{Version: version})); err != nil {
			t.Fatal(err)
		}
	}
	for version, advice := range map[int]string{
		1:                 "start a new repository",
		7:                 "start a new repository",
		FormatVersion + 1: "run the version that wrote it",
	} {
		whole := Encode(&State{Version: version})
		// Another format may have other fields, and must still not be reported as damage.
		for _, stored := range [][]byte{whole, whole[:3]} {
			err := loadStored(t, stored)
			message := fmt.Sprint(err)
			if !errors.Is(err, ErrFormat) || !strings.Contains(message, fmt.Sprint("format ", version)) || !strings.Contains(message, advice) {
				t.Errorf("%d bytes of format %d gave %v", len(stored), version, err)
			}
		}
	}
}

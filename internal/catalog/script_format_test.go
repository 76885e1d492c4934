package catalog_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
)

// load goes on from the rows that an older binary wrote, and the names that its script gave.
func (s *script) load(file string) string {
	text, err := os.ReadFile("testdata/" + file)
	var batch engine.Batch
	for line := range strings.Lines(string(text)) {
		var bad error
		switch w := strings.Fields(line); w[0] {
		case "token":
			s.tokens[w[1]], bad = ids.ParseToken(w[2])
		case "layer":
			s.layers[w[1]], bad = ids.ParseLayer(w[2])
		case "hold":
			s.holds[w[1]], bad = ids.ParseHold(w[2])
		case "snapshot":
			s.snapshots[w[1]], bad = ids.ParseSnapshot(w[2])
		case "row":
			key, badKey := hex.DecodeString(w[1])
			value, badValue := hex.DecodeString(w[2][1:])
			batch.Add(engine.Put, key, value)
			bad = errors.Join(badKey, badValue)
		}
		err = errors.Join(err, bad)
	}
	s.rows = memory.New()
	if err := errors.Join(err, s.rows.Commit(engine.Guard{}, &batch)()); err != nil {
		s.t.Fatal(err)
	}
	s.begin()
	return "ok"
}

// deletions prints the record of deletions.
func (s *script) deletions() string {
	found, _ := s.order.Committed().Deletions(0, catalog.Bookmark{}, 100)
	var all []string
	for _, d := range found {
		all = append(all, d.Why)
	}
	return fmt.Sprintf("%q", all)
}

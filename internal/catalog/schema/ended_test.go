package schema

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

func TestWhichRowsHaveEnded(t *testing.T) {
	now := time.UnixMilli(1 << 40)
	token := func(age time.Duration) Key {
		return Table(TableToken).Token(ids.TokenAt(now.Add(-age).UnixMilli(), 0, 1))
	}
	layer, snapshot := Table(TableLayer).Serial(1), Table(TableSnapshot).Serial(1)
	for name, test := range map[string]struct {
		key   Key
		row   row
		ended bool
	}{
		"a condemned layer":  {layer, &Layer{State: Condemned}, false},
		"a deleted layer":    {layer, &Layer{State: Deleted}, true},
		"a snapshot":         {snapshot, &Snapshot{Origin: Origin{Began: 1}}, false},
		"a deleted snapshot": {snapshot, &Snapshot{Origin: Origin{Began: 1}, Deleted: true}, true},
		"a fresh token":      {token(FreshTokens / 2), &TokenRecord{Outcome: OutcomeHeld}, false},
		"an old token":       {token(2 * FreshTokens), &TokenRecord{Outcome: OutcomeHeld}, true},
	} {
		var c codec
		test.row.fields(&c)
		if got := Ended.Is(test.key, c.data, now); got != test.ended {
			t.Errorf("%s: ended is %v", name, got)
		}
	}
}

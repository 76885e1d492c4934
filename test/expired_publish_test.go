package test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/lab/storetap"
)

// A program that has missed the first answer repeats Publish, as it is told to.
func TestARepeatedPublishBringsNoDeletedSnapshotBack(t *testing.T) {
	w := enterBehindTap(t, &storetap.Tap{}, 10*time.Second)
	draft := w.add("", randomLayers(1)...)
	first, err := draft.Publish(w.ctx, "", nil)
	w.check(err)
	w.cli(0, "rm", "--now", "--yes", first.Id)
	for expiries := 0; expiries < 3; time.Sleep(100 * time.Millisecond) {
		switch again, err := draft.Publish(w.ctx, "", nil); {
		case errors.Is(err, api.TokenExpired):
			expiries++
		case !errors.Is(err, client.ErrDeleted):
			t.Fatalf("%s is deleted, and a repeat of its Publish gave %q and %v", first.Id, again.GetId(), err)
		}
	}
	w.wantListed()
}

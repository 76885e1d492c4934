package test

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/knownbug"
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

func TestASealedDraftIsPublishedAfterItsUnusedTokenHasExpired(t *testing.T) {
	bug := knownbug.Open(t, "sealed-draft-keeps-an-expired-token")
	w := enterBehindTap(t, &storetap.Tap{}, 10*time.Second)
	draft := w.add("", randomLayers(1)...)
	w.check(draft.Seal(w.ctx))
	cutOff, cut := context.WithCancel(w.ctx)
	cut()
	_, err := draft.Publish(cutOff, "", nil)
	w.expect(err != nil, "a publish that was never sent")

	probe := proto.CloneOf(draft.PublishRequest())
	sent, err := ids.ParseToken(probe.Token)
	w.check(err)
	probe.Head = ids.Layer{Serial: 1 << 40}.String()
	for n := uint64(0); !errors.Is(err, api.TokenExpired); n++ { // Each probe has a new token of the same time.
		w.check(w.ctx.Err())
		time.Sleep(200 * time.Millisecond)
		probe.Token = ids.TokenAt(sent.UnixMilli(), 0, n).String()
		_, err = w.sdk.Raw().Publish(w.ctx, probe)
	}
	for range 3 {
		if _, err = draft.Publish(w.ctx, "", nil); err == nil {
			return
		}
		w.wantError(err, api.TokenExpired)
	}
	bug.Fatalf("the Draft is held and sealed, and each publish gets %v", err)
}

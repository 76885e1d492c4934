package allclear

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAShardOutlastsEveryAllClearThatANodeReliesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var heard Heard
		issuer := NewIssuer()
		if issuer.HaveEnded() {
			t.Error("a new leader does not allow for the last one's all-clears")
		}
		time.Sleep(time.Minute)
		asked := time.Now()
		if !issuer.Offer() {
			t.Fatal("nothing withholds all-clears, and none is offered")
		}
		time.Sleep(relied / 2) // The reply is slow.
		heard.Note(1, asked)
		if !heard.Has(1) || heard.Has(0) || issuer.HaveEnded() {
			t.Error("the all-clear is not in force for its shard alone")
		}
		time.Sleep(relied / 2)
		if heard.Has(1) {
			t.Error("the all-clear counts from its reply, and not from its question")
		}
		resume := issuer.Withhold()
		if issuer.Offer() || issuer.Outlast(t.Context()) != nil || !issuer.HaveEnded() || heard.Has(1) {
			t.Error("an all-clear has outlasted the wait for its end")
		}
		resume()
		if !issuer.Offer() {
			t.Error("none is offered any more")
		}
	})
}

func TestAShardOutlastsAnAllClearWhoseNodesClockHasStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var heard Heard
		issuer := NewIssuer()
		issuer.Offer()
		heard.Note(1, time.Now().Add(499*time.Millisecond)) // That is how a stall of this length looks to the shard.
		if issuer.Outlast(t.Context()) != nil || heard.Has(1) {
			t.Error("an all-clear has outlasted the wait for its end")
		}
	})
}

package client_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

func TestAHoldThatIsLostReplacesItself(t *testing.T) {
	f, _, host := start(t)
	f.with(func() { f.renewAfter = 20 * time.Millisecond })
	hold, err := host.Pin(patient(t), snapshot)
	check(t, err)
	lost := hold.ID()
	f.with(func() {
		f.holds[lost].Released = true
		f.inDoubt = map[string]bool{lost: true}
	})
	eventually(t, "the hold is replaced", func() bool { return hold.ID() != lost && f.count("Release") == 1 })
	wantHolds(t, f, 2, 1)
	wantContent(t, hold)
	if hold.Snapshot() != snapshot {
		t.Errorf("the hold is now of the snapshot %q", hold.Snapshot())
	}
	check(t, hold.Release(patient(t)))
	wantHolds(t, f, 2, 0)
}

// The operator waits only five minutes, so a renewal that the shard has missed cannot be left to the next one.
func TestAHoldAsksAgainSoonIfItsShardWasDown(t *testing.T) {
	t.Parallel()
	f, _, host := start(t)
	f.with(func() {
		f.renewAfter = 20 * time.Millisecond
		f.shardDown = true
	})
	hold, err := host.Pin(patient(t), snapshot)
	check(t, err)
	lost := hold.ID()
	eventually(t, "it has been renewed", func() bool { return f.count("GetHold") > 0 })
	f.with(func() { f.renewAfter = time.Hour })
	time.Sleep(15 * time.Second) // The renewal that was due has found the shard down.
	f.with(func() {
		f.shardDown = false
		f.holds[lost].Released = true
		f.inDoubt = map[string]bool{lost: true}
	})
	eventually(t, "the hold is replaced", func() bool { return hold.ID() != lost })
}

// Another process may be reading through the hold's ID, so a hold that is alive must never be replaced.
func TestAHoldThatIsOnlyUnconfirmedStays(t *testing.T) {
	f, _, host := start(t)
	f.with(func() { f.renewAfter = 20 * time.Millisecond })
	hold, err := host.Pin(patient(t), snapshot)
	check(t, err)
	id := hold.ID()
	// The shard is overloaded, so it is too late for each renewal, although it would grant a pin.
	f.with(func() { f.shardDown = true })
	awaitRenewals := func() {
		before := f.count("GetHold")
		eventually(t, "it has been renewed several times", func() bool { return f.count("GetHold") > before+6 })
	}
	awaitRenewals()
	f.with(func() { f.shardDown = false })
	awaitRenewals()
	wantHolds(t, f, 1, 1)
	if hold.ID() != id {
		t.Error("the hold has another ID")
	}
}

func TestAReleaseOutlastsARefusedCredential(t *testing.T) {
	f, hold := pinned(t)
	f.inject(func(r request) bool { return r.refuse(api.Unauthenticated) })
	wantError(t, hold.Release(patient(t)), api.Unauthenticated)
	before := f.count("Release")
	eventually(t, "the release is refused again", func() bool { return f.count("Release") > before })
	f.inject(nil)
	eventually(t, "the hold is released", func() bool {
		_, active := f.countHolds()
		return active == 0
	})
}

func TestAPinWhoseRetryIsRefusedItsCredentialLeavesNoHold(t *testing.T) {
	f, c, host := start(t)
	journal, err := c.OpenJournal(patient(t), filepath.Join(t.TempDir(), "journal"))
	check(t, err)
	defer journal.Close()
	f.inject(func(r request) bool {
		if r.name == "Pin" && f.count("Pin") == 1 {
			return r.loseReply()
		}
		return r.name == "Pin" && r.refuse(api.Unauthenticated)
	})
	_, err = host.Journalled(journal, "vm").Pin(patient(t), snapshot)
	wantError(t, err, api.Unauthenticated)
	f.inject(nil)
	eventually(t, "the hold is released", func() bool {
		granted, active := f.countHolds()
		return granted == 1 && active == 0
	})
}

package names

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
)

const latest = "python:latest"

// withName runs one decision on a shard that has a name, and that is its own keeper. It returns the decision's error.
func withName(t *testing.T, decide func(tx *catalog.Tx)) (err error) {
	order, err := arbiter.Begin(t.Context(), memory.New(), arbiter.Settings{Clock: &clock.System{}})
	if err != nil {
		t.Fatal(err)
	}
	order.Decide(func(tx *catalog.Tx) {
		tx.State.Shards = 3
		put(tx, latest, ids.Snapshot{Serial: 1})
		decide(tx)
	}, func(undone error) { err = undone })
	return err
}

func removeLatest(tx *catalog.Tx) {
	n, _ := Get(&tx.View, latest)
	Remove(tx, n)
}

func TestANameChangesOnlyOnceItsLastOfferIsWithdrawn(t *testing.T) {
	for _, offeredAgain := range []bool{false, true} {
		err := withName(t, func(tx *catalog.Tx) {
			withdrawal := BeginWithdrawal(tx, Offer(tx, []string{latest}).Names)
			if offeredAgain {
				Offer(tx, []string{latest})
			}
			NoteWithdrawn(tx, withdrawal)
			removeLatest(tx)
		})
		if _, undone := errors.AsType[*NeedWithdrawal](err); undone != offeredAgain {
			t.Errorf("offered again: %v, and the removal gave %v", offeredAgain, err)
		}
	}
}

// An endlessLease is of one subject.
type endlessLease uint64

func (endlessLease) Begin() {}

func (l endlessLease) Recall(subject uint64, _ func() bool) time.Duration {
	if subject == uint64(l) {
		return time.Hour
	}
	return 0
}

func TestANameIsLeasedOnlyWhileItIsCopiedAndStaysMarkedUntilTheLeaseEnds(t *testing.T) {
	err := withName(t, func(tx *catalog.Tx) {
		catalogtest.Own(tx)
		wantLeasable := func(when string, want bool) {
			if _, ok := Leasable(&tx.View, latest); ok != want {
				t.Errorf("%s, it may be leased: %v", when, ok)
			}
		}
		wantLeasable("when it is new", false)
		offer := Offer(tx, []string{latest})
		wantLeasable("while its mark may be unshipped", false)
		NoteCopied(tx, offer)
		wantLeasable("once it is copied", true)
		withdrawal := BeginWithdrawal(tx, offer.Names)
		wantLeasable("during its withdrawal", false)
		tx.Env.Leases = endlessLease(LeaseKey(latest))
		NoteWithdrawn(tx, withdrawal)
	})
	if err != (catalog.OnLoan{Left: time.Hour}) {
		t.Errorf("unmarking a leased name gave %v", err)
	}
}

func TestLateMessagesChangeNoCopy(t *testing.T) {
	_ = withName(t, func(tx *catalog.Tx) {
		first := Offer(tx, []string{latest})
		withdrawal := BeginWithdrawal(tx, first.Names)
		StoreCopies(tx, withdrawal)
		if fresh := StoreCopies(tx, first); fresh || CopyOf(&tx.View, latest).Copy != 0 {
			t.Error("a late offer has undone its withdrawal")
		}
		second := Offer(tx, []string{latest})
		StoreCopies(tx, second)
		StoreCopies(tx, withdrawal)
		if CopyOf(&tx.View, latest).Copy != second.Version {
			t.Error("a late withdrawal has dropped a later copy")
		}
	})
}

func TestANameIsCopiedAgainIfItsChangeIsAbandoned(t *testing.T) {
	_ = withName(t, func(tx *catalog.Tx) {
		offer := Offer(tx, []string{latest})
		BeginWithdrawal(tx, offer.Names)
		NoteCopied(tx, offer)
		for later, want := range map[int64]int{0: 0, withdrawalMillis: 1, -1: 1} {
			if due, _ := Due(&tx.View, tx.Env.Now+later, "", 10); len(due) != want {
				t.Errorf("%d ms later, %v are due", later, due)
			}
		}
	})
}

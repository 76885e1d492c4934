package shipper

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/engine/bucketlog/logtest"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/store/s3"
)

func TestANewShardsFirstHeadHasABase(t *testing.T) {
	w := newWorld(t)
	l := w.elect()
	l.commit(2)
	w.check(l.ship())
	w.wantWhole()
}

func TestLeadersContinueEachOthersLog(t *testing.T) {
	w := newWorld(t)
	for range 5 {
		l := w.elect()
		l.run(7, 2)
		l.commit(3)
	}
	if bases, segments := w.count(".base"), w.count(".segment"); bases != 1 || segments < 5 {
		t.Errorf("there are %d bases and %d segments", bases, segments)
	}
}

func TestAHeadNamesNoObjectThatIsNotCertainlyThere(t *testing.T) {
	w := newWorld(t)
	l := w.elect()
	l.run(1, 1)
	w.now = w.now.Add(2 * day)
	for _, fault := range []func(){
		func() { w.refuse = func(string, bool) error { return errDown } },
		func() { w.denial = errDown },
	} {
		fault()
		l.commit(5)
		w.check(l.ship())
		for _, task := range l.Tasks(func() {})[:2] {
			if _, err := task.Step(t.Context()); !errors.Is(err, errDown) {
				t.Fatalf("%s: %v", task.Name, err)
			}
		}
		w.check(l.ship())
		if head := w.head(); head.Segment.Name != "" || len(head.Bases) != 1 {
			t.Fatalf("the head names %q and %d bases", head.Segment.Name, len(head.Bases))
		}
		w.refuse, w.denial = nil, nil
	}
	l.run(2, 1)
}

func TestAfterAnOutageEachTryKeepsWhatItHasUploaded(t *testing.T) {
	w := newWorld(t)
	l := w.elect()
	l.run(1, 1)
	before := w.head().End
	l.commit(200)
	puts := 0
	w.refuse = func(string, bool) error {
		puts++
		return []error{errDown, nil}[puts%2]
	}
	for tries := 0; l.ship() != nil; tries++ {
		if w.head().End != before || tries > 20 {
			t.Fatalf("after %d tries the head is at %v", tries, w.head().End)
		}
	}
	w.wantWhole()
	if size := bucketlog.Size(w.head().Tail); size > w.sizes.MaxTail || puts < 10 {
		t.Errorf("the head has %d bytes of entries, after %d PUTs", size, puts)
	}
}

func TestADeposedLeaderMakesNoHead(t *testing.T) {
	w := newWorld(t)
	old := w.elect()
	old.run(1, 1)
	next := w.elect()
	old.wantRefusal(ErrSuperseded) // its replica has the next leader's entries
	next.run(1, 1)
	old.wantRefusal(ErrSuperseded)
}

func TestALeaderThatIsCutOffLeavesALaterTermsHeadAlone(t *testing.T) {
	w, beside := newWorld(t), newWorld(t)
	beside.Bucket = w.Bucket
	cutOff := beside.elect()
	w.elect()
	w.elect().run(1, 1)
	cutOff.wantRefusal(ErrSuperseded)
}

func TestAClaimFencesTheOldGroupAndStaysInTheNewGroupsHeads(t *testing.T) {
	w := newWorld(t)
	old := w.elect()
	old.run(2, 2)
	claim, version, err := w.archive().ReadHead(t.Context())
	w.check(err)
	claim.Group, claim.Claim = claim.Group+1, []byte("runs")
	w.check(w.archive().ReplaceHead(t.Context(), claim, version))
	old.wantRefusal(ErrSuperseded)
	w.shard = w.shard.Copy()
	w.elect().run(1, 1)
	if head := w.head(); string(head.Claim) != "runs" || head.Group != claim.Group {
		t.Errorf("the head is of group %d, with the claim %q", head.Group, head.Claim)
	}
}

// The late head lets go of a base, which its writer then deletes. The next head must not name that again.
func TestAHeadIsMadeFromOneThatHasLandedLate(t *testing.T) {
	w := newWorld(t)
	old := w.elect()
	for range 2 {
		old.run(2, 3)
		w.now = w.now.Add(8 * day)
	}
	old.commit(1)
	w.check(old.work())
	late, putLate, err := old.prepare()
	w.check(err)
	next := w.elect()
	_, put, err := next.prepare()
	w.check(err)
	w.check(putLate())
	old.Written(late)
	w.check(old.work())
	if put() == nil {
		t.Fatal("a head has replaced one that its writer had not read")
	}
	w.check(next.ship())
	w.wantWhole()
	w.wantEveryBase()
}

// wantEveryBase fails unless each base that the head names can be loaded, and brought up to date if it is of the head's lineage.
func (w *world) wantEveryBase() {
	w.Helper()
	head := w.head()
	for _, base := range head.Bases {
		point, err := w.archive().LoadBase(w.Context(), base, logtest.Rows{}.Apply)
		w.check(err)
		if base.Lineage == head.Lineage {
			_, err = w.archive().Replay(w.Context(), head, point, logtest.Rows{}.Apply)
			w.check(err)
		}
	}
}

func TestAfterAHoleTheHeadStandsStillUntilABaseCoversIt(t *testing.T) {
	w := newWorld(t)
	l := w.elect()
	l.run(10, 6)
	l.commit(3)
	w.shard.DropLog()
	w.refuse = func(_ string, needed bool) error {
		if !needed {
			t.Error("a full bucket would refuse the base for which the head waits")
		}
		return nil
	}
	l.wantRefusal(ErrAwaitsBase)
	l.run(1, 3)
	w.wantEveryBase()
	if head := w.head(); head.Lineage != 2 || len(head.Bases) != 2 {
		t.Errorf("the head is of lineage %d, with %d bases", head.Lineage, len(head.Bases))
	}
}

func TestDisksThatLackShippedEntriesDoNotContinueTheLog(t *testing.T) {
	w := newWorld(t)
	l := w.elect()
	l.run(1, 4)
	disks := w.shard.Copy()
	l.run(1, 2)
	w.shard = disks
	w.elect().run(1, 4)
}

func TestABaseIsTakenDailyWhenTheLogOutgrowsItAndOnRequest(t *testing.T) {
	w := newWorld(t)
	w.sizes.LeastLog = 2000
	l := w.elect()
	for i, step := range []func(){
		func() {},
		func() { w.now = w.now.Add(day) },
		func() { l.run(5, 10) },
		func() { l.AskForBase() },
	} {
		step()
		l.run(3, 1)
		if bases := w.count(".base"); bases != i+1 {
			t.Fatalf("there are %d bases after step %d", bases, i)
		}
	}
}

func TestTrimmingKeepsTwoBasesAndSevenDays(t *testing.T) {
	w := newWorld(t)
	l := w.elect()
	for range 20 * 8 {
		l.AskForBase()
		l.run(2, 4)
		w.wantEveryBase()
		w.now = w.now.Add(day / 8)
	}
	head := w.head()
	reach := w.now.Sub(time.UnixMilli(head.Bases[0].Taken))
	oldest := w.now.Sub(w.written[w.Names()[0]])
	if len(head.Bases) > 11 || reach < 7*day || oldest > 9*day {
		t.Errorf("%d bases reach back for %v, and the oldest object is %v old", len(head.Bases), reach, oldest)
	}
	for range 3 {
		w.now = w.now.Add(100 * day)
		l.run(2, 4)
	}
	w.wantEveryBase()
	if bases := w.count(".base"); bases != 2 {
		t.Errorf("%d bases are left", bases)
	}
}

// Pins go on in a full bucket, and so does the log.
func TestAFullBucketKeepsTheTimesToGoBackTo(t *testing.T) {
	w := newWorld(t)
	w.sizes.LeastLog = 2000
	l := w.elect()
	for range 3 {
		l.AskForBase()
		l.run(3, 4)
		w.now = w.now.Add(day)
	}
	l.run(3, 4)
	before, bases := w.Names(), w.count(".base")
	w.full = true
	w.refuse = func(_ string, needed bool) error {
		if !needed {
			return s3.ErrFull
		}
		return nil
	}
	for range 100 {
		l.commit(4)
		if err := l.work(); !errors.Is(err, s3.ErrFull) {
			w.check(err)
		}
		w.check(l.ship())
		_, err := l.trim(t.Context())
		w.check(err)
	}
	for _, name := range before {
		if _, err := w.Read(t.Context(), name); err != nil {
			t.Fatalf("%s, which is younger than Keep: %v", name, err)
		}
	}
	if now := w.count(".base"); now != bases {
		t.Errorf("%d bases have taken ballast, and made no room", now-bases)
	}
	w.wantWhole()
}

func TestTheLogDoesNotKeepGrowingInAFullBucket(t *testing.T) {
	w := newWorld(t)
	w.sizes.LeastLog = 2000
	l := w.elect()
	l.run(100, 4)
	before := len(w.Names())
	w.full, l.Keep = true, 0
	w.refuse = func(_ string, needed bool) error {
		if !needed {
			return s3.ErrFull
		}
		return nil
	}
	for range 100 {
		l.run(3, 4)
		if now := len(w.Names()); now > before/2 {
			t.Fatalf("the log has %d objects, and had %d when the bucket filled", now, before)
		}
	}
}

// The logs of a few shards, each of the usual least size, would be more than all the ballast.
func TestALogInAFullBucketStaysNearTheSizeOfItsRows(t *testing.T) {
	w := newWorld(t)
	l := w.elect()
	l.run(100, 4)
	before := len(w.Names())
	w.full, l.Keep = true, 0
	l.run(300, 4)
	if now := len(w.Names()); now > before {
		t.Errorf("the log has %d objects, and had %d when the bucket filled", now, before)
	}
	w.wantEveryBase()
}

func TestNothingIsTrimmedForAHeadThatMayNotHaveLandedNorDuringAPause(t *testing.T) {
	w := newWorld(t)
	l := w.elect()
	for range 2 {
		l.run(2, 4)
		w.now = w.now.Add(8 * day)
	}
	l.commit(1)
	w.check(l.work())
	_, _, err := l.prepare()
	w.check(errors.Join(err, l.work()))
	w.wantEveryBase()

	w.paused = true
	l.run(1, 1)
	paused := w.count(".base")
	w.paused = false
	l.run(1, 1)
	if resumed := w.count(".base"); paused != 3 || resumed != 2 {
		t.Errorf("there were %d bases during the pause, and %d after it", paused, resumed)
	}
}

func TestAFormerLeaderTrimsNothingOfItsSuccessors(t *testing.T) {
	for _, headLost := range []bool{false, true} {
		w := newWorld(t)
		old := w.elect()
		for range 3 {
			old.run(2, 4)
			w.now = w.now.Add(8 * day)
		}
		if headLost {
			w.Set(bucketlog.HeadName, nil)
			w.shard = memory.New()
		}
		w.elect().run(3, 4)
		w.now = w.now.Add(8 * day)
		for range 100 {
			_, err := old.trim(t.Context())
			w.check(err)
		}
		w.wantWhole()
	}
}

func TestALogWhoseHeadWasLostIsKeptAsLongAsAnyOther(t *testing.T) {
	w := newWorld(t)
	w.elect().run(3, 3)
	w.Set(bucketlog.HeadName, nil)
	lost := w.Names()
	l := w.elect()
	for range 3 {
		l.AskForBase()
		l.run(2, 1)
	}
	if !slices.Equal(w.Names()[:len(lost)], lost) {
		t.Errorf("of %q, the bucket has %q", lost, w.Names())
	}
}

func TestALongLogIsFoundInFewReads(t *testing.T) {
	w := newWorld(t)
	w.sizes.Segment = 1
	w.elect().run(700, 1)
	w.reads = 0
	w.wantWhole()
	if extra := w.reads - w.count(".segment"); extra > 15 || w.count(".segment") < 600 {
		t.Errorf("loading %d segments took %d more reads", w.count(".segment"), extra)
	}
}

func TestHeadsAndTasksMayOverlap(t *testing.T) {
	w := newWorld(t)
	w.sizes.LeastLog = 3000
	w.paused = true
	l := w.elect()
	l.run(1, 1)
	var workers sync.WaitGroup
	done := make(chan struct{})
	for _, work := range []func() error{l.work, l.ship, l.ship} {
		workers.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
					runtime.Gosched()
				}
				if err := work(); err != nil && !errors.Is(err, logtest.ErrStale) {
					t.Error(err)
				}
			}
		})
	}
	for w.count(".base") < 10 && !t.Failed() {
		if status := l.Status(); status.Committed.Index < status.Shipped.Index+30 {
			l.commit(1)
		}
		runtime.Gosched()
	}
	close(done)
	workers.Wait()
	l.run(1, 1)
	w.wantEveryBase()
}

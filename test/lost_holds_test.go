package test

import (
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

func startWithExpiringURLs(t *testing.T, urls *expiry) *world {
	tap := &storetap.Tap{Download: urls.download}
	t.Cleanup(tap.Close)
	return enter(t, localtest.Start(t, local.Options{Shards: 1, Front: tap.Front, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector.MarkRest = 200 * time.Millisecond
		c.Testing.RecordEvery = recordEvery
	}}))
}

// The shard is only down, and attach is stopped before it is back. The VM is still connected, so its hold must stay.
func TestAttachKeepsItsHoldIfItStopsWhileTheShardIsDown(t *testing.T) {
	t.Parallel()
	var urls expiry
	w := startWithExpiringURLs(t, &urls)
	socket := w.socketPath()
	a := pushDisk(w).start("--socket", socket)
	w.check(w.sdk.DeleteSnapshot(w.ctx, a.snapshot))
	vm, err := net.Dial("unix", socket)
	w.check(err)
	defer vm.Close()
	nodes := w.cluster.Nodes()
	nodes[1].Kill()
	nodes[2].Kill()
	urls.now()
	w.run(a.compare(), identical)
	time.Sleep(3 * time.Second)

	w.check(a.cmd.Process.Signal(syscall.SIGTERM))
	time.Sleep(time.Second)
	w.start(nodes[1])
	w.start(nodes[2])
	_ = a.cmd.Wait()
	w.cli(0, "push", "disk="+a.disk) // it releases what the journals no longer want
	if len(w.holds(w.host)) == 0 {
		t.Fatalf("the hold of a running VM was released because its shard had been down:\n%s", &a.stderr)
	}
}

// After deletion has resumed, it may be too late to pin again.
func TestAttachReplacesALostHoldBeforeDeletionResumes(t *testing.T) {
	t.Parallel()
	var urls expiry
	w := startWithExpiringURLs(t, &urls)
	a := pushDisk(w)
	w.copyRunningDirs(".old")
	a.launcher = []string{"env", "-u", "TIDEMARK_HOLDER"} // A salvage ends a holder that attach was given.
	a.start()
	lost := w.holdsOfAll()[0]
	w.goBackToOldDisks()
	w.cli(0, "fsck")
	w.expect(!slices.Contains(w.holdsOfAll(), lost), "the old disks to have the hold")

	urls.now() // this stands for the renewal that comes every four minutes
	w.run(a.compare(), identical)
	eventually(w, "attach has pinned again", func() bool { return len(w.holdsOfAll()) == 1 })

	w.check(w.sdk.DeleteSnapshot(w.ctx, a.snapshot))
	w.resumeSalvaged()
	w.waitForMarks()
	urls.now()
	w.run(a.compare(), identical)
	a.interrupt()
}

// A restore loses the holds and their holders, and the grants are used up. Each kind of Hold must get its
// chain back by itself, because the snapshots may be deleted as soon as deletion resumes.
func TestHoldsOutliveARestoreWhereHostsNeedGrants(t *testing.T) {
	t.Parallel()
	var urls expiry
	tap := &storetap.Tap{Download: urls.download}
	t.Cleanup(tap.Close)
	front := func(name, listen string) (string, error) {
		if strings.HasPrefix(name, "node") {
			return "https://" + listen, nil
		}
		return tap.Front(name, listen)
	}
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true, Front: front, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector.MarkRest = 200 * time.Millisecond
	}}))
	ada := w.newTenant()
	snapshots := []saved{w.publishAs(ada), w.publishAs(ada), w.publishAs(ada), w.publishAs(ada)}
	backup := w.cli(0, "backup", "take")

	m := w.newMachine()
	holds := map[string]*client.Hold{}
	holds["a pin on a grant"], _ = w.schedule(ada, m, snapshots[0])
	usersPin, err := ada.host.Pin(w.ctx, snapshots[1].Id)
	w.check(err)
	holds["a user's pin"] = usersPin
	for i, what := range []string{"a hold that was opened by its ID", "a pin of a holder that was given by its ID"} {
		other := w.newMachine()
		grant := w.grant(ada, other, snapshots[2+i].Id)
		first := other.Host
		if i == 1 {
			registered, err := other.sdk.Raw().RegisterHost(w.ctx, &api.RegisterHostRequest{Host: other.Name, BootId: "2"})
			w.check(err)
			first = other.sdk.Host(registered.Holder)
		}
		hold, err := first.WithGrant(grant).Pin(w.ctx, "")
		w.check(err)
		if i == 0 {
			hold, err = other.sdk.OpenHold(w.ctx, hold.ID())
			w.check(err)
		}
		holds[what] = hold
	}
	lost := map[string]string{}
	for what, hold := range holds {
		lost[what] = hold.ID()
	}

	w.restoreFrom(backup)
	w.cli(0, "fsck")
	urls.now() // this stands for the renewal that comes every four minutes
	for what, hold := range holds {
		w.check(readAll(w.ctx, hold))
		eventually(w, what+" has been replaced", func() bool { return hold.ID() != lost[what] })
	}
	for _, s := range snapshots {
		w.check(w.sdk.DeleteSnapshot(w.ctx, s.Id))
	}
	w.cli(0, "gc", "resume", "--restored", "--yes")
	w.waitForMarks()
	urls.now()
	for _, hold := range holds {
		w.check(readAll(w.ctx, hold))
		w.check(hold.Release(w.ctx))
	}
}

// A lost hold's proof lets its own host keep that one chain while the shard recovers, and allows nothing more.
func TestALostHoldsProofAllowsOnlyItsReplacement(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true}))
	ada := w.newTenant()
	mine := w.publishAs(ada)
	other := w.publishAs(ada)
	m := w.newMachine()
	thief := w.newMachine()
	backup := w.cli(0, "backup", "take")
	hold, _ := w.schedule(ada, m, mine)
	renewed, err := m.sdk.Raw().GetHold(w.ctx, &api.GetHoldRequest{Hold: hold.ID()})
	w.check(err)
	proof := renewed.Renewal.Proof
	pin := func(m machine, layer string, proof []byte) (*api.PinResponse, error) {
		return m.sdk.Raw().Pin(w.ctx, &api.PinRequest{
			Token: token(), Holder: m.ID(), Target: &api.PinRequest_Layer{Layer: layer}, LostHold: hold.ID(), LostProof: proof,
		})
	}
	w.check(hold.Release(w.ctx))
	w.wantError(failure(pin(m, mine.Head, proof)), api.NotGranted)

	w.restoreFrom(backup)
	w.cli(0, "fsck")
	for _, each := range []*machine{&m, &thief} {
		each.Host, err = each.sdk.Register(w.ctx, each.Name, "1")
		w.check(err)
	}
	w.wantError(failure(pin(thief, mine.Head, proof)), api.NotGranted)
	w.wantError(failure(pin(m, other.Head, proof)), api.NotGranted)
	w.wantError(failure(pin(m, mine.Head, proof[1:])), api.NotGranted)
	replaced, err := pin(m, mine.Head, proof)
	w.check(err)
	citing := m.Citing(replaced.Hold.Id)
	w.wantError(failure(citing.AddLayers(w.ctx, mine.Head, randomLayers(1)...)), api.NotGranted)
	withTerms, _ := w.schedule(ada, m, other)
	w.wantError(failure(m.Citing(withTerms.ID(), replaced.Hold.Id).PinLayer(w.ctx, mine.Head)), api.NotGranted)

	w.cli(0, "gc", "resume", "--restored", "--yes")
	w.wantError(failure(pin(m, mine.Head, proof)), api.NotGranted)
}

// The hold that attach was given is lost, and whoever made it does not pin again.
func TestAttachReplacesALostHoldThatItWasGiven(t *testing.T) {
	t.Parallel()
	var urls expiry
	w := startWithExpiringURLs(t, &urls)
	a := pushDisk(w)
	snapshot := a.snapshot
	backup := w.cli(0, "backup", "take")
	given, err := w.host.Pin(w.ctx, snapshot)
	w.check(err)
	a.snapshot = given.ID()
	a.start()
	w.restoreFrom(backup)
	w.cli(0, "fsck")
	w.host = w.register(t.Name(), "first")

	urls.now()
	w.run(a.compare(), identical)
	eventually(w, "attach has pinned again", func() bool { return len(w.holdsOfAll()) == 1 })
	w.check(w.sdk.DeleteSnapshot(w.ctx, snapshot))
	w.cli(0, "gc", "resume", "--restored", "--yes")
	w.waitForMarks()
	urls.now()
	w.run(a.compare(), identical)
	a.interrupt()
	w.expect(len(w.holdsOfAll()) == 0, "attach to have left its own hold behind")
}

// A fence is for good. The pause after an unclean stop must not let a fenced holder's holds come back under another holder.
func TestAFencedHoldIsNotTakenForALostOne(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, neverWaiting(t, local.Options{Nodes: 3, Shards: 1, Secure: true})))
	ada := w.newTenant()
	snapshot := w.publishAs(ada)
	m := w.newMachine()
	hold, _ := w.schedule(ada, m, snapshot)
	renew := &api.GetHoldRequest{Hold: hold.ID()}
	renewed, err := m.sdk.Raw().GetHold(w.ctx, renew)
	w.check(err)
	renew.Proof = renewed.Renewal.Proof
	w.cli(0, "fence", m.ID(), "--reason", "it is off", "--even-if-alive", "--yes")
	w.killAll()
	w.upgradeAtNextStart()
	w.startAll()
	w.waitForStatus(1, endsThePause)

	successor, err := m.sdk.Register(w.ctx, m.Name+"/replacements", "1")
	w.check(err)
	_, err = m.sdk.Raw().Pin(w.ctx, &api.PinRequest{
		Token: token(), Holder: successor.ID(), Target: &api.PinRequest_Layer{Layer: snapshot.Head}, LostHold: renew.Hold, LostProof: renew.Proof,
	})
	w.wantErrors(api.NotGranted, map[string]error{"a pin on the fenced hold's proof": err})
	eventually(w, "the fenced hold is called released", func() bool {
		renewed, err := m.sdk.Raw().GetHold(w.ctx, renew)
		w.check(err)
		w.expect(!renewed.Lost, "the fenced hold to be called lost, so that the SDK would replace it")
		return renewed.Hold.Released
	})
}

// An attach that was given a hold has had to replace it, and is killed. Its VM depends on the replacement, so
// the operator must see that hold, and the same command must take it over.
func TestAKilledAttachTakesOverTheReplacementOfAGivenHold(t *testing.T) {
	t.Parallel()
	var urls expiry
	w := startWithExpiringURLs(t, &urls)
	a := pushDisk(w)
	snapshot := a.snapshot
	backup := w.cli(0, "backup", "take")
	given, err := w.host.Pin(w.ctx, snapshot)
	w.check(err)
	a.snapshot = given.ID()
	socket := w.socketPath()
	a.start("--socket", socket)
	w.restoreFrom(backup)
	w.cli(0, "fsck")
	w.host = w.register(t.Name(), "first")
	urls.now()
	w.run(a.compare(), identical)
	eventually(w, "attach has pinned again", func() bool { return len(w.holdsOfAll()) == 1 })
	replacement := w.holdsOfAll()[0]
	a.crash()

	w.check(w.sdk.DeleteSnapshot(w.ctx, snapshot))
	w.cli(0, "leftovers") // This hands back the ticket, which may not have answered the roll call.
	w.cli(0, "gc", "resume", "--restored", "--yes")
	w.wantText(w.cli(0, "leftovers"), replacement, socket)
	w.run(a.start("--socket", socket).compare(), identical)
	a.interrupt()
	w.expect(len(w.holdsOfAll()) == 0, "attach to have left its own hold behind")
}

// holdsOfAll returns the holds of every holder.
func (w *world) holdsOfAll() (ids []string) {
	w.Helper()
	for holder, err := range w.sdk.Holders(w.ctx, "") {
		w.check(err)
		ids = append(ids, w.holds(w.sdk.Host(holder.Id))...)
	}
	return ids
}

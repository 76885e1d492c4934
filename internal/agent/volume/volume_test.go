package volume_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/layer"
)

func TestVolumes(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 2)
	for name, test := range map[string]func(*testing.T, *host){
		"FreezeIsAtomicAcrossFiles":                   freezeIsAtomicAcrossFiles,
		"CheckpointsArePublishedInOrder":              checkpointsArePublishedInOrder,
		"OnlyWhatEqualsTheParentIsLeftOut":            onlyWhatEqualsTheParentIsLeftOut,
		"ASmallCheckpointMakesOneRequest":             aSmallCheckpointMakesOneRequest,
		"AForkOnTheSameHostFetchesNothing":            aForkOnTheSameHostFetchesNothing,
		"ABurstOfOpensSharesOneHold":                  aBurstOfOpensSharesOneHold,
		"NoOpenSharesThePinOfADeletedSnapshot":        noOpenSharesThePinOfADeletedSnapshot,
		"FailedCheckpointsDoNotFillTheDisk":           failedCheckpointsDoNotFillTheDisk,
		"ATokenHasOneSnapshotThroughADeath":           aTokenHasOneSnapshotThroughADeath,
		"WritesStayOutOfAnUnfinishedCheckpoint":       writesStayOutOfAnUnfinishedCheckpoint,
		"WritesStayOutOfAnUnfinishedCheckpointsFiles": writesStayOutOfAnUnfinishedCheckpointsFiles,
		"AWriteThatWaitsForTheStoreDelaysNoFreeze":    aWriteThatWaitsForTheStoreDelaysNoFreeze,
		"ARebootLeavesNothingToServe":                 aRebootLeavesNothingToServe,
		"ARebootShowsNoEarlierSnapshot":               aRebootShowsNoEarlierSnapshot,
		"DamageStaysWithItsVolume":                    damageStaysWithItsVolume,
		"DeletedFilesAreAClearError":                  deletedFilesAreAClearError,
		"AFenceIsAClearError":                         aFenceIsAClearError,
		"AHoldThatWasTakenAwayIsReplaced":             aHoldThatWasTakenAwayIsReplaced,
		"AMergeThatWasTakenAwayStopsNoCheckpoint":     aMergeThatWasTakenAwayStopsNoCheckpoint,
		"AMergeReleasesTheHoldThatItTookAgain":        aMergeReleasesTheHoldThatItTookAgain,
		"ACopiedDirectoryGetsHoldsOfItsOwn":           aCopiedDirectoryGetsHoldsOfItsOwn,
		"AHoldOnAnotherLayerIsNotTrusted":             aHoldOnAnotherLayerIsNotTrusted,
		"AMergeReleasesAllButTheMappedChain":          aMergeReleasesAllButTheMappedChain,
		"ASlowMergeMissesNoLaterCheckpoint":           aSlowMergeMissesNoLaterCheckpoint,
		"AFullChainIsMergedInTheForeground":           aFullChainIsMergedInTheForeground,
		"ASandboxThatKeepsMovingStaysShallow":         aSandboxThatKeepsMovingStaysShallow,
		"ARetainedImageOutlivesVolumesAndRestart":     aRetainedImageOutlivesVolumesAndRestart,
		"CheckpointsWaitForMemory":                    checkpointsWaitForMemory,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newHost(t, r))
		})
	}
}

func write(t testing.TB, v *volume.Volume, name string, data []byte, offset int64) {
	t.Helper()
	_, err := v.File(name).WriteAt(t.Context(), data, offset)
	must(t, err)
}

func open(t testing.TB, h *host, name string, snapshot *api.Snapshot) *volume.Volume {
	t.Helper()
	v, err := h.Open(h.ctx(), name, snapshot.Id, volume.OpenOptions{Memory: "memory"})
	must(t, err)
	return v
}

func expect(t testing.TB, v *volume.Volume, want files) {
	t.Helper()
	got, err := readFiles(t.Context(), v)
	must(t, err)
	must(t, got.equal(want))
}

// expectSnapshot reads a snapshot on a host that has never seen it.
func expectSnapshot(t testing.TB, r *repository, snapshot *api.Snapshot, want files) {
	t.Helper()
	h := newHost(t, r)
	v := open(t, h, "reader", snapshot)
	expect(t, v, want)
	must(t, v.Close(h.ctx()))
}

// onPut has a function called before each upload, which it may fail.
func (h *host) onPut(call func(*http.Request) error) {
	intercept := func(r *http.Request) error {
		if r.Method != http.MethodPut {
			return nil
		}
		return call(r)
	}
	h.intercept.Store(&intercept)
}

func freezeIsAtomicAcrossFiles(t *testing.T, h *host) {
	v := create(t, h, "sandbox", map[string]int64{"first": block, "second": block})
	var stop atomic.Bool
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop.Store(true)
	writer.Go(func() {
		for n := uint64(1); !stop.Load(); n++ {
			for _, name := range []string{"first", "second"} {
				_, err := v.File(name).WriteAt(t.Context(), binary.BigEndian.AppendUint64(nil, n), 100)
				if err != nil {
					t.Error(err)
				}
			}
		}
	})
	for i := range 20 {
		got, err := readFiles(t.Context(), open(t, h, fmt.Sprint(i), publish(t, h, v)))
		must(t, err)
		first := binary.BigEndian.Uint64(got["first"][100:])
		second := binary.BigEndian.Uint64(got["second"][100:])
		if first != second && first != second+1 {
			t.Fatalf("a checkpoint has write %d to the first file, and write %d to the second", first, second)
		}
	}
}

func checkpointsArePublishedInOrder(t *testing.T, h *host) {
	v := create(t, h, "sandbox", map[string]int64{"disk": 1})
	write(t, v, "disk", []byte{1}, 0)
	earlier, err := v.Freeze()
	must(t, err)
	write(t, v, "disk", []byte{2}, 0)
	later, err := v.Freeze()
	must(t, err)
	write(t, v, "disk", []byte{3}, 0)
	published := make(chan *api.Snapshot)
	go func() {
		snapshot, _ := later.Publish(h.ctx(), volume.PublishOptions{})
		published <- snapshot
	}()
	time.Sleep(100 * time.Millisecond) // time for it to overtake, if it would
	must(t, earlier.SetFile("state", []byte("late")))
	first, err := earlier.Publish(h.ctx(), volume.PublishOptions{})
	must(t, err)
	expectSnapshot(t, h.repository, first, files{"disk": {1}, "state": []byte("late")})
	expectSnapshot(t, h.repository, <-published, files{"disk": {2}, "state": []byte("late")})
	expect(t, v, files{"disk": {3}, "state": []byte("late")})
}

func onlyWhatEqualsTheParentIsLeftOut(t *testing.T, h *host) {
	mapped := noise(64 * block)
	root := create(t, h, "root", map[string]int64{"memory": 0})
	write(t, root, "memory", mapped, 0)
	v := open(t, h, "sandbox", publish(t, h, root))
	capture := func(memory []byte) (stored int64) {
		before := h.uploaded.Load()
		checkpoint, err := v.Freeze()
		must(t, err)
		must(t, checkpoint.Add("memory", []layer.Extent{{Length: 64 * block}}, bytes.NewReader(memory)))
		snapshot, err := checkpoint.Publish(h.ctx(), volume.PublishOptions{})
		must(t, err)
		expectSnapshot(t, h.repository, snapshot, files{"memory": memory})
		return h.uploaded.Load() - before
	}
	changed := append(noise(block), mapped[block:]...)
	if stored := capture(changed); stored > 2*block {
		t.Errorf("one changed page took %d bytes", stored)
	}
	if stored := capture(changed); stored > block/4 {
		t.Errorf("no change took %d bytes", stored)
	}
	capture(mapped) // the page is as in the mapped file again, which is a change
}

func aSmallCheckpointMakesOneRequest(t *testing.T, h *host) {
	const depth = 12
	v := create(t, h, "sandbox", map[string]int64{"disk": 0})
	var snapshot *api.Snapshot
	for i := range int64(depth) {
		write(t, v, "disk", noise(100*block), i*100*block)
		snapshot = publish(t, h, v)
	}
	other := h.another(snapshot)
	v = other.Volume("sandbox")
	for i := range int64(depth) {
		write(t, v, "disk", noise(block), i*100*block)
	}
	gets := other.gets.Load()
	publish(t, other, v)
	if other.gets.Load() != gets || other.puts.Load() != 1 {
		t.Errorf("the checkpoint made %d GETs and %d PUTs", other.gets.Load()-gets, other.puts.Load())
	}
}

func aForkOnTheSameHostFetchesNothing(t *testing.T, h *host) {
	want := files{"memory": noise(300 * block), "disk": noise(200 * block)}
	v := create(t, h, "sandbox", map[string]int64{"memory": 0, "disk": 0})
	write(t, v, "memory", want["memory"], 0)
	publish(t, h, v)
	write(t, v, "disk", want["disk"], 0)
	snapshot := publish(t, h, v)
	forks := []*volume.Volume{open(t, h, "a", snapshot), open(t, h, "b", snapshot)}
	expect(t, forks[0], want)
	if h.gets.Load() != 0 || forks[0].Mapped() != forks[1].Mapped() {
		t.Errorf("the forks made %d requests, and have images %d and %d", h.gets.Load(), forks[0].Mapped().ID(), forks[1].Mapped().ID())
	}
}

func diskUse(t testing.TB, dir string) (total int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, _ error) error {
		if info, err := entry.Info(); err == nil {
			total += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return total
}

func failedCheckpointsDoNotFillTheDisk(t *testing.T, h *host) {
	v := create(t, h, "sandbox", map[string]int64{"disk": 0})
	want := files{"disk": {}}
	for i := range 12 {
		want = want.written("disk", noise(1<<20), i*block)
		write(t, v, "disk", want["disk"][i*block:], int64(i*block))
		ctx, giveUp := context.WithCancel(h.ctx())
		h.onPut(func(*http.Request) error {
			giveUp()
			return errors.New("the store is down")
		})
		checkpoint, err := v.Freeze()
		must(t, err)
		if _, err := checkpoint.Publish(ctx, volume.PublishOptions{}); err == nil || v.Status().Err == nil {
			t.Fatalf("with no store, Publish said %v and Status %v", err, v.Status().Err)
		}
	}
	if used := diskUse(t, filepath.Join(h.dir, "state")); used > 4<<20 {
		t.Errorf("1 MiB of changes take %d bytes", used)
	}
	h.intercept.Store(nil)
	expectSnapshot(t, h.repository, publish(t, h, v), want)
	if status := v.Status(); status.Err != nil || status.DirtyBytes != 0 {
		t.Errorf("after a checkpoint, the status is %+v", status)
	}
}

// dieOnceItIsPublished takes a checkpoint, and dies before the volume has recorded its outcome.
func dieOnceItIsPublished(t *testing.T, h *host, v *volume.Volume, o volume.PublishOptions) {
	dieInCheckpoint(t, h, v, o, "write a record", 2)
}

// dieInCheckpoint takes a checkpoint, and dies when that comes to a step for the nth time.
func dieInCheckpoint(t *testing.T, h *host, v *volume.Volume, o volume.PublishOptions, fatalStep string, n int64) {
	var times atomic.Int64
	life := h.life
	onStep := func(step string) {
		if step == fatalStep && times.Add(1) == n {
			life.die()
		}
	}
	h.onStep.Store(&onStep)
	checkpoint, err := v.Freeze()
	must(t, err)
	_, _ = checkpoint.Publish(h.ctx(), o) // a dead process tells nobody
	if !h.dead() {
		t.Fatal("the process did not die")
	}
	h.onStep.Store(nil)
}

// The process dies at each step that follows the publish. Before the last there is no receipt, so only a
// repeat of the request finds the snapshot.
func aTokenHasOneSnapshotThroughADeath(t *testing.T, h *host) {
	for name, death := range map[string]struct {
		step string
		n    int64
	}{"link": {"link a snapshot", 1}, "receipt": {"write a receipt", 1}, "record": {"write a record", 2}} {
		o := volume.PublishOptions{Namespace: "token-" + name, Token: "once"}
		dieInCheckpoint(t, h, create(t, h, name, map[string]int64{"disk": 1}), o, death.step, death.n)
		h.restart()
		expectOneSnapshotAfterARepeat(t, h, h.Volume(name), o)
	}
}

func expectOneSnapshotAfterARepeat(t *testing.T, h *host, v *volume.Volume, o volume.PublishOptions) {
	checkpoint, err := v.Freeze()
	must(t, err)
	repeated, err := checkpoint.Publish(h.ctx(), o)
	must(t, err)
	for snapshot, err := range h.repository.sdk.Snapshots(t.Context(), o.Namespace) {
		must(t, err)
		if snapshot.Id != repeated.Id || snapshot.Id != v.Status().Snapshot {
			t.Errorf("there is a snapshot %s beside %s, and the volume is at %s", snapshot.Id, repeated.Id, v.Status().Snapshot)
		}
	}
}

func writesStayOutOfAnUnfinishedCheckpoint(t *testing.T, h *host) {
	v := create(t, h, "sandbox", map[string]int64{"disk": 1})
	publish(t, h, v)
	dieOnceItIsPublished(t, h, v, volume.PublishOptions{}) // it has no changes, so it leaves no directory
	h.kill()
	written := make(chan struct{})
	onStep := func(step string) {
		if step == "send to a node" {
			<-written
		}
	}
	h.onStep.Store(&onStep)
	h.start()
	v = h.Volume("sandbox")
	write(t, v, "disk", []byte{1}, 0)
	close(written)
	expectSnapshot(t, h.repository, publish(t, h, v), files{"disk": {1}})
}

func writesStayOutOfAnUnfinishedCheckpointsFiles(t *testing.T, h *host) {
	v := create(t, h, "sandbox", map[string]int64{"disk": 0})
	write(t, v, "disk", []byte{1}, 0)
	// The disk refuses only records, from the one that says that the checkpoint is published.
	var records atomic.Int64
	refuse := func(step string) bool { return step == "write a record" && records.Add(1) > 1 }
	h.refuse.Store(&refuse)
	publish(t, h, v)
	for _, b := range []byte{2, 3} {
		write(t, v, "disk", []byte{b}, 0)
		checkpoint, err := v.Freeze()
		must(t, err)
		if _, err := checkpoint.Publish(h.ctx(), volume.PublishOptions{}); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("on a full disk, Publish said: %v", err)
		}
	}
	checkpoint, err := v.Freeze()
	must(t, err)
	_, _ = checkpoint.Publish(h.ctx(), volume.PublishOptions{}) // it waits until the others are folded
	h.refuse.Store(nil)
	expectSnapshot(t, h.repository, publish(t, h, v), files{"disk": {3}})
}

func aWriteThatWaitsForTheStoreDelaysNoFreeze(t *testing.T, h *host) {
	want := files{"disk": noise(1 << 20)}
	root := create(t, h, "root", map[string]int64{"disk": 0})
	write(t, root, "disk", want["disk"], 0)
	h = h.another(publish(t, h, root))
	v := h.Volume("sandbox")
	waiting := make(chan struct{}, 100)
	resume := make(chan struct{})
	stall := func(*http.Request) error {
		waiting <- struct{}{}
		<-resume
		return nil
	}
	h.intercept.Store(&stall)
	written := make(chan error)
	go func() {
		_, err := v.File("disk").WriteAt(h.ctx(), []byte("part"), 10)
		written <- err
	}()
	<-waiting
	want = want.written("disk", noise(block), 0)
	write(t, v, "disk", want["disk"][:block], 0)
	checkpoint, err := v.Freeze()
	must(t, err)
	defer checkpoint.Discard()
	close(resume)
	must(t, <-written)
	h.intercept.Store(nil)
	expect(t, v, want.written("disk", []byte("part"), 10))
}

// another returns a new host, on which a snapshot is open as "sandbox".
func (h *host) another(snapshot *api.Snapshot) *host {
	other := newHost(h.t, h.repository)
	open(h.t, other, "sandbox", snapshot)
	return other
}

func aRebootLeavesNothingToServe(t *testing.T, h *host) {
	unsaved := create(t, h, "unsaved", map[string]int64{"memory": block})
	snapshot := publish(t, h, unsaved)
	write(t, unsaved, "memory", []byte{1}, 0)
	saved := open(t, h, "saved", snapshot)
	h.kill()
	must(t, h.repository.sdk.Fence(t.Context(), h.holder, "it has rebooted"))
	h.options.BootID = "second"
	h.register()
	h.start()

	v := h.Volume("unsaved")
	_, err := v.Freeze()
	if status := v.Status(); status.Err != volume.ErrRebooted || err != volume.ErrRebooted || status.Snapshot != snapshot.Id {
		t.Errorf("Freeze said %v, and the status is %+v", err, status)
	}
	if len(v.Files()) > 0 || v.Mapped() != nil || h.Volume("saved") != nil || len(h.Images()) > 0 {
		t.Error("something of the earlier boot is still served")
	}
	must(t, v.Close(h.ctx()))
	h.awaitClean()
	h.restart()
	if id := open(t, h, "saved", snapshot).ID(); id <= saved.ID() {
		t.Errorf("ID %d comes after ID %d", id, saved.ID())
	}
}

func damageStaysWithItsVolume(t *testing.T, h *host) {
	damage := map[string]string{"record": "record", "map": "1/0.map", "data": "1/0.data", "whole": ""}
	paths := map[string]string{}
	for name, file := range damage {
		v := create(t, h, name, map[string]int64{"disk": 0})
		write(t, v, "disk", []byte("some bytes"), 0)
		paths[name] = filepath.Join(h.dir, "state", "volumes", fmt.Sprint(v.ID()), file)
	}
	h.kill()
	delete(paths, "whole")
	for _, path := range paths {
		must(t, os.Truncate(path, 5))
	}
	h.start()
	expect(t, h.Volume("whole"), files{"disk": []byte("some bytes")})
	if len(h.Volumes()) != len(damage) {
		t.Errorf("%d volumes are listed", len(h.Volumes()))
	}
	for _, v := range h.Volumes() {
		if err := v.Status().Err; errors.Is(err, volume.ErrDamaged) == (v.Name() == "whole") {
			t.Errorf("the state of %s is %v", v.Name(), err)
		}
		must(t, v.Close(h.ctx()))
	}
	h.awaitClean()
}

func deletedFilesAreAClearError(t *testing.T, h *host) {
	deletions := map[string][]string{
		"map":    {"2/0.map"},
		"data":   {"2/0.data"},
		"oldest": {"1"},
		"newest": {"2"},
		"all":    {"1", "2", "inventory"},
	}
	for name := range deletions {
		write(t, create(t, h, name, map[string]int64{"disk": 0}), "disk", []byte("older"), 0)
	}
	h.restart() // this starts the second generation
	var paths []string
	for name, deleted := range deletions {
		write(t, h.Volume(name), "disk", []byte("newer"), 0)
		for _, file := range deleted {
			paths = append(paths, filepath.Join(h.dir, "state", "volumes", fmt.Sprint(h.Volume(name).ID()), file))
		}
	}
	h.kill()
	for _, path := range paths {
		must(t, os.RemoveAll(path))
	}
	h.start()
	for name := range deletions {
		v := h.Volume(name)
		if err := v.Status().Err; !errors.Is(err, volume.ErrDamaged) {
			t.Errorf("the state of %s is %v", name, err)
		}
		must(t, v.Close(h.ctx()))
	}
	h.awaitClean()
}

func aFenceIsAClearError(t *testing.T, h *host) {
	v := create(t, h, "sandbox", map[string]int64{"disk": 0})
	write(t, v, "disk", noise(block), 0)
	snapshot := publish(t, h, v)
	must(t, h.repository.sdk.Fence(t.Context(), h.holder, "a test"))
	eventually(t, func() error {
		if held := h.held(); len(held) > 0 {
			return fmt.Errorf("the fence has left %v", held)
		}
		return nil
	})
	checkpoint, err := v.Freeze()
	must(t, err)
	_, publishing := checkpoint.Publish(h.ctx(), volume.PublishOptions{})
	_, opening := h.Open(h.ctx(), "fork", snapshot.Id, volume.OpenOptions{})
	h.restartCold()
	_, reading := h.Volume("sandbox").File("disk").ReadAt(h.ctx(), make([]byte, 1), 0)
	for _, err := range []error{publishing, opening, reading, h.Volume("sandbox").Status().Err} {
		if !errors.Is(err, volume.ErrFenced) {
			t.Errorf("a fenced host was told: %v", err)
		}
	}
	must(t, h.Volume("sandbox").Close(h.ctx()))
	h.awaitClean()
}

func aHoldThatWasTakenAwayIsReplaced(t *testing.T, h *host) {
	want := files{"disk": noise(block)}
	v := create(t, h, "sandbox", map[string]int64{"disk": 0})
	write(t, v, "disk", want["disk"], 0)
	snapshot := publish(t, h, v)
	takeAway := func() {
		for hold, err := range h.repository.sdk.Host(h.holder).Holds(t.Context()) {
			must(t, err)
			_, err = h.repository.sdk.Raw().Release(t.Context(), &api.ReleaseRequest{Hold: hold.Id})
			must(t, err)
		}
	}
	// All its bytes are cached, so no read would notice, after a restart or without one.
	h.kill()
	takeAway()
	h.start()
	h.awaitHolds(snapshot.Head)
	h.restart()
	publish(t, h, create(t, h, "another", nil)) // this gives the holds time to be recovered
	must(t, h.Volume("another").Close(h.ctx()))
	takeAway()
	h.CheckHolds()
	h.awaitHolds(snapshot.Head)
	must(t, h.repository.sdk.DeleteSnapshot(t.Context(), snapshot.Id))
	h.restartCold()
	expect(t, h.Volume("sandbox"), want)
	must(t, h.Volume("sandbox").Close(h.ctx()))
	h.awaitClean()
}

// The original's Manager may release the holds that the copy has found in its journal.
func aCopiedDirectoryGetsHoldsOfItsOwn(t *testing.T, h *host) {
	want := files{"disk": noise(block)}
	v := create(t, h, "sandbox", map[string]int64{"disk": 0})
	write(t, v, "disk", want["disk"], 0)
	snapshot := publish(t, h, v)
	second := &host{t: t, repository: h.repository, dir: t.TempDir(), holder: h.holder, options: h.options}
	must(t, os.CopyFS(filepath.Join(second.dir, "state"), os.DirFS(filepath.Join(h.dir, "state"))))
	second.start()
	t.Cleanup(second.kill)
	eventually(t, func() error {
		if holds := h.held()[snapshot.Head]; holds != 2 {
			return fmt.Errorf("the original and the copy have %d holds", holds)
		}
		return nil
	})

	must(t, v.Close(h.ctx()))
	must(t, h.repository.sdk.DeleteSnapshot(t.Context(), snapshot.Id))
	second.restartCold()
	expect(t, second.Volume("sandbox"), want)
	must(t, second.Volume("sandbox").Close(second.ctx()))
	second.awaitClean()
}

// A restored catalog may answer a repeated request with a hold on a new layer. Swapping
// the owners in two records has the same effect.
func aHoldOnAnotherLayerIsNotTrusted(t *testing.T, h *host) {
	want := map[string][]byte{"a": noise(block), "b": noise(block)}
	var paths, records, owners []string
	for name, data := range want {
		v := create(t, h, name, map[string]int64{"disk": 0})
		write(t, v, "disk", data, 0)
		publish(t, h, v)
		path := filepath.Join(h.dir, "state", "volumes", fmt.Sprint(v.ID()), "record")
		record, err := os.ReadFile(path)
		must(t, err)
		paths = append(paths, path)
		records = append(records, string(record))
		owners = append(owners, regexp.MustCompile(`"owner":"\w+"`).FindString(string(record)))
	}
	h.kill()
	h.forgetWitness() // or the edits would be noticed as damage
	for i, path := range paths {
		must(t, os.WriteFile(path, []byte(strings.Replace(records[i], owners[i], owners[1-i], 1)), 0o600))
	}
	h.restartCold()
	for name, data := range want {
		got, err := readFiles(h.ctx(), h.Volume(name))
		must(t, err)
		must(t, got.equal(files{"disk": data}))
		must(t, h.Volume(name).Close(h.ctx()))
	}
	h.awaitClean()
}

// awaitHolds waits until the host holds these layers, and no others.
func (h *host) awaitHolds(layers ...string) {
	h.t.Helper()
	eventually(h.t, func() error {
		held := h.held()
		for _, l := range layers {
			if held[l] != 1 || len(held) != len(layers) {
				return fmt.Errorf("the host holds %v, and should hold %v", held, layers)
			}
		}
		return nil
	})
}

// A lineage rewrites the same few blocks, and keeps only its newest checkpoint.
type lineage struct {
	t        *testing.T
	files    files
	newest   *api.Snapshot
	keepsAll bool
}

func newLineage(t *testing.T, h *host) (*lineage, *volume.Volume) {
	l := &lineage{t: t, files: files{"memory": make([]byte, 200*block)}}
	root := create(t, h, "root", map[string]int64{"memory": 200 * block})
	l.step(h, root, volume.PublishOptions{})
	must(t, root.Close(h.ctx()))
	return l, open(t, h, "sandbox", l.newest)
}

func (l *lineage) step(h *host, v *volume.Volume, o volume.PublishOptions) {
	l.t.Helper()
	for _, offset := range []int{0, block, 2 * block, (4 + v.Status().Depth) * block} {
		l.files = l.files.written("memory", noise(block), offset)
		write(l.t, v, "memory", l.files["memory"][offset:][:block], int64(offset))
	}
	checkpoint, err := v.Freeze()
	must(l.t, err)
	snapshot, err := checkpoint.Publish(h.ctx(), o)
	must(l.t, err)
	if l.newest != nil && !l.keepsAll {
		must(l.t, h.repository.sdk.DeleteSnapshot(l.t.Context(), l.newest.Id))
	}
	l.newest = snapshot
}

// stepUntilMerged returns once a checkpoint has made the chain no deeper.
func (l *lineage) stepUntilMerged(h *host, v *volume.Volume) {
	for depth := -1; v.Status().Depth > depth; {
		depth = v.Status().Depth
		l.step(h, v, volume.PublishOptions{Last: depth > 30}) // in case the machine is too busy for a merge to finish
	}
}

func aMergeReleasesAllButTheMappedChain(t *testing.T, h *host) {
	l, v := newLineage(t, h)
	mapped := l.files["memory"]
	l.stepUntilMerged(h, v)
	eventually(t, func() error {
		if held := h.held(); held[v.Mapped().Head()] != 1 || len(held) > 3 { // a further merge may have one
			return fmt.Errorf("the host holds %v, and maps %s", held, v.Mapped().Head())
		}
		return nil
	})
	h.restartCold() // which drops any further merge
	v = h.Volume("sandbox")
	h.awaitHolds(v.Mapped().Head(), l.newest.Head)
	got := make([]byte, len(mapped))
	_, err := v.Mapped().ReadAt(h.ctx(), got, 0)
	must(t, err)
	if !bytes.Equal(got, mapped) {
		t.Error("the mapped file has changed")
	}
	expect(t, v, l.files)
	l.stepUntilMerged(h, v)
	must(t, v.Close(h.ctx()))
	h.awaitClean()
}

// stallMerges holds up every upload of a merge until resume is called. Only checkpoints have near deadlines.
func stallMerges(h *host) (stalled *atomic.Bool, resume func()) {
	stalled = new(atomic.Bool)
	resumed := make(chan struct{})
	h.onPut(func(r *http.Request) error {
		if deadline, _ := r.Context().Deadline(); time.Until(deadline) <= timeout {
			return nil
		}
		stalled.Store(true)
		select {
		case <-resumed:
		case <-r.Context().Done():
		}
		return nil
	})
	return stalled, func() { close(resumed) }
}

func aSlowMergeMissesNoLaterCheckpoint(t *testing.T, h *host) {
	l, v := newLineage(t, h)
	stalled, resume := stallMerges(h)
	for !stalled.Load() {
		l.step(h, v, volume.PublishOptions{})
	}
	must(t, v.File("memory").Truncate(block+5))
	l.files = l.files.with("memory", l.files["memory"][:block+5])
	publish(t, h, v)
	l.step(h, v, volume.PublishOptions{})
	depth := v.Status().Depth
	resume()
	checkpoint, err := v.Freeze()
	must(t, err)
	snapshot, err := checkpoint.Publish(h.ctx(), volume.PublishOptions{Last: true})
	must(t, err)
	if v.Status().Depth >= depth {
		t.Errorf("the depth went from %d to %d", depth, v.Status().Depth)
	}
	expectSnapshot(t, h.repository, snapshot, l.files)
}

func aFullChainIsMergedInTheForeground(t *testing.T, h *host) {
	l, v := newLineage(t, h)
	stallMerges(h)
	for v.Status().Depth < 60 {
		l.step(h, v, volume.PublishOptions{})
	}
	h.restart()
	h.intercept.Store(nil)
	l.step(h, h.Volume("sandbox"), volume.PublishOptions{})
	expectSnapshot(t, h.repository, l.newest, l.files)
}

func aSandboxThatKeepsMovingStaysShallow(t *testing.T, h *host) {
	l, v := newLineage(t, h)
	for range 45 {
		l.step(h, v, volume.PublishOptions{Last: true})
		if depth := v.Status().Depth; depth > 25 {
			t.Fatalf("the chain has %d layers", depth)
		}
		must(t, v.Close(h.ctx()))
		v = open(t, h, "sandbox", l.newest)
	}
	expectSnapshot(t, h.repository, l.newest, l.files)
}

func aRetainedImageOutlivesVolumesAndRestart(t *testing.T, h *host) {
	l, v := newLineage(t, h)
	id := v.Mapped().ID()
	v.Mapped().Retain()
	must(t, v.Close(h.ctx()))
	must(t, h.repository.sdk.DeleteSnapshot(t.Context(), l.newest.Id))
	h.options.KeepImage = func(asked uint64) bool { return asked == id }
	h.restartCold()
	image := h.Image(id)
	got := make([]byte, image.Size())
	_, err := image.ReadAt(h.ctx(), got, 0)
	must(t, err)
	if !bytes.Equal(got, l.files["memory"]) {
		t.Error("the image has changed")
	}
	h.awaitHolds(l.newest.Head)
	image.Release()
	if image.Retain() {
		t.Error("an image that is gone was retained")
	}
	h.awaitClean()
}

func checkpointsWaitForMemory(t *testing.T, h *host) {
	h.options.MemoryBytes = 1 << 20
	h.restart()
	var uploading sync.Map // of requests, which may be repeats for one object
	h.onPut(func(r *http.Request) error {
		uploading.Store(r, r.URL.Path)
		defer uploading.Delete(r)
		for _, path := range uploading.Range {
			if path != r.URL.Path {
				t.Error("two checkpoints are in memory that has room for one")
			}
		}
		time.Sleep(20 * time.Millisecond)
		return nil
	})
	var all sync.WaitGroup
	for i := range 8 {
		checkpoint, err := create(t, h, fmt.Sprint(i), nil).Freeze()
		must(t, err)
		all.Go(func() {
			if _, err := checkpoint.Publish(h.ctx(), volume.PublishOptions{}); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
}

func TestAgesStayInOrderAcrossAMerge(t *testing.T) {
	t.Parallel()
	clockFile := filepath.Join(t.TempDir(), "clock")
	setClock := func(offset string) {
		must(t, os.WriteFile(clockFile, []byte(offset), 0o600))
		time.Sleep(500 * time.Millisecond) // the node reads it ten times a second
	}
	h := newHost(t, startRepositoryWith(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) { c.Testing.ClockFile = clockFile }}))
	l, v := newLineage(t, h)
	for range 2 {
		l.step(h, v, volume.PublishOptions{})
	}
	// Wrong clocks publish one of its layers in the future, so only their order can date the later ones.
	setClock("1h")
	token := ids.TokenAt(time.Now().Add(time.Hour).UnixMilli(), 0, 1)
	ahead, err := h.repository.sdk.Raw().Publish(t.Context(), &api.PublishRequest{Token: token.String(), Holder: h.holder, Head: l.newest.Head})
	must(t, err)
	setClock("0s")
	must(t, h.repository.sdk.DeleteSnapshot(t.Context(), ahead.Snapshot.Id))
	before := ahead.Snapshot.CreatedUnixMs
	for range 20 {
		l.step(h, v, volume.PublishOptions{Last: true})
		if l.newest.CreatedUnixMs <= before {
			t.Fatalf("at depth %d, a checkpoint is no younger than the one before it", v.Status().Depth)
		}
		before = l.newest.CreatedUnixMs
	}
}

func TestARestartWaitsForNeitherCatalogNorStore(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	l, _ := newLineage(t, h)
	each := func(do func(*local.Process)) {
		for _, p := range h.repository.Processes() {
			do(p)
		}
	}
	each((*local.Process).Freeze)
	defer each((*local.Process).Thaw)
	h.restart()
	v := h.Volume("sandbox")
	write(t, v, "memory", []byte("part of a block"), 10)
	want := l.files.written("memory", []byte("part of a block"), 10)
	expect(t, v, want)
	each((*local.Process).Thaw)
	expectSnapshot(t, h.repository, publish(t, h, v), want)
}

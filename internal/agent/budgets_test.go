package agent_test

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/layer"
)

// publishLayers makes a snapshot with none of the checks of a push, as a hostile tenant can.
func (w *world) publishLayers(sources ...client.Source) string {
	w.Helper()
	stranger, err := w.sdk.Register(w.ctx, "stranger", "boot")
	w.check(err)
	draft, err := stranger.AddLayers(w.ctx, "", sources...)
	w.check(err)
	snapshot, err := draft.Publish(w.ctx, "stranger", nil)
	w.check(err)
	w.check(draft.Release(w.ctx))
	return snapshot.Id
}

func (w *world) builtLayer(inputs ...layer.Input) client.Source {
	w.Helper()
	scratch := func() (layer.Scratch, error) { return os.CreateTemp(w.TempDir(), "scratch") }
	object, err := layer.Builder{NewScratch: scratch, Workers: 1}.Build(w.ctx, inputs...)
	w.check(err)
	source, err := client.Split(w.ctx, object.Kind, object, object.Size)
	w.check(err)
	return source
}

// publishEmptyFiles is the quickest way to a large index, because each file counts as 4 KiB.
func (w *world) publishEmptyFiles(count int) string {
	inputs := make([]layer.Input, count)
	for i := range inputs {
		inputs[i] = layer.Input{Name: fmt.Sprintf("%05x", i), Whole: true}
	}
	return w.publishLayers(w.builtLayer(inputs...))
}

// layerWithTail returns a layer whose kind vouches for its tail, and whose other bytes are zeros.
func layerWithTail(tail []byte, blocks, otherBytes int) client.Source {
	sum := layer.SumOf(tail)
	descriptor := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(sum[:], uint32(len(tail))), uint32(blocks))
	return client.Bytes("files2:"+base64.RawURLEncoding.EncodeToString(descriptor), append(make([]byte, otherBytes), tail...))
}

// repeatingLayer follows docs/reference/layer-format.md. Its file "disk" is so many copies of 64 MiB
// of blocks. Its index is valid, and its chunks and sums are corrupt.
func repeatingLayer(blocksPerChunk, copies int) client.Source {
	const blocks, sumSize, sumsPerPage, wholeFile, extentAt = 1 << 14, 16, 256, 1, 2
	number := func(b []byte, n int) []byte { return binary.AppendUvarint(b, uint64(n)) }
	chunks := blocks / blocksPerChunk
	index := number(number(nil, 0), chunks)
	for range chunks {
		index = append(number(number(index, blocksPerChunk), 1), make([]byte, sumSize)...)
	}
	index = append(index, make([]byte, blocks/sumsPerPage*sumSize)...)
	index = append(number(number(index, 1), len("disk")), "disk"...)
	index = number(number(number(index, wholeFile), copies*blocks*page), copies)
	index = append(index, bytes.Repeat(number(number(number(nil, 0), blocks<<2+extentAt), 0), copies)...)
	tail := append(binary.BigEndian.AppendUint32(index, uint32(len(index))), "TMF2"...)
	return layerWithTail(tail, blocks, chunks+blocks*sumSize)
}

func (h host) tryOpen(name, snapshot string) error {
	_, err := h.OpenVolume(h.w.ctx, &api.OpenVolumeRequest{Name: name, Snapshot: snapshot})
	return err
}

func (w *world) wantErrorSaying(err error, text string) {
	w.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		w.Errorf("got the error %v, and wanted one that says %q", err, text)
	}
}

func (h host) wantPeakBelow(bytes uint64) {
	h.w.Helper()
	process, err := procfs.NewProc(int(h.Status().ServerPid))
	h.w.check(err)
	status, err := process.NewStatus()
	h.w.check(err)
	if status.VmHWM > bytes {
		h.w.Errorf("the agent has taken %d MiB", status.VmHWM/mib)
	}
}

// A stranger's snapshots may be refused, but never cost a running volume a read or a checkpoint.
func TestOthersIndexesFailNothingOfARunningVolume(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--max-memory", "256MiB")
	disk := noise(mib)
	path := h.Path("victim", "disk")
	h.open("victim", w.push(files{"disk": disk}))
	h.open("large", w.publishEmptyFiles(300))
	for count := 1 << 12; count > 0; count /= 2 {
		_ = h.tryOpen(fmt.Sprint("other-", count), w.publishEmptyFiles(count)) // it may be refused
	}
	h.awaitProblem("agent_indexes_full")

	for round := range 3 {
		w.writeAt(path, disk, noise(page), round*page)
		w.wantSnapshot(h.checkpoint("victim"), files{"disk": disk})
		h.checkpoint("large")
		w.dropCachedPages(path)
		w.wantFile(path, disk)
		h.KillServer()
	}
	// The pool is as full as before the restart, and still takes a small snapshot.
	w.wantErrorSaying(h.tryOpen("late", w.publishEmptyFiles(2000)), "--max-memory")
	h.open("small", w.push(files{"disk": disk}))
}

// Each number in a snapshot meets a budget before it sets an allocation or a loop.
func TestHostileSnapshotsAreRefusedWithinTheAgentsMemory(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--max-memory", "256MiB")
	h.create("neighbour", map[string]int64{"disk": page})
	description := slices.Concat([]byte(`{"vmm":"qemu","cpu":{"features":[`), bytes.Repeat([]byte(`"",`), 22_000_000), []byte(`""]}}`))
	size := int64(len(description))
	for name, c := range map[string]struct {
		layer   client.Source
		refusal string
	}{
		"small chunks repeated": {repeatingLayer(1, 1<<17), "--max-memory"},
		"large chunks repeated": {repeatingLayer(64, 1<<17), "--max-memory"},
		"long index":            {layerWithTail(make([]byte, 192*mib), 0, 0), "--max-memory"},
		"huge memory":           {w.builtLayer(layer.Input{Name: ".tidemark.captured", Whole: true}, layer.Input{Name: "memory", Size: 8 << 40, Whole: true}), "can be mapped"},
		"long description": {w.builtLayer(
			layer.Input{Name: vmm.DescriptionFile, Size: size, Data: bytes.NewReader(description), Extents: []layer.Extent{{Length: size}}, Whole: true},
			layer.Input{Name: "memory", Size: mib, Whole: true}), "may have 65536"},
	} {
		snapshot := w.publishLayers(c.layer)
		var opens sync.WaitGroup
		for i := range 4 {
			opens.Go(func() { w.wantErrorSaying(h.tryOpen(fmt.Sprint(name, i), snapshot), c.refusal) })
		}
		opens.Wait()
		listed, err := h.ListVolumes(w.ctx, &api.ListVolumesRequest{})
		w.check(err)
		if len(listed.Volumes) != 1 {
			t.Fatalf("%s: the host has the volumes %v", name, listed.Volumes)
		}
	}
	h.wantPeakBelow(384 * mib)
}

// A full chain with a corrupt layer fails its own checkpoint, and keeps no memory from the others.
func TestTheForcedMergeOfADamagedChainStopsNoOtherCheckpoint(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	disk := make([]byte, mib)
	h.create("bystander", map[string]int64{"disk": mib})
	for _, copies := range []int{320, 16} { // a long merge, and a short one
		name := fmt.Sprint("damaged-", copies)
		h.open(name, w.publishLayers(append(slices.Repeat([]client.Source{repeatingLayer(64, 1)}, 59), repeatingLayer(64, copies))...))
		_, _ = h.CheckpointVolume(w.within(time.Second), &api.CheckpointVolumeRequest{Name: name}) // its merge goes on

		w.writeAt(h.Path("bystander", "disk"), disk, noise(page), 0)
		saved, err := h.CheckpointVolume(w.within(30*time.Second), &api.CheckpointVolumeRequest{Name: "bystander"})
		w.check(err)
		w.wantSnapshot(saved.Snapshot.Id, files{"disk": disk})
		_, err = h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: name})
		w.wantErrorSaying(err, layer.ErrCorrupt.Error())
	}
}

// Each small hole in a new 64 MiB of a sparse file costs a page of a block map, in the next server too.
func TestScatteredHolesKeepTheAgentWithinItsMemory(t *testing.T) {
	const size = 1 << 40
	w := newWorld(t, 1)
	h := w.startHost("--max-memory", "256MiB")
	h.create("vm", map[string]int64{"disk": size})
	h.create("other", map[string]int64{"disk": mib})
	file, err := os.OpenFile(h.Path("vm", "disk"), os.O_WRONLY, 0)
	w.check(err)
	defer file.Close()
	punch := func(at int64) error {
		return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, at, page)
	}
	var at int64
	for ; at < size && err == nil; at += 64 * mib {
		err = punch(at)
	}
	w.wantError("punching holes all over", err, unix.ENOSPC)
	if maps := at / (64 * mib) * page; maps > 32*mib {
		t.Errorf("the maps had %d MiB before that", maps/mib)
	}
	h.KillServer()
	w.wantError("punching after a restart", punch(at), unix.ENOSPC)
	w.writeAt(h.Path("other", "disk"), make([]byte, mib), noise(page), 0)
	h.checkpoint("vm")
	w.check(punch(at))
}

// A checkpoint is what frees a volume's budget, so the budget must not refuse what a checkpoint has to write.
func TestAVolumeThatHasSpentItsBudgetCanBeCheckpointed(t *testing.T) {
	const size = 1 << 40
	for _, kind := range []string{"mapping", "synced mapping", "no VM", "Firecracker"} {
		t.Run(kind, func(t *testing.T) {
			w := newWorld(t, 1)
			h := w.startHost("--max-memory", "256MiB")
			content := files{"memory": noise(mib), "disk": noise(mib)}
			if kind == "no VM" {
				content["state"] = noise(page)
			}
			h.open("vm", w.push(content))
			sparse, err := os.Create(h.Path("vm", "sparse"))
			w.check(err)
			defer sparse.Close()
			w.check(sparse.Truncate(size))
			for at := int64(0); at < size && err == nil; at += 64 * mib {
				err = unix.Fallocate(int(sparse.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, at, page)
			}
			w.wantError("punching holes all over", err, unix.ENOSPC)

			var snapshot string
			switch kind {
			case "mapping", "synced mapping":
				content["disk"] = noise(mib)
				pages := w.mapShared(h.Path("vm", "disk"))
				copy(pages, content["disk"])
				if kind == "synced mapping" {
					w.check(unix.Msync(pages, unix.MS_SYNC))
				}
				snapshot = h.volume("checkpoint", "vm", "--as-is")
			case "no VM":
				snapshot = h.volume("checkpoint", "vm", "--no-vm")
				w.wantFile(h.Path("vm", "memory.diff"), content["memory"])
				clear(content["memory"])
			case "Firecracker":
				f := w.startFirecracker(filepath.Dir(h.State), content["memory"])
				h.attach("vm", f)
				w.mapMemory(h.Path("vm", "memory"))
				f.run(1, 2)
				snapshot = h.volume("checkpoint", "vm", "--firecracker", f.socket)
				content["memory"] = f.memory
			}
			h.open("fork", snapshot)
			w.wantFile(h.Path("fork", "disk"), content["disk"])
			w.wantFile(h.Path("fork", "memory"), content["memory"])
		})
	}
}

// Volumes that each keep to their own budget must not together take more than the agent has.
func TestManyVolumesTogetherKeepToABudget(t *testing.T) {
	const size = 1 << 40
	w := newWorld(t, 1)
	h := w.startHost("--max-memory", "256MiB")
	var maps int64
	for i := range 9 {
		name := fmt.Sprint("hostile-", i)
		h.create(name, map[string]int64{"disk": size})
		maps += w.punchUntilRefused(h.Path(name, "disk"), size) * page
	}
	if maps > 72*mib {
		t.Errorf("the maps have %d MiB", maps/mib)
	}
	disk := make([]byte, mib)
	h.create("other", map[string]int64{"disk": mib})
	w.writeAt(h.Path("other", "disk"), disk, noise(page), 0)
	w.wantSnapshot(h.checkpoint("other"), files{"disk": disk})
}

// punchUntilRefused spends a volume's budget for maps, and returns how many holes that took.
func (w *world) punchUntilRefused(path string, size int64) (holes int64) {
	w.Helper()
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	w.check(err)
	defer file.Close()
	for ; holes*64*mib < size && err == nil; holes++ {
		err = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, holes*64*mib, page)
	}
	w.wantError("punching holes all over", err, unix.ENOSPC)
	return holes
}

// A guest goes on scattering writes while its VM is saved. The VM's own files and its mappings must still have room.
func TestAGuestCannotSpendTheReserve(t *testing.T) {
	const size = 1 << 40
	w := newWorld(t, 1)
	h := w.startHost("--max-memory", "256MiB")
	content := files{"memory": noise(mib), "disk": noise(mib)}
	h.open("vm", w.push(content))
	sparse := h.Path("vm", "sparse")
	w.check(errors.Join(os.WriteFile(sparse, nil, 0o600), os.Truncate(sparse, size)))
	w.punchUntilRefused(sparse, size)
	f := w.startFirecracker(filepath.Dir(h.State), content["memory"])
	h.attach("vm", f)
	w.mapMemory(h.Path("vm", "memory"))
	f.run(1, 2)
	saving := make(chan struct{})
	spent := make(chan struct{})
	defer close(spent)
	f.change(func() {
		f.duringCreate = func() {
			close(saving)
			<-spent
		}
	})
	checkpoint := w.begin("the checkpoint", func() ([]byte, error) {
		vmm := &api.CheckpointVolumeRequest_Firecracker{Firecracker: &api.Firecracker{Socket: f.socket}}
		_, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm", Vmm: vmm})
		return nil, err
	})
	select {
	case <-saving:
	case <-w.ctx.Done():
		t.Fatalf("Firecracker was not asked for a snapshot: %v", checkpoint.await())
	}
	w.punchUntilRefused(sparse, size)
	spent <- struct{}{}
	w.wantErrorSaying(checkpoint.await(), "failed while its VM was being saved")

	f.change(func() { f.duringCreate = nil })
	content["disk"] = noise(mib)
	pages := w.mapShared(h.Path("vm", "disk"))
	copy(pages, content["disk"])
	w.check(unix.Msync(pages, unix.MS_SYNC))
	h.open("fork", h.volume("checkpoint", "vm", "--firecracker", f.socket))
	w.wantFile(h.Path("fork", "disk"), content["disk"])
	w.wantFile(h.Path("fork", "memory"), f.memory)
}

func TestOneVolumeDoesNotFillTheDiskForAll(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost("--cache", t.TempDir())
	w.check(os.Mkdir(h.State, 0o700))
	w.check(unix.Mount("state", h.State, "tmpfs", 0, "size=160m"))
	w.Cleanup(func() { w.check(unix.Unmount(h.State, unix.MNT_DETACH)) })
	h.start()
	h.create("greedy", map[string]int64{"disk": 0})
	h.create("other", nil)
	disk, err := os.OpenFile(h.Path("greedy", "disk"), os.O_WRONLY, 0)
	w.check(err)
	defer disk.Close()
	content := noise(170 * mib)
	written, err := disk.Write(content)
	w.wantError("writing more than the disk has", err, unix.ENOSPC)
	if written < 70*mib || written > 80*mib {
		t.Fatalf("the volume got %d MiB of 160", written/mib)
	}
	_, err = disk.WriteAt(content[:mib], 0) // this takes no more room
	w.check(err)

	h.KillServer()
	_, err = disk.Write(noise(mib))
	w.wantError("writing more after a restart", err, unix.ENOSPC)
	w.check(disk.Truncate(int64(written)))
	w.check(os.WriteFile(h.Path("other", "disk"), noise(mib), 0o600))
	h.checkpoint("other")
	w.wantSnapshot(h.checkpoint("greedy"), files{"disk": content[:written]})
	w.eventually("the checkpoint has made room", func() bool {
		_, err := disk.WriteAt(content[:8*mib], int64(written))
		return err == nil
	})
}

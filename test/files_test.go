package test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/layer"
)

func TestFiles(t *testing.T) {
	play(t, 3, 2, []scenario{
		{"PushAndRestore", pushAndRestore},
		{"DeepChainsAndSquash", deepChains},
		{"SquashOverACut", squashOverACut},
		{"AFileChanges", aFileChanges},
		{"AMappedFileChanges", aMappedFileChanges},
		{"NoRoom", noRoom},
		{"AFileCannotBeReplaced", aFileCannotBeReplaced},
		{"AnotherVMIsInTheDirectory", anotherVMIsInTheDirectory},
		{"SharedLayers", sharedLayers},
		{"OwnCheckpointsAreNotShared", ownCheckpointsAreNotShared},
	})
}

// A reader's report of damage raises an alarm that pauses deletion, so no other case may share this cluster.
func TestDamagedObjects(t *testing.T) {
	t.Parallel()
	damagedObjects(enter(t, startCluster(t, 3, 2, time.Hour)))
}

const block = layer.BlockSize

func noise(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}

// sparse makes a file that has data only at some offsets.
func (w *world) sparse(size int, data map[int][]byte) string {
	w.Helper()
	f, err := os.CreateTemp(w.TempDir(), "")
	w.check(err)
	for offset, b := range data {
		_, err := f.WriteAt(b, int64(offset))
		w.check(err)
	}
	w.check(errors.Join(f.Truncate(int64(size)), f.Close()))
	return f.Name()
}

func (w *world) file(data []byte) string { return w.sparse(len(data), map[int][]byte{0: data}) }

// wantDir wants exactly these files, and no temporary ones.
func (w *world) wantDir(dir string, want map[string][]byte) {
	w.Helper()
	entries, err := os.ReadDir(dir)
	w.check(err)
	w.expect(len(entries) == len(want), fmt.Sprint("the directory to have ", entries))
	for name, data := range want {
		got, err := os.ReadFile(filepath.Join(dir, name))
		w.check(err)
		w.expect(bytes.Equal(got, data), "other bytes in "+name)
	}
}

func (w *world) wantFiles(snapshot string, want map[string][]byte) {
	w.Helper()
	hold := w.pin(snapshot)
	dir := w.TempDir()
	_, err := files.Restore(w.ctx, hold, dir, files.RestoreOptions{})
	w.check(errors.Join(err, hold.Release(w.ctx)))
	w.wantDir(dir, want)
}

func (w *world) chain(snapshot string) []*api.Layer {
	w.Helper()
	_, chain, err := w.sdk.Snapshot(w.ctx, snapshot)
	w.check(err)
	return chain
}

// wantNoTrace is for after a push that failed.
func (w *world) wantNoTrace() {
	w.Helper()
	eventually(w, "no hold is left", func() bool { return len(w.holds(w.host)) == 0 })
	for s, err := range w.sdk.Snapshots(w.ctx, w.namespace()) {
		w.Fatalf("the namespace has %v (%v)", s, err)
	}
}

func pushAndRestore(w *world) {
	memory := append(noise(2<<20), bytes.Repeat([]byte("tide"), 1<<18)...)
	state := []byte("state")
	disk := make([]byte, 32<<20+77)
	copy(disk[1<<20:], noise(1<<20))
	base := w.cli(0, "push", "memory="+w.file(memory), "state="+w.file(state), "empty="+w.file(nil),
		"disk="+w.sparse(len(disk), map[int][]byte{1 << 20: disk[1<<20 : 2<<20]}))
	first := map[string][]byte{"memory": slices.Clone(memory), "disk": slices.Clone(disk), "state": state, "empty": nil}

	// The diff has a written zero page. The disk has a hole where it had data.
	page := noise(block)
	diff := w.sparse(len(memory), map[int][]byte{block: make([]byte, block), 5 * block: page})
	clear(memory[block : 2*block])
	copy(memory[5*block:], page)
	clear(disk[1<<20:][:block])
	disk[1<<20+3*block]++
	child := w.cli(0, "push", "--parent", base, "--diff", "memory="+diff,
		"--whole", "disk="+w.sparse(len(disk), map[int][]byte{1<<20 + block: disk[1<<20+block : 2<<20]}))
	chain := w.chain(child)
	w.expect(len(chain) == 2 && chain[1].Spec.Size < 3*block, fmt.Sprint("two changed blocks to make ", chain))

	w.wantFiles(base, first)
	w.cli(0, "snapshot", "delete", "--now", "--yes", base)
	dir := filepath.Join(w.TempDir(), "new")
	w.cli(0, "restore", child, dir, "state")
	w.wantDir(dir, map[string][]byte{"state": state})
	w.wantText(w.cli(0, "restore", child, dir), "memory", "32 MiB")
	w.wantDir(dir, map[string][]byte{"memory": memory, "disk": disk, "state": state, "empty": nil})
	var info syscall.Stat_t
	w.check(syscall.Stat(filepath.Join(dir, "disk"), &info))
	w.expect(info.Blocks*512 < 8<<20, "a disk that is not sparse")

	w.wantText(w.cli(1, "restore", child, dir, "swap"), "swap", "disk, empty, memory, state")
	w.wantText(w.cli(1, "push", "--parent", child, "--diff", "swap="+diff), "swap")
	w.wantText(w.cli(1, "push", "disk="+dir), "regular file")
	w.wantText(w.cli(4, "restore", w.publish("", 1).Id, dir), "format")
	w.cli(2, "push", "../disk="+diff)
	w.cli(3, "push", "--parent", base, "disk="+diff)
	w.expect(len(w.holds(w.host)) == 0, "a hold to be left")
}

func deepChains(w *world) {
	r := mathrand.New(mathrand.NewPCG(1, 2))
	model := map[string][]byte{"disk": noise(80*block + 9), "state": []byte("never changed")}
	pushed := []files.File{{Name: "disk", Path: w.file(model["disk"])}, {Name: "state", Path: w.file(model["state"])}}
	var history []string
	for parent := ""; len(history) < 63; history = append(history, parent) {
		if parent != "" {
			// The file shrinks and grows, also within a block, under diffs and replacements.
			size := max(20*block, len(model["disk"])+r.IntN(6*block)-3*block)
			disk := append(model["disk"], make([]byte, size)...)[:size]
			at := r.IntN(size/block-2) * block
			run := noise(2 * block)
			clear(run[:r.IntN(3)*block])
			copy(disk[at:], run)
			model["disk"], pushed = disk, []files.File{{Name: "disk", Path: w.file(disk)}}
			if r.IntN(4) > 0 {
				pushed[0] = files.File{Name: "disk", Path: w.sparse(size, map[int][]byte{at: run}), Diff: true}
			}
		}
		s, err := files.Push(w.ctx, w.host, files.PushOptions{Parent: parent, Files: pushed, Namespace: w.namespace(), Labels: map[string]string{"a": "b"}})
		w.check(err)
		parent = s.Id
		w.wantFiles(parent, model)
	}
	full := w.chain(history[59])
	last := history[62]
	chain := w.chain(last)
	w.expect(len(full) == 60 && len(chain) == 34 && chain[29].Id == full[29].Id, "another way out of depth 60")

	w.cli(2, "squash", "--onto", history[40], last)
	for _, kept := range []int{1, 7, 18, 29} {
		upper := w.cli(0, "squash", "--keep", "--onto", history[kept-1], last)
		short := w.chain(upper)
		w.expect(len(short) == kept+1 && short[kept].Parent == full[kept-1].Id, fmt.Sprint("the chain ", short))
		w.wantFiles(upper, model)
		w.check(w.sdk.DeleteSnapshot(w.ctx, upper))
	}
	w.check(errors.Join(w.sdk.MoveName(w.ctx, "deep:latest", "", last), w.sdk.MoveName(w.ctx, "deep:v1", "", last)))
	flat := w.cli(0, "squash", "deep:latest")
	w.wantFiles("deep:v1", model)
	w.cli(3, "snapshot", "get", last)
	for _, s := range history {
		if s == last {
			w.wantError(w.sdk.DeleteSnapshot(w.ctx, s), client.ErrReplaced)
		} else {
			w.check(w.sdk.DeleteSnapshot(w.ctx, s))
		}
	}
	w.waitUntilGone(append(full, chain...)...)
	w.wantText(w.cli(0, "snapshot", "list", "--namespace", w.namespace()), flat, "a=b")
	w.expect(len(w.chain(flat)) == 1, "more than one layer")
	w.wantFiles(flat, model)
}

// squashOverACut has a block that is partly the ancestor's, and partly zeros from above it.
func squashOverACut(w *world) {
	data := noise(3 * block)
	base := w.cli(0, "push", "disk="+w.file(data))
	cut := w.cli(0, "push", "--parent", base, "--diff", "disk="+w.sparse(block+100, nil))
	grown := w.cli(0, "push", "--parent", cut, "--diff", "disk="+w.sparse(len(data), nil))
	clear(data[block+100:])
	w.wantFiles(w.cli(0, "squash", "--onto", base, grown), map[string][]byte{"disk": data})
}

func damagedObjects(w *world) {
	want := map[string][]byte{"a": noise(block), "b": noise(1 << 20)}
	snapshot := w.cli(0, "push", "a="+w.file(want["a"]), "b="+w.file(want["b"]))
	path := objectPath(w.store, w.chain(snapshot)[0].Key)
	good, err := os.ReadFile(path)
	w.check(err)
	flipped := func(i int) []byte {
		bad := slices.Clone(good)
		bad[i] ^= 1
		return bad
	}
	dir := w.TempDir()
	old := map[string][]byte{"a": []byte("old")}
	w.check(os.WriteFile(filepath.Join(dir, "a"), old["a"], 0o600))
	for _, bad := range [][]byte{flipped(len(good) / 2), flipped(len(good) - 20), good[:len(good)-1], good[:100], nil} {
		w.check(os.WriteFile(path, bad, 0o600))
		w.wantText(w.cli(5, "restore", snapshot, dir), w.chain(snapshot)[0].Id)
		w.wantDir(dir, old)
		w.cli(5, "squash", snapshot)
	}
	w.check(os.WriteFile(path, good, 0o600))
	w.wantFiles(snapshot, want)
	w.wantNoTrace()
}

// A new disk does not fit the old memory, so a restore that cannot replace its last file must take back the others.
func aFileCannotBeReplaced(w *world) {
	path := "=" + w.file([]byte("new"))
	hold := w.pin(w.cli(0, "push", "--namespace", w.namespace(), "disk"+path, "memory"+path, "state"+path))
	defer func() { w.check(hold.Release(w.ctx)) }()
	dir := w.TempDir()
	w.check(os.WriteFile(filepath.Join(dir, "disk"), []byte("old"), 0o600))
	obstacle := filepath.Join(dir, "state")
	obstruct := during("restore", func() { w.check(os.Mkdir(obstacle, 0o700)) })
	_, err := files.Restore(w.ctx, hold, dir, files.RestoreOptions{Progress: obstruct})
	w.expect(err != nil, "a directory to be replaced")
	w.check(os.Remove(obstacle))
	w.wantDir(dir, map[string][]byte{"disk": []byte("old")})

	_, err = files.Restore(w.ctx, hold, dir, files.RestoreOptions{})
	w.check(err)
	w.wantDir(dir, map[string][]byte{"disk": []byte("new"), "memory": []byte("new"), "state": []byte("new")})
}

// during calls f once, when a step has moved its first bytes.
func during(step string, f func()) files.Progress {
	var once sync.Once
	return func(now string, _ int64) func(int64) {
		return func(int64) {
			if now == step {
				once.Do(f)
			}
		}
	}
}

// A store through a mapping, as of a running VM, moves no modification time. A paused VM has its file
// mapped too, and its push succeeds.
func aMappedFileChanges(w *world) {
	const size = 4 << 20
	path := w.file(noise(size / 2))
	w.check(os.Truncate(path, size))
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	w.check(err)
	defer file.Close()
	memory, err := syscall.Mmap(int(file.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	w.check(err)
	defer syscall.Munmap(memory)
	push := func(change func()) error {
		w.check(os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
		_, err := files.Push(w.ctx, w.host, files.PushOptions{
			Files: []files.File{{Name: "memory", Path: path}}, Namespace: w.namespace(),
			Progress: during("pack", func() {
				change()
				_ = os.Chtimes(path, time.Time{}, time.Unix(1, 0)) // some file systems move it at a page's first store
			}),
		})
		return err
	}
	w.wantError(push(func() { copy(memory, noise(size/2)) }), layer.ErrChanged)
	w.wantError(push(func() { memory[size-1] = 1 }), layer.ErrChanged) // this was a hole
	w.wantNoTrace()
	w.check(push(func() {}))
}

func aFileChanges(w *world) {
	for _, step := range []string{"pack", "upload"} {
		for _, data := range [][]byte{noise(1 << 20), bytes.Repeat([]byte("tide"), 1<<18)} {
			path := w.file(data)
			w.check(os.Chtimes(path, time.Time{}, time.Unix(1, 0))) // in case the clock is coarse
			_, err := files.Push(w.ctx, w.host, files.PushOptions{
				Files: []files.File{{Name: "disk", Path: path}}, Namespace: w.namespace(),
				Progress: during(step, func() { _ = os.WriteFile(path, noise(len(data)), 0o600) }),
			})
			w.wantError(err, layer.ErrChanged)
			w.wantNoTrace()
		}
	}
}

// noRoom limits the size of files, which fails a write as a full disk does, and needs no root.
func noRoom(w *world) {
	limited := func(args ...string) string { // Each core has a scratch file, and with many none would reach the limit.
		return w.run(w.command("bash", append([]string{"-c", `ulimit -f 512; GOMAXPROCS=2 exec tidemark "$@"`, "bash"}, args...)...), 1)
	}
	var big []byte // it compresses to a half, so that a push needs scratch space
	for range 1 << 10 {
		big = append(big, bytes.Repeat(noise(block/2), 2)...)
	}
	push := []string{"push", "a=" + w.file([]byte("small")), "b=" + w.file(big)}
	w.wantText(limited(append(push, "--namespace", w.namespace())...), "file too large")
	dir := w.TempDir()
	w.wantText(limited("restore", w.cli(0, push...), dir), "restoring b", "file too large")
	w.wantDir(dir, nil)
	w.wantNoTrace()
}

func interrupted(w *world, stallTransfers stall) {
	path := w.file(noise(6 << 20))
	parent := w.cli(0, "push", "disk="+path)
	for _, step := range []string{"pack", "upload"} {
		ctx, cancel := context.WithCancel(w.ctx)
		_, err := files.Push(ctx, w.host, files.PushOptions{
			Parent: parent, Files: []files.File{{Name: "other", Path: path}}, Namespace: w.namespace(), Progress: during(step, cancel),
		})
		w.wantError(err, context.Canceled)
		w.wantNoTrace()
	}
	hold := w.pin(parent)
	dir := w.TempDir()
	for _, early := range []bool{false, true} {
		ctx, cancel := context.WithCancel(w.ctx)
		defer cancel()
		_, err := files.Restore(ctx, hold, dir, files.RestoreOptions{Progress: func(string, int64) func(int64) {
			if early { // before any read, so that none fails
				cancel()
			}
			return func(int64) { cancel() }
		}})
		w.wantError(err, context.Canceled)
		w.wantDir(dir, nil)
	}
	w.check(hold.Release(w.ctx))
	_, err := files.Restore(w.ctx, hold, dir, files.RestoreOptions{})
	w.wantError(err, client.ErrReleased)

	// Ctrl-C, while the store keeps the commands waiting with their holds.
	endStall := stallTransfers()
	defer endStall()
	for _, args := range [][]string{{"push", "--namespace", w.namespace(), "disk=" + path}, {"restore", parent, dir}, {"squash", parent}} {
		cmd := w.command("bash", append([]string{"-c", `exec tidemark "$@"`, "bash"}, args...)...)
		w.check(cmd.Start())
		eventually(w, "the command has a hold", func() bool { return len(w.holds(w.host)) > 0 })
		w.check(cmd.Process.Signal(os.Interrupt))
		w.expect(cmd.Wait() != nil && len(w.holds(w.host)) == 0, "success, or a hold, after Ctrl-C")
	}
	w.wantDir(dir, nil)
	endStall()
	w.wantNoTrace()
}

// A saved VM must not be left beside disks that it does not fit.
func anotherVMIsInTheDirectory(w *world) {
	path := "=" + w.file([]byte("new"))
	snapshot := w.cli(0, "push", "--namespace", w.namespace(), "disk"+path)
	dir := w.TempDir()
	old := map[string][]byte{"disk": []byte("old"), "memory": []byte("old"), "state": []byte("old")}
	for name, data := range old {
		w.check(os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	w.wantText(w.cli(1, "restore", snapshot, dir), "saved VM")
	w.wantDir(dir, old)
	w.check(os.Remove(filepath.Join(dir, "memory")))
	withMemory := w.cli(0, "push", "--namespace", w.namespace(), "disk"+path, "memory"+path)
	w.wantText(w.cli(1, "restore", withMemory, dir), "saved VM")
	w.check(os.Remove(filepath.Join(dir, "state")))
	w.cli(0, "restore", snapshot, dir)
	w.wantDir(dir, map[string][]byte{"disk": []byte("new")})
}

package test

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/base/testreport"
)

func TestFilesOfTwoMomentsAreNotMixed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, 1, time.Hour)
	for _, s := range []scenario{
		{"APreallocatedDiff", pushPreallocatedDiff},
		{"ADiffInHugePages", pushDiffInHugePages},
		{"APackedState", changeDiskUnderAPackedState},
		{"ARestoreByName", restoreByNameBesideAVM},
		{"TwoRestores", restoreTwiceAtOnce},
	} {
		t.Run(s.name, func(t *testing.T) { s.run(enter(t, cluster)) })
	}
}

func pushPreallocatedDiff(w *world) {
	base := w.cli(0, "push", "memory="+w.file(noise(256*block)))
	diff, err := os.OpenFile(w.sparse(256*block, map[int][]byte{0: noise(block)}), os.O_RDWR, 0)
	w.check(err)
	defer diff.Close()
	want := w.TempDir()
	w.cli(0, "restore", w.cli(0, "push", "--parent", base, "--diff", "memory="+diff.Name()), want)
	memory, err := os.ReadFile(filepath.Join(want, "memory"))
	w.check(errors.Join(err, unix.Fallocate(int(diff.Fd()), 0, 0, 256*block)))

	snapshot, err := files.Push(w.ctx, w.host, files.PushOptions{Parent: base, Files: []files.File{{Name: "memory", Path: diff.Name(), Diff: true}}})
	if err == nil { // A tmpfs keeps such holes.
		w.wantFiles(snapshot.Id, map[string][]byte{"memory": memory})
		return
	}
	w.wantText(err.Error(), "preallocated")
}

func pushDiffInHugePages(w *world) {
	const size = 4 << 20
	base := w.cli(0, "push", "memory="+w.file(noise(size)))
	for huge, code := range map[string]int{"never": 0, "always": 2} {
		dir := w.TempDir()
		if err := unix.Mount("tmpfs", dir, "tmpfs", 0, "huge="+huge); err != nil {
			testreport.CannotRun(w, "a tmpfs with huge pages cannot be mounted")
		}
		defer unix.Unmount(dir, unix.MNT_DETACH)
		diff, err := os.Create(filepath.Join(dir, "diff"))
		w.check(errors.Join(err, diff.Truncate(size)))
		_, err = diff.WriteAt(noise(block), block)
		w.check(errors.Join(err, diff.Close()))
		w.cli(code, "push", "--parent", base, "--diff", "memory="+diff.Name())
	}
}

func changeDiskUnderAPackedState(w *world) {
	gzipped := func(start string) string {
		var packed bytes.Buffer
		packer := gzip.NewWriter(&packed)
		_, err := packer.Write(append([]byte(start), noise(9999)...))
		w.check(errors.Join(err, packer.Close()))
		return w.file(packed.Bytes())
	}
	disk := func() string { return "disk=" + w.file(slices.Concat(noise(510), []byte("\x55\xaa"), noise(512))) }
	for _, saved := range []string{gzipped("QEVM\x00\x00\x00\x03"), w.file(noise(999))} {
		base, dir := w.cli(0, "push", disk(), "saved="+saved), w.TempDir()
		w.wantText(w.cli(4, "push", "--parent", base, disk()), "saved VM")
		w.cli(0, "restore", base, dir)
		w.wantText(w.cli(1, "restore", w.cli(0, "push", disk()), dir), "saved VM")
	}
	boots := w.cli(0, "push", disk(), "initrd="+gzipped("070701"), "kernel="+w.file([]byte("\x7fELF\x02\x01")), "notes="+w.file([]byte("text\n")))
	w.cli(0, "push", "--parent", boots, disk())
}

func restoreByNameBesideAVM(w *world) {
	vm := map[string][]byte{"state": noise(99), "memory": slices.Concat(noise(block), make([]byte, 1<<20)), "disk": noise(block)}
	saved := w.cli(0, "push", "state="+w.file(vm["state"]), "memory="+w.file(vm["memory"]), "disk="+w.file(vm["disk"]))
	other := w.cli(0, "push", "disk="+w.file(noise(block)))
	dir := w.TempDir()
	w.cli(0, "restore", saved, dir, "memory", "state")
	w.cli(0, "restore", saved, dir, "disk")
	w.wantText(w.cli(1, "restore", other, dir, "disk"), "saved VM", `"state"`)
	w.wantDir(dir, vm)

	w.cli(0, "restore", other, dir, "disk", "--as-is")
	w.wantText(w.cli(1, "restore", saved, dir, "memory", "state"), "saved VM", `"disk"`)

	vm["memory"][1<<20] = 1 // where the snapshot has a hole
	w.check(os.WriteFile(filepath.Join(dir, "memory"), vm["memory"], 0o600))
	w.wantText(w.cli(1, "restore", saved, dir, "disk"), "saved VM", `"memory"`)
}

func restoreTwiceAtOnce(w *world) {
	hold, dir := w.pin(w.cli(0, "push", "disk="+w.file(noise(block)))), w.TempDir()
	var second error
	_, err := files.Restore(w.ctx, hold, dir, files.RestoreOptions{Progress: func(string, int64) func(int64) {
		_, second = files.Restore(w.within(time.Second), hold, dir, files.RestoreOptions{})
		return func(int64) {}
	}})
	w.check(err)
	w.expect(errors.Is(second, context.DeadlineExceeded), "a restore that did not wait for its turn")
	_, err = files.Restore(w.ctx, hold, dir, files.RestoreOptions{})
	w.check(err)
}

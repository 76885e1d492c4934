package dirs_test

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/lab/loopdisk"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// On ext4 with no journal, a name or an inode that outlasts its removal can claim what a later file
// has been given, and fsck may then give up that later file.
func TestARemovedTreeLeavesNothingThatAPowerCutBringsBack(t *testing.T) {
	loopdisk.Need(t)
	image := loopdisk.Create(t, "32M", "-O", "^has_journal")
	disk := t.TempDir()
	loopdisk.Mount(t, image, disk)
	t.Cleanup(func() { _ = unix.Unmount(disk, unix.MNT_DETACH) })
	tree := filepath.Join(disk, "old")
	for i := range 20 {
		dir := filepath.Join(tree, fmt.Sprint(i%2))
		must(t, errors.Join(dirs.Make(dir), dirs.WriteFile(filepath.Join(dir, fmt.Sprint(i)), make([]byte, 64<<10))))
	}
	must(t, dirs.RemoveAll(t.Context(), tree))
	must(t, dirs.RemoveAll(t.Context(), tree))

	cut := loopdisk.Copy(t, image)
	output, _ := exec.Command("e2fsck", "-fy", cut).CombinedOutput() // it has bitmaps to repair in any case
	booted := t.TempDir()
	loopdisk.Mount(t, cut, booted)
	t.Cleanup(func() { _ = unix.Unmount(booted, unix.MNT_DETACH) })
	left, err := filepath.Glob(filepath.Join(booted, "*", "*"))
	must(t, err)
	if len(left) > 0 {
		t.Errorf("the power cut has brought back %v:\n%s", left, output)
	}
}

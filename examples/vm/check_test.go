//go:build large

package main

import (
	"bytes"
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/agenttest"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/guest"
	"github.com/tidemark/tidemark/lab/testbed"
)

func TestMain(m *testing.M) { agenttest.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The demo and the benchmark trust the guest's own check. This shows that one wrong bit makes it fail.
func TestTheDemosChecksCanFail(t *testing.T) {
	agenttest.NeedFUSE(t)
	ctx := t.Context()
	bed, err := testbed.Start(ctx, testbed.Options{Binary: localtest.Binary(t), Image: "../../.tools/vm"})
	must(t, err)
	defer bed.Close()
	d := &demo{Testbed: bed}
	d.sdk, err = bed.NewClient()
	must(t, err)
	defer d.sdk.Close(ctx)
	defer d.leaveHost()
	must(t, d.boot(ctx))
	if expect(d.vm, "ping", "another secret 0") == nil {
		t.Error("a guest with another secret passed for ours")
	}

	// Each of the guest's data files begins with noise, by which we find it.
	text, err := d.vm.Ask("run", "head -c 32 /work/data/0 | od -An -v -tx1 | tr -d ' \\n'")
	must(t, err)
	marker, err := hex.DecodeString(text)
	must(t, err)
	dir, err := d.Restore(ctx, d.latest().id)
	must(t, err)
	check := func() error {
		vm, err := d.ResumeFiles(ctx, dir, func(o *guest.Options) { o.Disk += ",snapshot=on" })
		must(t, err)
		defer vm.Kill()
		_, err = vm.Ask("check")
		return err
	}
	for name, want := range map[string]string{"memory": "in the page cache is corrupt", "disk": "on the disk is corrupt"} {
		undo := flipBitAfter(t, filepath.Join(dir, name), marker)
		err = check()
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with one wrong bit in its %s, the guest's check gave %v", name, err)
		}
		undo()
	}
	must(t, check())

	chain := d.latest().chain
	store := d.Cluster.File().Store
	lost, err := filepath.Glob(filepath.Join(store.Dir, store.Bucket, chain[0].Key) + "*")
	must(t, err)
	for _, path := range lost {
		must(t, os.Remove(path))
	}
	if d.untilBucket(ctx, chain, func([]string) bool { return true }) == nil {
		t.Error("a held layer left the bucket unnoticed")
	}
}

// flipBitAfter changes one bit behind each copy of a marker in a file.
func flipBitAfter(t *testing.T, path string, marker []byte) (undo func()) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	defer file.Close()
	info, err := file.Stat()
	must(t, err)
	data, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	t.Cleanup(func() { must(t, unix.Munmap(data)) })
	flip := func() {
		for rest, found := data, true; found; {
			_, rest, found = bytes.Cut(rest, marker)
			if found {
				rest[0] ^= 1
			}
		}
	}
	flip()
	return flip
}

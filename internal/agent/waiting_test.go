package agent_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
)

// writesWait makes a write to part of an uncached block wait for the store, as it does once its file has many such blocks.
const writesWait = "--partial-write-wait=1h"

// While the store is away, what the host has is served, however many of other guests' requests wait.
// Seven such guests are enough to take every slot in which a request may wait.
func TestWaitingRequestsDelayNoOtherVolume(t *testing.T) {
	const guests, offset, length = 7, 63 * 512, 6400 << 10
	for _, kind := range []string{"read", "write"} {
		t.Run(kind, func(t *testing.T) {
			w := newWorld(t, 1)
			h := w.startHost(writesWait)
			content := files{"memory": noise(mib), "disk": noise(8 * mib)}
			snapshot := w.push(content)
			for i := 1; i < guests; i++ {
				h.open(fmt.Sprint("cold", i), snapshot)
			}
			h.openUnread("cold0", snapshot)
			h.create("local", map[string]int64{"memory": mib, "disk": mib}) // it needs nothing from the store
			disk, err := os.OpenFile(h.Path("local", "disk"), os.O_RDWR|unix.O_DIRECT, 0)
			w.check(err)
			defer disk.Close()
			memory := w.mapMemory(h.Path("local", "memory"))

			// This is what QEMU sends with cache=none,aio=native, for a partition that begins at sector 63.
			var waiting []reader
			for i := range guests {
				waiting = append(waiting, w.startReader("a cold disk", "fio", "--name=guest", "--thread", "--filename="+h.Path(fmt.Sprint("cold", i), "disk"),
					"--rw="+kind, "--direct=1", "--ioengine=libaio", "--iodepth=100", "--bs=64k", fmt.Sprint("--offset=", offset), fmt.Sprint("--size=", length),
					"--buffer_pattern=0x5a", "--invalidate=0", "--output=/dev/null"))
			}
			w.eventually("the guests' requests wait for the store", func() bool { return w.refused.Load() > 0 })
			time.Sleep(3 * time.Second)
			waiting[0].exit.wantWaiting()

			w.begin("a page fault", func() ([]byte, error) { return memory.read(mib/2, page) }).want(make([]byte, page))
			written := noise(64 << 10)
			w.begin("a large write and read", func() ([]byte, error) {
				if _, err := disk.WriteAt(written, 0); err != nil {
					return nil, err
				}
				read := make([]byte, len(written))
				_, err := disk.ReadAt(read, 0)
				return read, err
			}).want(written)

			w.refusing.Store(false)
			if kind == "write" {
				copy(content["disk"][offset:], bytes.Repeat([]byte{0x5a}, length))
			}
			for _, guest := range waiting {
				w.check(guest.exit.await())
			}
			for _, name := range []string{"cold0", "cold6"} {
				w.wantSnapshot(h.checkpoint(name), content)
			}
		})
	}
}

// On a full disk a write that waits has nowhere to go, and must not keep a buffer that other volumes need.
func TestWaitingWritesOnAFullDiskDelayNoOtherVolume(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(mib), "disk": noise(8 * mib)}
	snapshot := w.push(content)
	h := w.newHost(writesWait)
	setFull := w.diskOfSize(h.State, 64*mib)
	h.start()
	h.openUnread("cold", snapshot)
	h.create("local", map[string]int64{"memory": mib})
	memory := w.mapMemory(h.Path("local", "memory"))
	disk, err := os.OpenFile(h.Path("cold", "disk"), os.O_WRONLY|unix.O_DIRECT, 0)
	w.check(err)
	defer disk.Close()
	copy(content["disk"], noise(page))
	_, err = disk.WriteAt(content["disk"][:page], 0) // this makes the files in which later writes would go
	w.check(err)

	setFull(true)
	guest := w.startReader("a cold disk", "fio", "--name=guest", "--thread", "--filename="+h.Path("cold", "disk"),
		"--rw=write", "--direct=1", "--ioengine=libaio", "--iodepth=200", "--bs=36k", fmt.Sprint("--offset=", 63*512), "--size=7200k",
		"--invalidate=0", "--output=/dev/null")
	w.eventually("the guest's requests need the store", func() bool { return w.refused.Load() > 0 })
	time.Sleep(3 * time.Second)
	w.begin("a page fault", func() ([]byte, error) { return memory.read(mib/2, page) }).want(make([]byte, page))
	if guest.exit.await() == nil {
		t.Error("writes to a full disk succeeded")
	}
	setFull(false)
	w.refusing.Store(false)
	w.wantSnapshot(h.checkpoint("cold"), content)
}

func TestALargeRequestThatWaitsCanBeKilled(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.openUnread("vm", w.push(files{"memory": noise(mib), "disk": noise(mib)}))
	var readers []reader
	for range 20 { // more than one volume's share of the slots for waiting
		readers = append(readers, w.startReader("disk", "dd", "if="+h.Path("vm", "disk"), "of=/dev/null", "iflag=direct", "bs=256k"))
	}
	readers[0].exit.wantWaiting()
	for i := range readers {
		readers[len(readers)-1-i].kill()
	}
}

// beginWaitingWrite starts a large write that needs a block from the store. It returns once the server
// has put the write into a file.
func (h host) beginWaitingWrite(path string, model []byte) *pending {
	const offset = 512
	w := h.w
	file, err := os.OpenFile(path, os.O_WRONLY|unix.O_DIRECT, 0)
	w.check(err)
	data := noise(64 << 10)
	copy(model[offset:], data)
	write := w.begin("a large write", func() ([]byte, error) {
		_, err := file.WriteAt(data, offset)
		return nil, errors.Join(err, file.Close())
	})
	descriptors := fmt.Sprintf("/proc/%d/fd/*", h.Status().ServerPid)
	w.eventually("the write is in a file", func() bool {
		links, _ := filepath.Glob(descriptors) // the pattern is valid
		for _, link := range links {
			target, _ := os.Readlink(link) // it may have been closed
			if strings.HasPrefix(filepath.Base(target), "writes-") {
				spilled, _ := os.ReadFile(link)
				return bytes.Contains(spilled, data)
			}
		}
		return false
	})
	return write
}

// A write that has run out of patience has not failed, so it does not spoil a capture.
func TestAWriteThatWaitsIsNoFailure(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost(writesWait)
	content := files{"memory": noise(mib), "disk": noise(mib)}
	h.openUnread("vm", w.push(content))
	f := w.startFirecracker(filepath.Dir(h.State), content["memory"])
	h.attach("vm", f)
	w.mapMemory(h.Path("vm", "memory"))
	f.run(1, 2)
	saving := make(chan struct{})
	written := make(chan struct{})
	defer close(written)
	f.change(func() {
		f.duringCreate = func() {
			close(saving)
			<-written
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
	write := h.beginWaitingWrite(h.Path("vm", "disk"), content["disk"])
	w.refusing.Store(false)
	w.check(write.await())
	written <- struct{}{}
	w.check(checkpoint.await())
	w.wantFile(h.Path("vm", "disk"), content["disk"])
}

package agent_test

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// While the store is away, what the host has is served, however many of other guests' requests wait.
// Seven such guests are enough to take every slot in which a request may wait.
func TestWaitingRequestsDelayNoOtherVolume(t *testing.T) {
	const guests, offset, length = 7, 63 * 512, 6400 << 10
	for _, kind := range []string{"read", "write"} {
		t.Run(kind, func(t *testing.T) {
			w := newWorld(t, 1)
			h := w.startHost()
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

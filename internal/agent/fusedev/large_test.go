package fusedev

import (
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/lab/knownbug"
)

// A fullFileSystem has no room to spill a write, and its writes wait until a capture has ended.
type fullFileSystem struct {
	fuse.RawFileSystem
	captured chan struct{}
}

func (fullFileSystem) Owner(node uint64) uint64         { return node }
func (fullFileSystem) SpillDir() string                 { return "" }
func (fullFileSystem) AdmitSpill(int64) (func(), error) { return nil, unix.ENOSPC }

func (fs fullFileSystem) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	var patience <-chan time.Time
	if Impatient(&in.InHeader) {
		patience = time.After(Patience)
	}
	select {
	case <-fs.captured:
		return uint32(len(data)), fuse.OK
	case <-patience:
		return 0, WouldWait
	}
}

func largeWriteTo(node uint64) []byte {
	const opWrite = 16
	request := make([]byte, unsafe.Sizeof(fuse.WriteIn{})+smallTransfer)
	*(*fuse.WriteIn)(unsafe.Pointer(&request[0])) = fuse.WriteIn{
		InHeader: fuse.InHeader{Length: uint32(len(request)), Opcode: opWrite, Unique: node, NodeId: node},
		Size:     smallTransfer,
	}
	return request
}

// Without a free buffer no request is read, and a Firecracker's capture is itself a series of requests.
func TestWritesThatWaitForACaptureLeaveItABuffer(t *testing.T) {
	bug := knownbug.Open(t, "waiting-writes-keep-all-buffers")
	// The server's own reader ends at once on this device, so the test stands in for the readers.
	device, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer device.Close()
	var kept, all int
	synctest.Test(t, func(t *testing.T) {
		fs := fullFileSystem{fuse.NewDefaultRawFileSystem(), make(chan struct{})}
		s, err := Serve(int(device.Fd()), fs, true)
		if err != nil {
			t.Fatal(err)
		}
		<-s.Ended()
		buffers := s.requestBuffers.slots
		var writes sync.WaitGroup
		for node := range uint64(240) {
			writes.Go(func() {
				buffers <- struct{}{}
				s.answerLargeWrite(largeWriteTo(node+1), func() { <-buffers })
			})
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		kept, all = len(buffers), cap(buffers)
		close(fs.captured)
		writes.Wait()
	})
	if kept == all {
		bug.Errorf("after a minute, waiting writes keep all %d buffers", all)
	}
}

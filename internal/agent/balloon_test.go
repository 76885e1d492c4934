package agent_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/tidemark/tidemark/api"
)

// These are the numbers of a balloon's queues.
const (
	inflatingQueue = 0
	reportingQueue = 3
)

// startBalloonedQEMU sets up one queue of the balloon.
func (h host) startBalloonedQEMU(options string, queue uint64) *drivenQEMU {
	const balloonDevice = 5
	cmd, dir := h.qemuCommand("vm")
	cmd.Args = append(cmd.Args, "-device", "virtio-balloon-device"+options)
	return h.drive(cmd, dir, balloonDevice, queue)
}

func (q *drivenQEMU) inflate(address, length int) {
	var numbers []byte
	for at := address; at < address+length; at += page {
		numbers = binary.LittleEndian.AppendUint32(numbers, uint32(at/page))
	}
	q.write(requestAt, numbers)
	q.submit(descriptor{Address: requestAt, Length: uint32(len(numbers))})
	q.awaitAnswer()
}

func (q *drivenQEMU) reportFree(address, length int) {
	q.submit(descriptor{Address: uint64(address), Length: uint32(length), Flags: isWritten})
	q.awaitAnswer()
}

func (q *drivenQEMU) awaitAnswer() {
	q.w.eventually("the device has answered", func() bool { return q.ask("readw %d", usedAt+2) == uint64(q.requests) })
}

func (q *drivenQEMU) wantFreed(address, length int) {
	q.w.Helper()
	for at := address; at < address+length; at += page {
		if q.hasOwnPage(at) {
			q.w.Fatalf("the host has not got the page at %#x back", at)
		}
	}
}

func TestQEMUsBalloonReturnsMemoryToTheHost(t *testing.T) {
	const dataAt, holeAt = 4 * mib, 8 * mib
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	memory := make([]byte, qemuMemory)
	copy(memory[dataAt:holeAt], noise(holeAt-dataAt))
	copy(memory[holeAt+2*mib:], noise(page))
	image := w.push(files{"memory": memory, "disk": noise(mib)})

	h.open("vm", image)
	q := h.startBalloonedQEMU("", inflatingQueue)
	q.write(holeAt-mib, noise(2*mib))
	q.wantCopied(h, 2*mib)
	q.inflate(holeAt-mib/2, mib)
	q.wantFreed(holeAt-mib/2, mib)
	q.wantCopied(h, 0)
	q.kill()
	h.volume("close", "vm", "--discard")

	// A guest with init_on_free zeroes a page when it frees it, and not again before it uses it.
	h.open("vm", image)
	q = h.startBalloonedQEMU(",free-page-reporting=on", reportingQueue)
	q.ask("memset %d %d 0", dataAt, qemuMemory-dataAt)
	q.wantCopied(h, qemuMemory-dataAt)
	for at := dataAt + mib/2; at+mib < qemuMemory; at += mib {
		q.reportFree(at, mib)
	}
	q.wantFreed(holeAt+mib/2, mib)
	q.wantFreed(qemuMemory-3*mib/2, mib)
	q.wantCopied(h, 0)
	w.wantBytes("the pages that the guest has reported", q.memory()[dataAt:], make([]byte, qemuMemory-dataAt))
}

// The guest gives pages up, reads them and writes them again while checkpoints are copying ahead.
func TestABalloonThatRacesWithCheckpointsLosesNoPage(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	h.open("vm", w.pushQEMUFiles())
	q := h.startBalloonedQEMU("", inflatingQueue)
	random := rand.New(rand.NewPCG(*seed, 0))
	somewhere := func() (address, length int) {
		const longest = 64
		return freeAt + page*random.IntN((qemuMemory-freeAt)/page-longest), page * (1 + random.IntN(longest))
	}
	for _, fault := range inRandomOrder(captureFaults, random) {
		t.Log("a checkpoint with", fault)
		raced := make(chan error, 1)
		go func() {
			_, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm"})
			raced <- err
		}()
		for len(raced) == 0 {
			address, length := somewhere()
			q.ask("memset %d %d %d", address, length, random.IntN(256))
			address, length = somewhere()
			q.inflate(address, length)
			q.ask("readb %d", address+random.IntN(length))
		}
		w.check(<-raced)
		q.wantMemoryIn(h.checkpointDespite(fault, &api.CheckpointVolumeRequest{Name: "vm"}, random))
		q.awaitRunning()
	}
}

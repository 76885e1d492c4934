package delay

import (
	"os"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"
)

// An IdleWatch lets one goroutine wait until the process has nothing more urgent to do, which is the nearest that Go has to a low priority.
//
// Go polls its sockets only when a thread has run out of goroutines, or after 10 ms. So a goroutine that waits for a pipe wakes together with
// those of the sockets, Raft's among them, and never ahead of them. It then counts what else can run. A time would not do for that,
// since it also grows when the machine is short of cores for reasons that the process cannot change.
type IdleWatch struct {
	reader   syscall.RawConn // nil if there is no pipe
	writer   *os.File
	runnable [1]metrics.Sample
}

// NewIdleWatch returns a watch, whose pipe is closed when it is collected.
func NewIdleWatch() *IdleWatch {
	w := &IdleWatch{}
	w.runnable[0].Name = "/sched/goroutines/runnable:goroutines"
	if reader, writer, err := os.Pipe(); err == nil {
		w.reader, _ = reader.SyscallConn() // It fails only for a nil file.
		w.writer = writer
	}
	return w
}

// Await returns true once few goroutines wait for a thread, or false if that has not happened within a limit.
func (w *IdleWatch) Await(limit time.Duration) bool {
	const fewForEachThread, betweenLooks = 2, 250 * time.Microsecond
	for began := time.Now(); ; {
		w.awaitPoll()
		metrics.Read(w.runnable[:])
		if w.runnable[0].Value.Uint64() <= uint64(fewForEachThread*runtime.GOMAXPROCS(0)) {
			return true
		}
		if time.Since(began) >= limit {
			return false
		}
		time.Sleep(betweenLooks) // A thread polls before it takes work from another, so it would otherwise do nothing but look.
	}
}

// awaitPoll writes to the pipe only once its wait has been prepared, so that the byte ends that wait.
func (w *IdleWatch) awaitPoll() {
	if w.reader == nil {
		runtime.Gosched()
		return
	}
	var signal [1]byte
	written := false
	_ = w.reader.Read(func(fd uintptr) (done bool) { // After an error the caller only looks sooner.
		if written {
			_, _ = syscall.Read(int(fd), signal[:])
			return true
		}
		written = true
		_, err := w.writer.Write(signal[:])
		return err != nil
	})
}

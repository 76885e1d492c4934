package vmm

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// startPollInterval returns how long to wait for a QEMU before the next look. Many that start at once are slow, and must not lose their cores to those looks.
func startPollInterval(began time.Time) time.Duration {
	return min(max(2*time.Millisecond, time.Since(began)/16), 50*time.Millisecond)
}

// HasThreads is IsAlive for a process that may be about to run another program, as `volume qemu` is. Its first
// thread is then a zombie for a moment, while another takes its place. It is false for the zero Process.
func (p Process) HasThreads() bool {
	if p == (Process{}) {
		return false
	}
	for range 2 { // A look at a thread that is just being replaced finds no others.
		process, err := procfs.NewProc(p.PID)
		var stat procfs.ProcStat
		if err == nil {
			stat, err = process.Stat()
		}
		if err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ESRCH) {
			return true
		}
		isDead := stat.State == "Z" || stat.State == "X"
		if err == nil && stat.Starttime == p.StartTime && (!isDead || stat.NumThreads > 1) {
			return true
		}
	}
	return false
}

// AwaitQEMU waits until a QEMU that has just been started listens, and has loaded any saved VM.
func AwaitQEMU(ctx context.Context, socket string) error {
	began := time.Now()
	monitor, err := qmp.Dial(ctx, socket)
	for errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ECONNREFUSED) || errors.Is(err, unix.EAGAIN) {
		if !clock.Sleep(ctx, startPollInterval(began)) {
			return ctx.Err()
		}
		monitor, err = qmp.Dial(ctx, socket)
	}
	if err != nil {
		return err
	}
	defer monitor.Close()
	defer context.AfterFunc(ctx, monitor.Close)()
	for {
		status, err := monitor.Status()
		if err != nil || status != "inmigrate" {
			return err
		}
		if !clock.Sleep(ctx, startPollInterval(began)) {
			return ctx.Err()
		}
	}
}

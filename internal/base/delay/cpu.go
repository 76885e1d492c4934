package delay

import (
	"syscall"
	"time"
)

// A CPUMeter measures how much this process uses of some cores.
type CPUMeter struct {
	cores int
	read  time.Time
	used  time.Duration
}

// NewCPUMeter starts to measure.
func NewCPUMeter(cores int) *CPUMeter {
	m := &CPUMeter{cores: cores}
	m.Read(time.Now())
	return m
}

// Read returns the share that was used since the last Read.
func (m *CPUMeter) Read(now time.Time) float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for invalid arguments
	used := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	share := (used - m.used).Seconds() / now.Sub(m.read).Seconds() / float64(m.cores)
	m.read = now
	m.used = used
	return share
}

// Package cores says how busy the machine is.
package cores

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Read returns the idle and total seconds of the cores on which this process may run. After an error both are zero.
func Read() (idle, total float64) {
	var allowed unix.CPUSet
	err := unix.SchedGetaffinity(0, &allowed)
	if err != nil {
		return 0, 0
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, _ := proc.Stat()
	for number, core := range stat.CPU {
		if allowed.IsSet(int(number)) {
			idle += core.Idle + core.Iowait
			total += core.Idle + core.Iowait + core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Steal
		}
	}
	return idle, total
}

package main

import (
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidemark/tidemark/internal/local"
)

// probeMachine sleeps and then syncs a file, again and again. Stopping it returns the longest delay of
// the two together. If that is long, the machine or its disk held everybody up.
func probeMachine(dir string) (stop func() (time.Duration, error)) {
	const interval = 20 * time.Millisecond
	var longest time.Duration
	stopping := make(chan struct{})
	result := make(chan error)
	probe := func() error {
		file, err := os.CreateTemp(dir, "probe-")
		if err != nil {
			return err
		}
		defer file.Close()
		for {
			due := time.Now().Add(interval)
			select {
			case <-stopping:
				return nil
			case <-time.After(interval):
			}
			if _, err := file.WriteAt([]byte{1}, 0); err != nil {
				return err
			}
			if err := file.Sync(); err != nil {
				return err
			}
			longest = max(longest, time.Since(due))
		}
	}
	go func() { result <- probe() }()
	return func() (time.Duration, error) {
		close(stopping)
		err := <-result
		return longest, err
	}
}

// cpuSeconds returns the time that some processes have run for. One that cannot be read counts as 0.
func cpuSeconds(processes []*local.Process) (seconds float64) {
	for _, p := range processes {
		if proc, err := procfs.NewProc(p.PID()); err == nil {
			stat, _ := proc.Stat()
			seconds += stat.CPUTime()
		}
	}
	return seconds
}

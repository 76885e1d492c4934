package agent

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// setNice gives every thread of this process a nice value. A VM that faults waits for the
// agent, so on a busy host the agent must not wait its turn behind all the VMs that are running.
func setNice(nice int) error {
	// Linux keeps a nice value for each thread. A new thread inherits it, but may be started by a
	// thread that we have not changed yet. So we repeat until a pass finds no new thread.
	done := map[string]bool{}
	for before := -1; before != len(done); {
		before = len(done)
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name()) // the directory has only numbers
			err = unix.Setpriority(unix.PRIO_PROCESS, id, nice)
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			done[thread.Name()] = true
		}
	}
	return nil
}

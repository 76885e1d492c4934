package isolated

import (
	"fmt"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// maxIdleThreads bounds the threads that wait for the next call of Do.
const maxIdleThreads = 16

var (
	jobs        = make(chan func())
	idleThreads atomic.Int32
)

// Do calls work on an isolated thread that has none of the process's descriptors, and returns its error.
// Each call gets a thread to itself, so one that waits for the store delays no other.
func Do(work func() error) error {
	done := make(chan error, 1)
	job := func() { done <- work() }
	select {
	case jobs <- job:
	default:
		if err := Start(func() { takeJobs(job) }); err != nil {
			return fmt.Errorf("starting a thread: %w", err)
		}
	}
	return <-done
}

func takeJobs(job func()) {
	for {
		job()
		idle := idleThreads.Add(1)
		if idle > maxIdleThreads {
			idleThreads.Add(-1)
			return
		}
		job = <-jobs
		idleThreads.Add(-1)
	}
}

// An Owner is the only thread of its process that has some descriptor. It is for a file whose
// closing may wait for the mount too, and so must not be left to a dying server's other threads.
type Owner struct {
	fd   int
	jobs chan func()
}

// Own moves a descriptor to a new Owner, where it keeps its number. After an error the descriptor is closed.
func Own(fd int) (*Owner, error) {
	defer unix.Close(fd)
	o := &Owner{fd: fd, jobs: make(chan func())}
	if err := Start(o.run, fd); err != nil {
		return nil, fmt.Errorf("starting a thread: %w", err)
	}
	return o, nil
}

func (o *Owner) run() {
	for job := range o.jobs {
		job()
	}
}

// Do calls work on the Owner's thread, and returns its error.
func (o *Owner) Do(work func() error) error {
	done := make(chan error, 1)
	o.jobs <- func() { done <- work() }
	return <-done
}

// Close returns once the descriptor is closed, and ends the thread.
func (o *Owner) Close() {
	_ = o.Do(func() error { return unix.Close(o.fd) }) // it is closed in any case
	close(o.jobs)
}

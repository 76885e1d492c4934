package firecracker

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
)

// Before it saves an Async drive, Firecracker waits for the drive's io_uring. Before 1.19.0 a signal ends that wait, and
// the state then has requests that no resumed guest would ever see completed.

// drainTries is how often a VM is saved in one pause. Firecracker waits again each time.
const drainTries = 3

var errUndrained = errors.New("signals keep ending Firecracker's wait for the requests of an Async drive, so its state would lack them; try again")

// untilDrained repeats a capture that fails with errUndrained.
func untilDrained(capture func() error) (err error) {
	for range drainTries {
		if err = capture(); !errors.Is(err, errUndrained) {
			break
		}
	}
	return err
}

// checkDrained returns errUndrained unless Firecracker has collected the result of every request that it has submitted.
// While its VM is paused, it collects them only for a snapshot. So a request that has ended since then still shows.
func checkDrained(pid int) error {
	descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	if err != nil {
		return err
	}
	for _, descriptor := range descriptors {
		target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%s", pid, descriptor.Name())) // a connection may just have been closed
		if target != "anon_inode:[io_uring]" {
			continue
		}
		ring, err := describeRing(fmt.Sprintf("/proc/%d/fdinfo/%s", pid, descriptor.Name()))
		if err != nil {
			return err
		}
		// Linux shows neither counter before 5.16.
		if ring["SqTail"] != ring["CqHead"] {
			return errUndrained
		}
	}
	return nil
}

// describeRing returns the fields of a ring's fdinfo. It waits while the kernel leaves them out because the ring is locked.
func describeRing(path string) (map[string]string, error) {
	for deadline := time.Now().Add(settleTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		fields := map[string]string{}
		for line := range strings.Lines(string(text)) {
			name, value, _ := strings.Cut(line, ":")
			fields[name] = strings.TrimSpace(value)
		}
		if fields["UserFiles"] != "" {
			return fields, nil
		}
	}
	return nil, fmt.Errorf("%s does not say whether the requests of an Async drive have ended; try again", path)
}

// Refresh gives a Linux guest fresh randomness and the right time, after it has been resumed or
// forked. It runs in the guest, as root. docs/how-to/forks.md says how to use it.
//
// Its input is one line from the host, with the seconds since 1970 and a secret seed.
package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	minSeedBytes = 32
	maxLineBytes = 4096
)

func main() {
	err := refresh(os.Stdin)
	if err != nil {
		fmt.Fprintln(os.Stderr, "refresh:", err)
		os.Exit(1)
	}
}

func refresh(input io.Reader) error {
	now, seed, err := parse(input)
	if err != nil {
		return err
	}
	err = unix.ClockSettime(unix.CLOCK_REALTIME, &now)
	if err != nil {
		return fmt.Errorf("setting the clock, which needs root: %w", err)
	}
	err = reseed(seed)
	if err != nil {
		return fmt.Errorf("reseeding the kernel, which needs root and Linux 4.17: %w", err)
	}
	return nil
}

// parse never quotes its input in an error, because the seed is secret.
func parse(input io.Reader) (now unix.Timespec, seed string, err error) {
	line, err := bufio.NewReader(io.LimitReader(input, maxLineBytes)).ReadString('\n')
	if err != nil && err != io.EOF {
		return now, "", err
	}
	seconds, seed, _ := strings.Cut(strings.TrimSpace(line), " ")
	sinceEpoch, err := time.ParseDuration(seconds + "s")
	if err != nil || sinceEpoch <= 0 {
		return now, "", fmt.Errorf("the input must begin with the host's time, as from date +%%s.%%N")
	}
	if len(seed) < minSeedBytes {
		return now, "", fmt.Errorf("the time must be followed by a space, and a random seed of at least %d bytes", minSeedBytes)
	}
	return unix.NsecToTimespec(sinceEpoch.Nanoseconds()), seed, nil
}

// reseed makes every later random byte depend on the seed. A write alone only adds the seed to a
// pool, which the kernel may not use for minutes.
func reseed(seed string) error {
	device, err := os.OpenFile("/dev/urandom", os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer device.Close()
	_, err = device.WriteString(seed)
	if err != nil {
		return err
	}
	// Older kernels take from the pool only as much as has been credited to it.
	err = unix.IoctlSetPointerInt(int(device.Fd()), unix.RNDADDTOENTCNT, 8*minSeedBytes)
	if err != nil {
		return err
	}
	return unix.IoctlSetInt(int(device.Fd()), unix.RNDRESEEDCRNG, 0)
}

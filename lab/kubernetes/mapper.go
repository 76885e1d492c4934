package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// keepReading maps a file as a VMM would, and faults it in from the agent again and again. It prints how long each
// round took. It crashes if the mount ends, and fails if the bytes change.
func keepReading(path string) error {
	want, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, len(want), unix.PROT_READ, unix.MAP_PRIVATE)
	if err != nil {
		return err
	}
	for ; ; time.Sleep(500 * time.Millisecond) {
		began := time.Now()
		if err := errors.Join(unix.Madvise(memory, unix.MADV_DONTNEED), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)); err != nil {
			return err
		}
		if !bytes.Equal(memory, want) {
			return errors.New("the memory has changed")
		}
		fmt.Println(time.Since(began).Milliseconds(), "ms")
	}
}

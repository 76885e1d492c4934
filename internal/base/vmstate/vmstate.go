// Package vmstate recognises the state of a saved VM by its content, whatever its file is called.
//
// A guest has its disks cached in its memory, so it corrupts a disk that has changed while it slept. The agent,
// push and restore all use this package to refuse such a pair.
package vmstate

import (
	"bytes"
	"fmt"
	"io"
)

// A File is one of those that are saved together.
type File struct {
	Name string
	Size int64
	// ReadStart fills p from the start of the file. It may return io.EOF. It is nil if the file is not to be looked into.
	ReadStart func(p []byte) error
}

const (
	// imageUnit divides the sizes of memory and of most disks. A guest writes those, so it could forge a mark there.
	imageUnit = 1 << 20
	// markWithin is how near to the start of a state its mark is.
	markWithin = 32
)

// formats has the mark of each VMM's state, and how many files it takes to have that state, its memory and a disk.
var formats = []struct {
	mark  string
	files int
}{
	{"\x00\x00\x64\x86\x84\x19\x10\x07", 3}, // Firecracker on x86
	{"\x00\x00\xaa\xaa\x84\x19\x10\x07", 3}, // Firecracker on Arm
	{"QEVM\x00\x00\x00\x03", 2},             // QEMU, whose stream may include the memory
	{`{"snapshots":`, 3},                    // Cloud Hypervisor
}

// Find returns the name of a file that a known VMM has written as a VM's state, if the others could be
// that VM's memory and disk. It returns "" if there is none.
func Find(files []File) (string, error) {
	if len(files) < 2 {
		return "", nil
	}
	for _, file := range files {
		if file.ReadStart == nil || file.Size%imageUnit == 0 {
			continue
		}
		start := make([]byte, min(file.Size, markWithin))
		if err := file.ReadStart(start); err != nil && err != io.EOF {
			return "", fmt.Errorf("checking whether %s is the state of a VM: %w", file.Name, err)
		}
		for _, format := range formats {
			if len(files) >= format.files && bytes.Contains(start, []byte(format.mark)) {
				return file.Name, nil
			}
		}
	}
	return "", nil
}

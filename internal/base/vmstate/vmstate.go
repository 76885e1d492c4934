// Package vmstate finds the state of a saved VM by its content, whatever its file is called.
//
// A guest has its disks cached in its memory, so it corrupts a disk that has changed while it slept. The agent,
// push and restore all use this package to refuse such a pair.
package vmstate

import (
	"fmt"
	"io"
	"slices"
)

// A File is one of those that are saved together.
type File struct {
	Name string
	Size int64
	// ReadStart fills p from the start of the file. It may return io.EOF.
	ReadStart func(p []byte) error
	// Fresh says that the file is known to match the disks, so that it matters only as a sign of a VM.
	Fresh bool
	// Changed says that the file may be newer than the others.
	Changed bool
	// OtherVersion, if set, is the file on the other side of its change. A change can wipe out a disk's mark, or make it.
	OtherVersion *File
}

// imageUnit divides the sizes of memory and of most disks. A guest writes those, so it could forge a mark there.
const imageUnit = 1 << 20

// Find returns the name of a file that may be a VM's state, or "".
//
// It fails safe: a state may be packed or encrypted in any way. So beside a guest's disk, every file that is not known
// to be something else counts as soon as another file has changed.
func Find(files []File) (string, error) {
	marked, suspects, err := search(files)
	if marked != "" || err != nil {
		return marked, err
	}
	outdated := slices.IndexFunc(suspects, func(name string) bool {
		return slices.ContainsFunc(files, func(other File) bool { return other.Changed && other.Name != name })
	})
	if outdated < 0 {
		return "", nil
	}
	if found, err := hasDisk(files); !found {
		return "", err
	}
	return suspects[outdated], nil
}

func hasDisk(files []File) (bool, error) {
	versions := slices.Clone(files)
	for _, file := range files {
		if file.OtherVersion != nil {
			versions = append(versions, *file.OtherVersion)
		}
	}
	for _, file := range versions {
		if found, err := file.format(); err != nil || found.kind == disk {
			return err == nil, err
		}
	}
	return false, nil
}

// FindMarked returns the name of a file that a known VMM has written as a VM's state, if the others could be
// that VM's memory and disk. It returns "" if there is none.
func FindMarked(files []File) (string, error) {
	marked, _, err := search(files)
	return marked, err
}

// search returns a file with a VMM's mark, or else all those of no known format.
func search(files []File) (marked string, suspects []string, err error) {
	if len(files) < 2 {
		return "", nil, nil
	}
	for _, file := range files {
		if file.Fresh || file.Size%imageUnit == 0 {
			continue
		}
		found, err := file.format()
		switch {
		case err != nil:
			return "", nil, err
		case found.kind == state && len(files) >= found.files:
			return file.Name, nil, nil
		case found.kind == unknown:
			suspects = append(suspects, file.Name)
		}
	}
	return "", suspects, nil
}

// A Verdict is what a file's content says about it.
type Verdict int

// The verdicts of Judge.
const (
	Unsure  Verdict = iota // it may be data, or a state that is packed or encrypted
	IsState                // a known VMM has written it
	IsData                 // it is text, or of another known format
)

// Judge says whether one file is a VM's state, whatever lies beside it.
func (f File) Judge() (Verdict, error) {
	found, err := f.format()
	switch {
	case err != nil, found.kind == unknown, found.isCommon:
		return Unsure, err
	case found.kind == state:
		return IsState, nil
	}
	return IsData, nil
}

func (f File) format() (format, error) {
	// The first length suffices for most files. The second has every mark, and a whole block of zstd.
	const short, long = 4 << 10, 132 << 10
	for _, length := range []int64{short, long} {
		start := make([]byte, min(f.Size, length))
		if err := f.ReadStart(start); err != nil && err != io.EOF {
			return format{}, fmt.Errorf("checking whether %s belongs to a saved VM: %w", f.Name, err)
		}
		found := formatOf(unpacked(start))
		// Packed or encrypted bytes have a mark of two bytes now and then, but a disk is made of sectors.
		isChance := len(found.mark) == 2 && f.Size%512 != 0
		if found.kind != unknown && !isChance {
			return found, nil
		}
		if length == long && isBlank(start) {
			return format{kind: harmless}, nil
		}
	}
	return format{}, nil
}

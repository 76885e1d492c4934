package vmm

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// QEMU's balloon punches a hole in the memory file, and frees the VM's own pages only if that has succeeded. The
// file is read-only, so the opener answers that call instead. journal/balloons.md has the other options.
//
// A freed page then has the file's bytes again, and those need not be zeros. That is harmless for a page that was in
// the balloon. But a guest with init_on_free also reports its free pages, and relies on those staying zeros.

// A Balloon says which pages a QEMU may give back to the host.
type Balloon string

const (
	// NoBalloon is for a VM that has none.
	NoBalloon Balloon = ""
	// FreesAnyPage is for a guest that relies on no bytes of the pages that it gives up.
	FreesAnyPage Balloon = "any"
	// FreesOverHoles frees only the pages that will read as zeros.
	FreesOverHoles Balloon = "holes"
)

// balloonIn returns the Balloon for some arguments of QEMU.
func balloonIn(arguments []string) Balloon {
	switch {
	case !mentions(arguments, "virtio-balloon"):
		return NoBalloon
	case mentions(arguments, "free-page-reporting"), mentions(arguments, "-readconfig"):
		return FreesOverHoles
	}
	return FreesAnyPage
}

// memoryFD is the descriptor of the memory file in a QEMU with a balloon. Since that is fixed, the
// filter can leave the holes of disks alone. It is just below the usual limit on descriptors.
const memoryFD = 1000

// punchingMemory matches the call with which QEMU begins to free some pages.
var punchingMemory = rule{
	{offset: syscallNumber, value: unix.SYS_FALLOCATE},
	{offset: firstArgument, value: memoryFD},
	{offset: secondArgument, value: unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE},
}

// answerPunch lets a call succeed without doing anything, if QEMU may go on to free those pages.
// Otherwise the kernel carries the call out, and refuses it if it is for the memory file.
func (o *opener) answerPunch(call seccompNotification) seccompResponse {
	file, _, err := identifyFile(fmt.Sprintf("/proc/%d/fd/%d", call.pid, memoryFD))
	isMemory := err == nil && file == o.id
	if !isMemory || !o.mayFree(int64(call.arguments[2]), int64(call.arguments[3])) {
		return call.passOn()
	}
	return seccompResponse{id: call.id}
}

func (o *opener) mayFree(offset, length int64) bool {
	if o.balloon == FreesAnyPage {
		return true
	}
	data, err := unix.Seek(o.fd, offset, unix.SEEK_DATA)
	if err != nil {
		return err == unix.ENXIO // there is no more data
	}
	return data >= offset+length
}

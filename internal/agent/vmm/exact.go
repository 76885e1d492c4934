package vmm

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/tidemark/tidemark/internal/agent/isolated"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// At a fault, the kernel also maps up to 15 neighbours of the page, and TouchedPages cannot tell them from pages that
// the VM has used. It maps no neighbours where a Userfaultfd is registered. So the functions in this
// file register one when a VM is resumed, as its first capture would do later. They protect no page.

// TrackFromStart starts a QEMU's Tracker, and leaves any other program alone. It must not overlap with a capture.
func TrackFromStart(ctx context.Context, v *volume.Volume, pid int, files Files, trackers *Trackers) error {
	program, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))
	if err != nil || !strings.HasPrefix(filepath.Base(program), "qemu") {
		return err
	}
	if err := checkLastingPins(pid); err != nil {
		return err
	}
	process, err := Identify(pid)
	if err != nil {
		return err
	}
	m, err := findMapping(pid, files)
	if err != nil {
		return err
	}
	defer m.close()
	return trackers.Use(v, fmt.Sprint(process),
		func() (*Tracker, error) { return trackQEMU(ctx, m, files) },
		func(*Tracker) error { return nil })
}

// RegisterFromStart registers a VM's memory with the Userfaultfd that its VMM keeps open.
func RegisterFromStart(pid, theirs int, regions []Region) error {
	userfaultfd, err := CopyUserfaultfd(pid, theirs)
	if err != nil {
		return err
	}
	owner, err := isolated.Own(userfaultfd.fd) // for the reason given at Tracker.owner
	if err != nil {
		return err
	}
	defer owner.Close()
	for _, r := range regions {
		if err := owner.Do(func() error { return userfaultfd.register(r) }); err != nil {
			return err
		}
	}
	return nil
}

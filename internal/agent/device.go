package agent

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/fusedev"
)

// findDevice returns the device number of the agent's mount, without looking at the mount itself.
//
// It keeps the number for later servers. An agent that is stopping unmounts its own copy of the
// mount, and goes on serving the VMs that have one in another namespace.
func (a *agent) findDevice(mountID string) (uint64, error) {
	path := filepath.Join(a.State, "device")
	note, _ := os.ReadFile(path) // without it, we read the table of mounts
	number, isOfThisMount := strings.CutSuffix(string(note), " "+mountID)
	if isOfThisMount {
		return strconv.ParseUint(number, 10, 64)
	}
	device, err := deviceAt(a.Mount)
	if err == nil {
		// The ID comes last, so a note that is only half written matches no mount.
		_ = os.WriteFile(path, fmt.Appendf(nil, "%d %s", device, mountID), 0o600)
	}
	return device, err
}

func deviceAt(path string) (uint64, error) {
	mounts, err := procfs.GetMounts()
	if err != nil {
		return 0, err
	}
	for _, mount := range slices.Backward(mounts) {
		if mount.FSType == fusedev.Type && strings.ReplaceAll(mount.MountPoint, `\040`, " ") == path {
			var major, minor uint32
			_, err = fmt.Sscanf(mount.MajorMinorVer, "%d:%d", &major, &minor)
			return unix.Mkdev(major, minor), err
		}
	}
	return 0, fmt.Errorf("%s is not mounted", path)
}

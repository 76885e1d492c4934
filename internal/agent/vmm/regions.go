package vmm

import (
	"bytes"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// MappedRegions returns where a process maps the memory file, all of which it must still map.
func MappedRegions(pid int, files Files) ([]Region, error) {
	areas, err := privateAreas(pid, files)
	var regions []Region
	for _, area := range areas {
		regions = append(regions, Region{Offset: area.Offset, Address: int64(area.StartAddr), Size: int64(area.EndAddr - area.StartAddr)})
	}
	return regions, err
}

// RegionBeingWritten returns all that a thread has passed to the call of write in which it is waiting for us.
// Its first bytes are head, and go to some offset of the memory file.
func RegionBeingWritten(thread int, head []byte, offset int64) (Region, error) {
	call, err := awaitSystemCall(thread)
	if err != nil {
		return Region{}, err
	}
	region := Region{Offset: offset}
	var number, descriptor int
	_, err = fmt.Sscan(string(call), &number, &descriptor, &region.Address, &region.Size)
	if err != nil || number != unix.SYS_WRITE {
		return Region{}, fmt.Errorf("thread %d is not in a call of write, but says %q", thread, call)
	}
	found := make([]byte, len(head))
	if _, err := (processReader{thread, region.Address}).ReadAt(found, 0); err != nil {
		return Region{}, err
	}
	if !bytes.Equal(found, head) {
		return Region{}, fmt.Errorf("thread %d is writing other bytes than those at %#x", thread, region.Address)
	}
	return region, nil
}

// awaitSystemCall returns the number and the arguments of a thread's system call. The kernel shows those only once it sleeps.
func awaitSystemCall(thread int) ([]byte, error) {
	const longest, interval = 10 * time.Second, 50 * time.Microsecond
	for began := time.Now(); ; time.Sleep(interval) {
		call, err := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", thread))
		if !bytes.HasPrefix(call, []byte("running")) || time.Since(began) > longest {
			return call, err
		}
	}
}

package vmm

import (
	"fmt"

	"github.com/prometheus/procfs"
)

// registerAreas registers all of the VM's memory, and notes which of it is anonymous. Firecracker's balloon puts
// new, anonymous areas in the place of others. Those are not registered, so the note is right for as long as a
// survey finds every area registered.
func (t *Tracker) registerAreas() error {
	for _, region := range t.regions {
		if err := t.owner.Do(func() error { return t.userfaultfd.register(region) }); err != nil {
			return err
		}
	}
	process, err := procfs.NewProc(t.pid)
	if err != nil {
		return err
	}
	areas, err := process.ProcMaps()
	if err != nil {
		return err
	}
	t.anonymous = newPageSet(t.files.MemorySize)
	for _, region := range t.regions {
		for _, area := range areas {
			if err := t.noteArea(region, area); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *Tracker) noteArea(region Region, area *procfs.ProcMap) error {
	start := max(int64(area.StartAddr), region.Address)
	end := min(int64(area.EndAddr), region.Address+region.Size)
	switch {
	case start >= end:
	case area.Perms.Shared:
		return fmt.Errorf("process %d shares its VM's memory at %#x", t.pid, start)
	case area.Inode == 0:
		t.anonymous.add(region.offsetOf(start), end-start)
	case !t.files.isMemory(area) || area.Offset != region.offsetOf(int64(area.StartAddr)):
		return fmt.Errorf("process %d maps something else than its VM's memory at %#x", t.pid, start)
	}
	return nil
}

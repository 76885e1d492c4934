package vmm

import (
	"context"
	"slices"
)

// stoppedByDisk is the status of a VM that QEMU has stopped because a request to its disk failed. By default it does
// that only for ENOSPC. The request is part of the VM's state, and is made again when the VM is resumed.
const stoppedByDisk = "io-error"

// ResumeAfterNoSpace lets a VM go on that QEMU has stopped for lack of room, and leaves any other as it is.
// check is as in QEMUOptions. It must not overlap a capture.
func ResumeAfterNoSpace(ctx context.Context, socket string, check func(ctx context.Context, pid int) error) error {
	monitor, err := dialMonitor(ctx, socket)
	if err != nil {
		return err
	}
	defer monitor.Close()
	defer context.AfterFunc(ctx, monitor.Close)()
	if status, err := monitor.Status(); err != nil || status != stoppedByDisk {
		return err
	}
	if _, err := checkedPID(ctx, monitor, check); err != nil {
		return err
	}
	type disk struct {
		Status string `json:"io-status"`
	}
	var disks []disk
	if err := monitor.Run("query-block", nil, &disks); err != nil || !slices.Contains(disks, disk{"nospace"}) {
		return err
	}
	return monitor.Run("cont", nil, nil)
}

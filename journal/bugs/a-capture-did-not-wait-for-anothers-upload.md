# A capture did not wait for another VM's upload

- **Status:** fixed in part; the rest is `capture-fails-beside-a-long-upload`
- **Found by:** `TestVMsThatOutgrowTheStateDiskAreSavedAtOnce`, which failed once on a busy machine.
- **Tests:** `TestACaptureWaitsForTheRoomThatAnotherVMsUploadHas` and, for the rest, `TestACaptureOutwaitsALongUploadOfAnotherVM` in `internal/agent`
- **Cost:** A write of a capture that would have failed at once can wait for 15 s, and its VM may be paused meanwhile.

## How it showed

Three VMs were saved at once on a disk that held none of them. The third began late, offloaded 36 KiB, and got `ENOSPC`.

## Cause

A capture with too little to offload waited only for another volume's offload. The other two had finished capturing, and had all the room until their uploads ended.

## Fix

It also waits while another volume that has enough memory to offload is being captured or uploaded, and for the freeing of its files.
Two captures that have too little do not wait for each other. The limit is that of an offload's trial, so an outage of the store pauses a VM no longer than it does there.

An upload that takes longer still fails the capture. So can one that ends just before the first refusal, while its files are being freed.

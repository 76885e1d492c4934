# A spent budget froze QEMU

- **Status:** fixed
- **Found by:** A model that tested real VMs at cb26539d.
- **Test:** `TestACheckpointFreesAQEMUThatHasSpentItsBudget` in `internal/agent`
- **Cost:** After a refused write or a restart, the next checkpoint connects to QEMU's monitor twice more.

## How it showed

A Linux guest wrote more than its volume's share. QEMU stopped in `io-error`. Checkpoint and suspend refused that state, and `cont` met the same error.

## What caused it

The agent captured only VMs that were running or paused, and only a checkpoint frees a share.

## How it was fixed

Such a VM is captured like a paused one. A volume notes each `ENOSPC`. After its next checkpoint, the agent sends `cont` if QEMU says that a disk has no space. A new server assumes that its predecessor has refused a write.
Resuming only the VMs that the capture found stopped would miss one that stops during the upload.

QEMU saves the failed request with the device. A Linux guest was suspended in the middle of writing 300 MiB and resumed from the snapshot, and its file had the right checksum.

## Limits

QEMU ignores `stop` in `io-error`, so the agent cannot tell that an owner wants such a VM to stay paused. A checkpoint with `--last` leaves it stopped.

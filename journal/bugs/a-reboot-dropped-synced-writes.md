# A reboot dropped writes whose fsync had returned

- **Status:** fixed
- **Tests:** `TestSyncedWritesCanBeSavedAfterAReboot` and `TestARebootedSandboxIsSavedWithoutItsVMAndUnderAnotherName` in `internal/agent`
- **Cost:** An `fsync` flushes the host's disk, twice if it has new blocks. A checkpoint takes one more sync, and a VM's first flushes its disks. After a reboot, a volume with synced writes needs a checkpoint or `--discard`.
- **Found by:** A model that tested cb26539d.

## How it showed

A program wrote to a volume, its `fsync` returned, and the host rebooted. The bytes were still in the state directory, and no command gave them back.

## What caused it

The overlay was never synced, and its checksums were on a tmpfs, so nothing in it could be trusted after a reboot.

## How it was fixed

An `fsync` syncs the data, and then logs which blocks have it. After a reboot the volume is rebuilt from that log, and a checkpoint can save its disks. [Flushed writes](../flushed-writes.md) has the design, its cost and its limits.

# Dirty pages died with the mount, and the next checkpoint was torn

- **Bugs:** dirty-pages
- **Status:** fixed
- **Tests:** `TestACheckpointAfterTheEndOfTheMountIsNotTorn`, `TestAMappingFromBeforeAnUpgradeTearsNoCheckpoint`, `TestAMappingThatEndedBeforeTheMountRefusesNoCheckpoint` in `internal/agent`
- **Cost:** Each open with `O_RDWR` syncs a directory, and after the mount has ended, a volume that had such a file open, as every running VM has, needs one checkpoint with the new `accept_loss`.

## How it showed

A program stored through a shared mapping, and logged that with `write`. Both of the agent's processes were then killed, without systemd. The next agent confirmed a checkpoint that had the log and not the store.

## What caused it

The mount ends with the last process that has its descriptor, and the kernel then drops the pages that it has not written back. Nothing told the next agent that there may have been any.

## How it was fixed

FUSE tells a server of no mapping. But a writable, shared one needs a descriptor that was opened with `O_RDWR`, and the kernel releases that descriptor only after it has written the mapping's pages back.
So the server makes a durable note before it answers such an open, and removes it at the release. A note of an earlier mount refuses the volume's checkpoints, until the file is removed or a checkpoint says `--accept-loss`. The files stay readable.

`--as-is` does not accept the loss, because scripts give that flag with every checkpoint.

A file has at most 64 such notes. Further descriptors share one that is never removed, and so do those that an earlier release may have handed out.

## Limits

The pages cannot be recovered. The refusal is needless for a file that was open but not mapped, and for one whose release had not reached the agent yet.
A mount that ended while an earlier release served it has left no notes.

# Dirty pages died with the mount, and the next checkpoint was torn

- **Bugs:** dirty-pages
- **Status:** fixed
- **Tests:** `TestACheckpointAfterTheEndOfTheMountIsNotTorn`, `TestAMappingFromBeforeAnUpgradeTearsNoCheckpoint`, `TestAMappingThatEndedBeforeTheMountRefusesNoCheckpoint`, `TestOnlyAForcedStopRefusesCheckpoints` in `internal/agent`
- **Cost:** Each open with `O_RDWR` syncs a directory, and after the mount has ended, a volume that had such a file open, as every running VM has, needs one checkpoint with the new `accept_loss`.
- **Found by:** The reviewer of an earlier fix.

## How it showed

A program stored through a shared mapping, and logged that with `write`. Both of the agent's processes were then killed, without systemd. The next agent confirmed a checkpoint that had the log and not the store.

## What caused it

The mount ends with the last process that has its descriptor, and the kernel then drops the pages that it has not written back. Nothing told the next agent that there may have been any.

## How it was fixed

FUSE tells a server of no mapping. But a writable, shared one needs a descriptor that was opened with `O_RDWR`, and the kernel releases that descriptor only after it has written the mapping's pages back.
So the server makes a durable note before it answers such an open, and removes it at the release. A note of an earlier mount refuses the volume's checkpoints, until the file is removed or a checkpoint says `--accept-loss`. The files stay readable.

`--as-is` does not accept the loss, because scripts give that flag with every checkpoint.

A file has at most 64 such notes. Further descriptors share one that is never removed, and so do those that an earlier release may have handed out. A link says that the mount has no such descriptors, and every earlier release removes that link when it starts.

If the supervisor's own unmount ends the connection, no file was open. It records that, and the next server drops that mount's notes.

## Limits

The pages cannot be recovered. The refusal is needless for a file that was open but not mapped, and for one whose release had not reached the agent when the mount ended in another way.
A mount that ended while an earlier release served it has left no notes, and looks like one that was stopped cleanly. Its volumes are taken as that release has left them.

## Review

A second engineer saw the two tests of the refusal fail without it. A downgrade and a second upgrade hid a mapping, so that a torn checkpoint was confirmed, and a note that outlasted a clean stop refused a whole volume. Both were shown by leaving the files that those events leave, and are fixed.
The promise check's excuse for this refusal was removed, because no configuration can reach it.

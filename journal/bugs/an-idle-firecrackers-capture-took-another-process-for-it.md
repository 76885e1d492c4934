# An idle Firecracker's capture took another process for it

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAnIdleFirecrackerGetsNoMemoryThatIsWrittenDuringItsCapture` in `internal/agent`
- **Cost:** None.
- **Found by:** the reviewer of the fix for [a capture that trusted memory that was not its VM's](a-capture-trusted-memory-that-was-not-its-vms.md)

## How it showed

A VM had changed no page since its last checkpoint, and another process wrote to `memory.diff` during its next capture. The checkpoint was confirmed with those bytes in its memory.

## What caused it

A capture is refused if two processes have written to the diff. The diff of an idle VM has no page, so the other process was the only writer.

## How it was fixed

A capture that asks for a diff counts Firecracker as a writer from the start (`Watch.ExpectWriter`). A full snapshot always writes, and needs no such step.

The test, which has a stand-in for Firecracker, was seen to fail without the fix.

# A checkpoint's two moments: captured, and durable

## The problem

An agent or a search takes a checkpoint at each step. The VM ran again after a fifth of the call, but its caller was not told. One who called from a thread
and went on at once found the next step in all ten checkpoints. While the bucket was away, no step could be taken at all.

## The choices

| Question | Chosen | Not chosen |
|---|---|---|
| The call | `CaptureVolume`, and `AwaitCapture` with the same token | A field of `CheckpointVolume`, whose repeat would be the wait. But a repeat after a failure takes the files again, with later writes. |
| What survives | A kill of the agent. The capture is a frozen generation, which does already, and a small file says what to make of it. | A reboot. That needs the memory synced, which takes as long as the upload. |
| Where it is recorded | A file for each capture | The volume's record, whose lock an upload holds. Or one list, which a full disk could not shorten. |
| An outage | The capture waits for as long as it lasts | A deadline |
| A refusal, such as a quota's | Final for that capture. The next checkpoint has its changes. | Waiting for it to pass, which would block the checkpoint that could mend it |
| A caller who never waits | Its next capture fails, once, as `fsync` does | A field in the reply, which nobody would read. Or waiting for the bucket after a failure. |
| Too many waiting | The call waits for the oldest | A refusal, which each caller would turn into that wait |

## What must hold

- **A capture's file goes before its generation is folded.** A failed checkpoint's generation takes in the later ones that fail. A restart would otherwise publish those under the first one's token. Removing a file works on a full disk.
- **A generation with no changes has no directory.** A restart makes it again from the capture's file, and so does not use its number twice.
- **The receipt comes before the file goes,** and a wait looks at them in the other order. So it never misses both.
- **A file from another boot counts for nothing.** What a reboot leaves of a disk may be from after the capture.

`TestCapturesEqualByteArraysThroughEverything` kills the process at any step, and fills its disk. `TestRandomWorkWithCaptures` kills real agents and nodes. Both compare each capture's snapshot with the bytes of its moment.

## Through an outage

Four sandboxes with no VMs each took 256 captures of 64 KiB, four a second, while the bucket refused every request. The agent's server was killed halfway. A capture took 3 ms at first, and 6 ms at the end, at the median.
Once the bucket was back, all 1,024 were durable after 20 s, in order, and the sixteen that were restored had their own bytes. That is one run, on four cores of a busy machine.

At a step each second, that bound of 256 lasted four minutes. [It is now 4,096](an-hour-without-the-bucket.md).
[A real guest's times](durable-sooner.md#a-turn-of-a-real-guest) are with the checkpoint's.

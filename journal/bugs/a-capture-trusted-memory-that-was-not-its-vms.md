# A capture trusted memory that was not its VM's

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAFirecrackerThatWasLoadedElsewhereIsSavedWhole`, `TestAFirecrackerGetsNoMemoryThatAnotherProcessWrote`, `TestAFirecrackerGetsNoMemoryThatIsWrittenDuringItsCapture`, `TestQEMUGetsNoMemoryThatAnotherProcessWrote`, `TestAFirecrackerThatIsSavedInTwoVolumesIsWholeInBoth` in `internal/agent`
- **Cost:** Each checkpoint of a Firecracker that has booted is a full snapshot, which pauses it for longer and needs room for all its memory, and after another process has written to `memory.diff`, either VMM's next checkpoint takes all pages.
- **Found by:** The reviewer of an earlier fix.

## How it showed

A Firecracker was loaded from files outside a new volume. Its confirmed checkpoint had zeros for every page that it had not written since. And whatever another process or an earlier Firecracker had written to `memory.diff` appeared in the memory of the next checkpoint, of Firecracker and of QEMU alike.

## What caused it

A capture saves only the pages that its VM has changed. The agent took a Firecracker that mapped none of its files for one that had booted with zeros, and it did not notice other writers of the volume's memory.

## How it was fixed

One note for each volume says whose memory it has. Every write to `memory.diff` first makes that unknown, and each capture puts its own VM there. A capture that finds anybody else takes all pages. A Firecracker's snapshot is a diff only if it maps the volume's memory.

A checkpoint of the same Firecracker into another volume clears its record of dirty pages too, as does a snapshot that its owner takes. [One fix](a-snapshot-by-firecrackers-owner-takes-its-dirty-pages.md) covers both.

## Review

A second engineer had another process write to `memory.diff` during a capture, and that broke the fix: the checkpoint of either VMM was confirmed with those bytes, and a Firecracker's later ones had them too, since its capture had put its own name in the note.
Such a capture is now refused, and the next takes all pages. QEMU's capture looks at the note again when it has frozen the volume, and a Firecracker's counts the processes that have written. Both tests were seen to fail without that.
Two processes that are both hidden from the agent, in another PID namespace, count as one. Changes of VMM, failed captures and restarts of the server held, by reading.

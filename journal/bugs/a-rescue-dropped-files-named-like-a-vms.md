# A rescue dropped data files that were named like a VM's

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestARescueKeepsDataFilesThatAreNamedLikeAVMs` in `internal/agent`
- **Cost:** One field in the listing of a volume.

## How it showed

A sandbox with no VM created and synced the files `memory` and `state`. After a reboot, the example scheduler's `sweep` saved the first as zeros, left out the second, and discarded the volume.

## Cause

The example chose `no_vm` whenever a file was called `memory`. The agent knew better, but said so only in the text of its advice.

## Fix

The agent lists what it advises as `keeps_state`, and the example follows it.
Trying `as_is` first was not built, because it would keep an outdated VM beside newer disks.

The advice itself was still a guess, which is [another bug](a-rescue-guessed-from-names.md).

# A rescue dropped data files that were named like a VM's

- **Status:** fixed in part
- **Found by:** A tester (a model).
- **Tests:** `TestARescueKeepsDataFilesThatAreNamedLikeAVMs`, `TestARescueKeepsADataFileCalledStateBesideAMemoryFile` in `internal/agent`
- **Cost:** One field in the listing of a volume.

## How it showed

A sandbox with no VM created and synced the files `memory` and `state`. After a reboot, the example scheduler's `sweep` saved the first as zeros, left out the second, and discarded the volume.

## Cause

The example chose `no_vm` whenever a file was called `memory`. The agent knew better, but said so only in the text of its advice.

## Fix

The agent lists what it advises as `keeps_state`, and the example follows it.
Trying `as_is` first was not built, because it would keep an outdated VM beside newer disks.

## What is left

Beside a mapped memory file, a data file called `state` is still dropped, and the agent refuses `--as-is`. No fix was tried.
The system lacks a fact: whether a VMM wrote that file. Keeping it under another name would need no such fact.

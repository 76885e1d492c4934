# A small snapshot could hang or exhaust the agent

- **Bugs:** S2, S10, V9, S13, S14, S15
- **Status:** fixed
- **Tests:** `TestHostileSnapshotsAreRefusedWithinTheAgentsMemory` in `internal/agent`, `TestAPoolChargesForRepeatedChunks`, `TestWritersAndPoolsAgreeOnTheCostOfRepeats` and `TestStoredIndexesAreNotReadBeyondThePool` in `layer`, `TestAnImpossibleKindDoesNotGetItsIndexPastThePool` in `layer`, `TestRevertedPagesTakeABoundedNumberOfExtents` in `internal/agent/vmm`
- **Cost:** An agent counts repeated data in an index as if it were stored again, maps no memory file above 1 TiB, and makes opens with large indexes wait for each other.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

Layers of 49 bytes to a few megabytes took the agent to several times its limit, or kept its status from answering.

## What caused it

A number that the layer's writer chose set an allocation or a loop before any budget had seen it: how often an index repeats its chunks, the length of the index, the size of the memory file, and the size of the description of the VMM.

## How it was fixed

The pool of indexes charges for each chunk that an index names again. The chain's own budget does not, so whatever could be restored still can be. The kinds give the lengths of the stored indexes, which must fit in the pool before they are read, and which share a semaphore while they are. A mapped memory file may have 1 TiB, and the description 64 KiB.

## Limits

A chain that is admitted can still describe several hundred GiB, and its merge takes the time and the scratch space for that. A hostile volume that an earlier release opened is adopted, because it is in use.

## Review

A second engineer read the pool, the parser and the capture, and found two ways round the bounds. A kind that claimed more sums than its object could have counted as no index at all,
and its index was then read all the same. And a list of captured pages that had every other page of a huge memory became 16 bytes of extents for each. Both have tests now, and are fixed.
The merge of an admitted chain was not tried again.

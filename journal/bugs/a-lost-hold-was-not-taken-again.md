# A running VM did not get back the hold that a recovery had lost

- **Bugs:** K25, K26, A16
- **Status:** fixed
- **Tests:** `TestAttachReplacesALostHoldBeforeDeletionResumes`, `TestHoldsOutliveARestoreWhereHostsNeedGrants`, `TestALostHoldsProofAllowsOnlyItsReplacement`, `TestAttachReplacesALostHoldThatItWasGiven` and `TestAttachKeepsItsHoldIfItStopsWhileTheShardIsDown` in `test`, `TestAHoldThatIsLostReplacesItself` and `TestAHoldThatIsOnlyUnconfirmedStays` in `client`, `TestAVolumeCanBeReadIfTheCatalogIsLostJustAfterACheckpoint` in `volume`, `TestVolumesOutliveARestoreThatLosesTheirHolder`, `TestAVolumeThatWaitsForAGrantKeepsItsLayers` and `TestAGoodGrantMakesASharedMemoryFileReadableAgain` in `internal/agent`
- **Cost:** The Go SDK renews a hold every four minutes instead of every twenty, a hold's ID changes when it is replaced, `Pin` has the new fields `lost_hold` and `lost_proof`, journals also have each hold's ID and proof, and a checkpoint waits for one more call.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed

- A forced start lost the hold of an `attach`. Its snapshot was deleted, deletion resumed, and the VM's disk was gone.
- After a restore and a restart of the agent's server, a volume could not be saved, although its layers were still in the bucket.
- Where hosts need grants, a memory file whose hold was lost never got another, and the page faults of every VM that shared it waited for ever.

## What caused it

A shard says that a lost hold is released only once deletion has resumed, and the SDK acted on nothing else. The proof on which nodes renew a lost hold's URLs was only in memory. And a memory image cited only its own lost hold when it pinned again.

## How it was fixed

**A `Hold` replaces itself** (`client/lost.go`). A renewal says whether the shard has lost the hold, so a mere outage changes nothing. If it has, the `Hold` pins the head under a new token, and releases the old hold. The old token would not do: if that pin were abandoned, the SDK would release what may be the live hold.

That goes for a pin, for a hold that was opened by its ID, and for a draft that was opened for reading. If the catalog has lost the holder too, the `Hold` registers again: under the same names
if its `Client` knows them, and otherwise as `MACHINE/replacements`. The agent's volumes watch their own holds, so theirs do none of this.

**A lost hold's proof allows its replacement** where hosts need grants. It allows a pin of that hold's layer, by the same machine, only until deletion resumes, and not if its holder is fenced.
Its bearer could read that chain on the proof anyway. The terms were lost with the hold, so the new one is only for reading.
A volume takes such a hold too, and then asks for a new grant in its status and at each checkpoint. Its layers no longer depend on that grant coming before deletion resumes.

**The journal has each hold's ID and proof.** If the catalog no longer knows a volume's request, `Recover` returns the hold as doubtful, with the chain from the volume's record. The volume reads on it, and tries to replace it. A doubtful hold is used only if the chain has no other.

**A checkpoint gets its new hold's proof before it lets the old base go.** That used to happen in the background, so a catalog that was lost just after a checkpoint left the volume with no proof at all. The test of restores found that under load.

**An image pins a stand-in chain** with the authority of any of its volumes (`volume/rescue.go`). Reads that are waiting move over to it. No volume takes it as its base, so none inherits another sandbox's terms.

## Limits

The Python and TypeScript SDKs have no object for a hold, and read no layers: the agent holds their volumes' chains. A program that calls the bare `Pin`, in any language, renews the hold itself,
and must [act on `lost`](../../docs/how-to/api.md#after-a-recovery).

Until deletion resumes, a hold that was released looks like one that was lost. So a process that still reads through it takes another, which ends with that process's use of it,
and a host can pin again a chain that it has released in the last week. A host is trusted with those until it is fenced.

## Review

A second engineer read the swap of holds for races with releases, renewals and crashes, and found none that leaves a chain unheld. But a test showed that [a slow shard had live holds replaced](a-slow-shard-had-live-holds-replaced.md), which is now fixed.

A third read the pin on a proof for foreign, revoked and fenced hosts. Tests showed that [a fenced holder's hold came back](a-fenced-hold-came-back-during-a-pause.md), and that [a killed `attach` lost its replacement](a-killed-attach-lost-its-replacement.md). Both are fixed.

# Three imports filled the state disk

**Found by** a model that tested the fix of [a slow registry](a-slow-registry-held-up-every-import.md). No release had the bug.

**How it showed.** Three tenants imported 340 MiB each at once, through an agent with a state disk of 1,536 MiB. At the worst moment that was seen 6 MiB were free, and all three failed for lack of room. One after another, all succeeded, and left 851 MiB.
An import that began later could instead get `does_not_fit`, although it fits.

**Cause.** Each import could take half of the room that was free at its start. That was written when only one ran at a time.

**Fix.** The agent counts what all imports have unpacked. The one that passes their limit gets `unavailable`, and no longer counts against the others, so one of them ends.
A third of the room for each would refuse images that fit today. Reserving room by the disk's size would let a slow registry hold up others again. The agent cannot begin the import again by itself, because that may need a new grant.

**Cost.** On a small disk, an import may have to be repeated. One whose registry is slow keeps the room that it has used.

**Test.** `TestImportsTogetherLeaveHalfOfTheStateDisk` in `internal/agent`.

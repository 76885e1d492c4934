# A holder with no tag can share its number

- **Bugs:** untagged-holder
- **Status:** fixed
- **Tests:** `TestAHolderWithNoTagSharesNoNumberAfterARollback` in `internal/recoverer`
- **Cost:** Lost data: the fence of one host ends the holds of another.
- **Found by:** An engineer who went through the limits in this journal.

## How it showed

The catalog and the bucket are rolled back together, and lose a holder from before the upgrade. Its number goes to another host, which happens about once in 6,000 ÷ *n* such rollbacks, with *n* hosts.
Shard 0 refuses the first host's heartbeats, but every shard still grants it holds, under the number of the second. That breaks promises 2 and 22.

## What caused it

A shard compares [a holder's tag](ids-were-issued-again-after-a-rollback-of-everything.md) with the machine in its node's list of hosts. A holder of an earlier version has no tag, and passes.

## Why it is not fixed

Nothing survives such a rollback. If the second holder has no tag either, the two IDs can be the same bytes, and no fix is possible. Nor is one if two machines' tags are equal, as they are once in 65,536 times.
Refusing every holder with no tag would stop all hosts at the upgrade. Not tried: the list of hosts could say which holders have tags, which would cover the case in the test. That changes a call on the path of every grant, and there was no time left to test it.

## How it ended

Every new holder now gets a tag, so the second holder always has one, and shard 0 can tell the two apart. A leader asks it once about each holder that has none.

Refusing new holds to such holders would have been shorter. But a boot keeps its holder, so a host that has run since format 8 could not have saved its volumes.
Two machines whose tags are equal, once in 65,536 times, still pass. That needs a rollback of both catalog and bucket, which the guarantees exclude. Closing it takes a longer ID in the keys of all holds and fences.

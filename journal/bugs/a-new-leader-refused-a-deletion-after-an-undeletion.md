# Under a new leader, a deletion was refused for an earlier undeletion

- **Bugs:** new-leader-forgets-an-undeletions-age
- **Status:** fixed in 0.4; see the last section
- **Tests:** `TestAnUndeletionKeepsItsAgeUnderANewLeader` in `internal/tenancy/retention`
- **Found by:** The model that made [an undeletion age](an-undeletion-did-not-age.md).

## How it showed

A snapshot was undeleted, and then deleted at once. The node restarted during that call, which ended with `snapshot_undeleted`, in all three SDKs.

## What caused it

The SDKs first tried a count of 0. After a retry and a refusal, they inferred from the undeletion's age whether it had undone their own first try. A new leader has no exact measure of that age.

## What was tried

They [read the count before the first try](../../lab/alternatives/read-before-deleting/README.md), so that no clock had a part. A better age was not tried, since no two clocks can order events that are a millisecond apart.
Recording which call an undeletion has undone would spare the read, but needs a token in each deletion and in two rows.

## Review

That fix was undone, because it lost data. A Python program purged a snapshot from the trash while it was cut off for 8 s. Halfway through, somebody undeleted the snapshot. The program then read the new count, and destroyed it. cb26539d's SDK got `snapshot_undeleted`, as promise 96 demands. `TestAPurgeThatWasCutOffUndoesNoUndeletion` in `test/sdk` shows that.

The read can be late just as the deletion can. Judging a repeated read by the undeletion's age would bring the same refusal back, one call earlier. A caller avoids it by giving `undeletions`.

## What is left, and why

A client now [remembers its own undeletions](a-held-up-purge-undoes-an-undeletion.md#the-fix), so a program that undeletes and then deletes needs no age. The refusal is left for an undeletion by another client, or by another run of the command line.
Once that is older than the precision of the store's clock, a second or two, the node's and the store's clocks show it.

No safe fix exists within that time. Take two histories. In one, the undeletion comes a millisecond before the deletion begins. In the other it comes a millisecond after, while the deletion is on its way.
The leader then dies, and its monotonic clock with it. The caller has sent the same bytes, and the stored rows differ only in a wall-clock time. With that clock 2 ms off, they do not differ at all.
The second history must be refused, or data is lost, so the first is too. Only a caller that knew the count before it began can tell them apart, and it can pass `undeletions`.

## In 0.4

Ages are gone, so no answer depends on who leads. The caller gives `undeletions`. See [late requests](../late-requests.md).

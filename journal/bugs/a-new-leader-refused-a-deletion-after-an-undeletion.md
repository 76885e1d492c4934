# Under a new leader, a deletion was refused for an earlier undeletion

- **Bugs:** new-leader-forgets-an-undeletions-age
- **Status:** open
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

A first try that is slow, but is answered with no retry, still counts from its arrival.

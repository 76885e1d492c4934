# Under a new leader, a deletion was refused for an earlier undeletion

- **Status:** fixed
- **Tests:** `TestADeletionJustAfterAnUndeletionOutlastsItsLeader` in `test/sdk`
- **Cost:** One more read for each deletion by an SDK, unless its caller gives `undeletions`. Not measured.
- **Found by:** The model that made [an undeletion age](an-undeletion-did-not-age.md).

## How it showed

A snapshot was undeleted, and then deleted at once. The node restarted during that call, which ended with `snapshot_undeleted`, in all three SDKs.

## What caused it

The SDKs first tried a count of 0. After a retry and a refusal, they inferred from the undeletion's age whether it had undone their own first try. A new leader has no exact measure of that age.

## How it was fixed

They read the count before the first try, as they do before an undeletion, and no clock has a part. A better age was not tried, since no two clocks can order events that are a millisecond apart.
Recording which call an undeletion has undone would spare the read, but needs a token in each deletion and in two rows.

A deletion now counts from its read. So if it reaches no node until after somebody's undeletion, it comes after that, as a slow first try always could.

# A prune hid its deletions after a lost reply

- **Status:** fixed
- **Tests:** `TestAPruneHidesNoDeletionAfterALostReply` in `test/sdk`
- **Cost:** Two calls for each page.
- **Found by:** A model that tested cb26539d.

## How it showed

`prune` deleted five snapshots, and returned an empty list.

## What caused it

`Prune` has no token, so its repeat is a second prune.

## How it was fixed

All three SDKs now do as the command line does. They ask for each page as a dry run, and then delete only those. One that the second reply does not list is `gone`. The Go SDK and the command share that code. A token would have needed a record of each deletion, also of those that skip the trash. Reporting an open outcome would have failed prunes that work. The bare API is as before.

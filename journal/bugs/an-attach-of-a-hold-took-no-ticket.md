# After a salvage, deletion did not wait for `attach HOLD`

- **Status:** fixed
- **Tests:** `TestASalvageWaitsForAnAttachThatWasGivenItsHold` in `test`
- **Cost:** `attach HOLD` registers the machine's holder and takes a ticket, in the background.
- **Found by:** A model that tested cb26539d.

## How it showed

A salvage took back the hold that an attach was serving. `gc resume --restored` did not wait, and once the snapshot was removed its layer was deleted under the attach, in 2 of 2 runs.

## The cause

A journal takes its ticket with its first request, and this attach makes none. A ticket also answered only for the holds of its own holder.

## The fix

The attach takes a ticket as the machine's own holder. Every ticket of a journal now answers for the holds that `Journal.OpenHold` has opened. `tidemark release` hands back the ticket of such a run that was killed.

## Other options, and limits

- The first try took the ticket in `Journal.OpenHold`, for the hold's own holder. It did nothing, since `GetHold` does not reveal that holder's ID.
- If such an attach is killed, the next command on its machine that takes holds hands its ticket back. The hold is then its giver's to restore.
- An attach that may not register says that it has no ticket, and serves.

# A forgotten holder was shown under another ID

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAForgottenHolderIsShownUnderItsOwnID` in `internal/recoverer`, `TestAGuessAtAForgottenHoldersIDIsCorrected` in `internal/recoverer`
- **Cost:** A hold's row has up to three more bytes for its holder's home, and rows of format 8 are read as before.
- **Found by:** The audit.

## How it showed

The audit's `TestForcedStart` found that `why` did not name the holder of a fresh hold. The hold itself was named.
An operator who fences the holders that no running host has could have fenced a live one.

## What caused it

The holder had registered in commits that shard 0 lost. A hold knew only its holder's number, and an ID also has a home shard.
So `why` gave no ID at first. Shard 0 then recalled the holder with a home that it derived from the number, which is wrong
after a shard has been added, and for most later boots of a machine, since those share the home of the first.

## How it was fixed

A hold stores its holder's home. `why` takes the ID from the hold, and the shard passes the home on when it reminds shard 0 of its holders.

If shard 0 has had to guess, it corrects its row at the first heartbeat, fence or hold that has the real ID.

## Limits

Until then, a holder that is known only from a lost fence, or from a hold of format 8, is listed under a guess, and with no host. Nothing in the catalog has its ID. Fencing either ID ends the same holds.

## Review

A second engineer read whether a later guess can undo a correction, or a correction can drop a fence. Neither can, because a guess is made only if there is no row, and a correction changes only the home and the tag.
That was by reading only.

# A purge that is held up undoes an undeletion

- **Bugs:** held-up-purge
- **Status:** open
- **Tests:** `TestAPurgeWithASlowFirstTryUndoesNoUndeletion` in `test`
- **Found by:** A model, by reading.

## How it shows

The Go SDK purges a snapshot from the trash. While its first try is on the way, somebody undeletes the snapshot. The try is refused, and the SDK reads the new count and destroys the snapshot.
By reading, the other SDKs do the same. So does [`rm --now`](a-delayed-rm-undid-an-undeletion.md) for a sandbox, and for a snapshot within its first second.

## The cause

The SDKs look at the undeletion's age only after a retry. `rm` never looks at a sandbox's.

## What is left to try

No fix has been tried. The SDKs could look at the age after every refusal. A caller's own undeletion could then make its next deletion fail, unless the SDK remembers the count that it got.

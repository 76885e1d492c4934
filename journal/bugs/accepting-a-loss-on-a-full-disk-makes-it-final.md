# Accepting a loss on a full disk makes it final

- **Bugs:** accept-on-full-disk
- **Status:** open
- **Tests:** `TestALossCanBeAcceptedOnceAFullDiskHasRoom` in `internal/agent`
- **Cost:** Availability. The file still reads right, and can be copied and removed, but a process that has it open must stop for that.
- **Found by:** the tester of the fix that saves cached stores when a loss is accepted

## How it showed

With `--no-resend`, the server was killed during a writeback. The state disk was full at the first `--accept-loss`, which was refused with the advice to try again. With room, the next was refused too: the file "has lost what was stored".

## What caused it

The rescue's own writebacks fail, and the server records that as it does any lost page. No file with that note is rescued, although its cache is no worse than before.

## How it could be fixed

A failed writeback of a file whose loss is yet to be accepted could be left to the next rescue, without a note. The acceptance would then have to notice one that fails while it runs. This has not been tried.

# Accepting a loss undid a zeroing

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAcceptingALossUndoesNoZeroing` in `internal/agent`
- **Cost:** After a kill without resends, a checkpoint with `accept_loss` is refused if a process zeroes a part of the file meanwhile and a page then differs. Each zeroing looks through the agent's notes.
- **Found by:** the tester of the fix that saves cached stores when a loss is accepted

## How it showed

With `--no-resend`, an idle server was killed. While the loss was being accepted, a program that mapped nothing punched holes in its file. A call succeeded, but up to 63 of its pages had the old bytes again, in the file and in later checkpoints.

## What caused it

The server makes a hole before the kernel drops the pages under it. In between, [the rescue](accepting-a-loss-destroyed-cached-stores.md) saw that they differed from the volume, and had them written back over the hole.

## How it was fixed

A rescue writes a page only while a note permits that. The server removes the note before it zeroes anything, and before the first direct write. The rescue then fails, and no loss is accepted.
The server cannot make the zeroing wait instead, because that holds the file's lock in the kernel, which the rescue needs in order to sync.

A narrow race is left, which no test has provoked. The rescue can find a page different and see its permit just before the first zeroing arrives, and that page can be written back before the kernel drops it. Pausing the writer rules that out.

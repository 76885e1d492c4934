# Accepting a loss undid a zeroing

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAcceptingALossUndoesNoZeroing` in `internal/agent`
- **Cost:** None.
- **Found by:** the tester of the fix that saves cached stores when a loss is accepted

## How it showed

With `--no-resend`, an idle server was killed. While the loss was being accepted, a program that mapped nothing punched holes in its file. A call succeeded, but up to 63 of its pages had the old bytes again, in the file and in later checkpoints.

## What caused it

The server makes a hole before the kernel drops the pages under it. In between, [the rescue](accepting-a-loss-destroyed-cached-stores.md) saw that they differed from the volume, and had them written back over the hole.

## How it was fixed

At first, a rescue wrote a page only while a note permitted that, and the server removed the note before it zeroed anything. That left [a race](a-rescued-page-could-land-on-a-hole.md), whose fix has replaced the note: a rescue now leaves out the bytes that have been changed since it began.
The server cannot make the zeroing wait instead, because that holds the file's lock in the kernel, which the rescue needs in order to sync.

A second engineer checked the change to `TestAcceptingALossUndoesNoZeroing`, which is stricter than before. Its workload, its time and its checks are the same, and it no longer allows a refusal.

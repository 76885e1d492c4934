# One guest's waiting requests stopped the whole mount

- **Bugs:** A5
- **Status:** fixed
- **Tests:** `TestWaitingRequestsDelayNoOtherVolume` and `TestWaitingWritesOnAFullDiskDelayNoOtherVolume` in `internal/agent`, `TestNoOwnerTakesAllSlots` in `internal/agent/fusedev`
- **Cost:** One volume runs at most 48 large transfers at once where it could run 64, one that waits for 100 ms starts again, and a write that waits passes through a file, or fails with `ENOSPC` if the disk has no room for that.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

During an outage of the store, or with one corrupt layer, a guest had 100 requests of 64 KiB under way. No other volume could then read more than 32 KiB at once. If they were unaligned writes, page faults stopped too.

## What caused it

The host had 64 buffers for requests and 64 for replies, and a request kept its buffer while it waited.

## How it was fixed

A large transfer first runs in one of 64 quick slots, and leaves it after waiting for 100 ms. It is then parked with no buffer, a write in an unnamed file, until it gets one of 32 slots in which it may wait, or until another quick try succeeds. A volume gets a slot only while more are free than it has. Running out of patience is not a failure, so it is neither recorded as a lost page nor fails a capture. See `internal/agent/fusedev/large.go`.

If the state directory's disk was full, a write that waited kept its buffer, and 200 of them still stopped all page faults. Such a write now gets one more quick try, and then fails with `ENOSPC`.
The block that it waits for would have needed room on that disk too.

## Limits

Transfers of up to 32 KiB have no budget but the kernel's limit on requests. They take no shared buffer while they wait.

## Review

A second engineer read the retries for lost, torn and repeated writes, and for writes to a file that was replaced meanwhile, and found none. `TestAWriteThatWaitsIsNoFailure` shows that a parked write spoils no capture, and `TestASpilledWriteIsNeverReadWrong` that damage to one is noticed. The exit of the server that follows such damage was only read.

Another read the failure on a full disk. The writer gets the error, a capture that is under way fails too, and a mapping's page is never failed in that way.

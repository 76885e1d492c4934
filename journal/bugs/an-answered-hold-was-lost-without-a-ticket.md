# An answered hold was lost if its caller had no ticket

- **Status:** fixed
- **Tests:** `TestOnlyATicketHolderIsAnsweredEarly` and `TestAListingOfHoldsShowsNothingThatCanBeLost` in `internal/shard`, `TestAGrantThatWaitsForTheBucketIsNotSpaced` in `internal/ownership`, `TestBareCallsOutlastTheLossOfAllDisksWithNoOperator` in `test`
- **Cost:** With no ticket, a pin, an add or a release waits for a write to the bucket, and an add on another shard than its parent's for up to three. A shard with many such callers writes its head without a break.

## How it showed

A model that tested cb26539d pinned a snapshot with a bare call while the bucket was cut off, destroyed all disks, and ran `recover` and `gc resume --unclean-stop`. The hold was gone, and its layer was deleted under the reader. That happened in 3 of 3 runs.

## The cause

The design allowed it. Any caller was answered before the bucket had its hold, but only a ticket holder undertakes to restore one. For the others, a flag made an operator vouch for holds that nobody could list.

## The fix

`Shard.caller` is the one place that says how early a request may be answered. It treats a request with no ticket as durable, so pins, adds, forwards, links, renewals and releases all follow.
The model `tail` already had this rule, and loses a hold without it (`earlyForAnybody`). The simulation no longer sets `durable` for such callers, and excuses none of their answers.

- `ListHolds` has no ticket, so it waits for the shard's last write.
- Writes of the head were spaced by up to 250 ms. A call that may be early elsewhere now skips that wait.
- The flag for others is set only under `wait_for_store = "never"`. Setting it on demand, and clearing it after a week, are gone.

## What else was tried

- **Making `"others"` the default** would have left releases, forwards and ended holds early, since only the grant of a hold consulted that setting.
- **A ticket for every Go `Host`** was not built. A process with no journal would hold up every doubt once it had died.
- **Making `unwanted` repeats wait too** was built first, and taken back. A command that is interrupted during an outage could no longer learn which hold to release, which brought back the leak of `TestCtrlCLeavesNoHoldWhileTheBucketIsDown`.
  Such a repeat is early only while its hold lives. If the disks are lost between it and its release, and a late copy of the first request arrives after that, the copy's hold stays until a fence.

A leader of the last release sets the flag again, so the fix is whole only once all nodes are upgraded. A doubt that has already begun still needs its operator.

# Deletion did not wait for a host that a salvage had lost

- **Status:** fixed for hosts that come back within the wait
- **Tests:** `TestDeletionWaitsForTheHostsThatASalvageMayHaveLost` in `test`. `TestDeletionWaitsForALostHostThatStaysAway` is expected to fail.
- **Cost:** `gc resume --restored` succeeds no sooner than 45 s after shard 0's leader began to serve. Its default timeout is 90 s.
- **Found by:** A model that tested cb26539d.

## How it showed

The end of shard 0's log was lost, and with it the newest host's ticket. That host was cut off for 8 s more. `gc resume --restored` did not wait for it, and its open volume lost its layer.

## What caused it

The roll call ended once every known ticket had answered. A salvage cannot always tell that tickets are missing, since a head that was rolled back looks whole.

## How it was fixed

After a salvage, shard 0 keeps the roll call open for `hosts.wait_after_salvage`, for every shard. The default covers an agent's 30 s between heartbeats, and its new ticket. A new leader begins the wait again, and `--abandon-volumes` skips it.
It is not derived from `suspect_after`, which may be seconds or hours while agents keep their own pace.

## What is left

A forgotten host that stays away from the salvage until after the resume is still not waited for. No row names it. An object in the bucket for each ticket would name it unless the bucket was rolled back too. That was not built.

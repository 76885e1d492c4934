# A squash never finished on a slow disk

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestASquashFinishesThoughEveryAnswerIsSlow` in `test`, `TestARequestWaitsLongerOnlyForAHoldThatItNeeds` in `internal/shard`
- **Cost:** If a request needs a shard that hangs, its refusal, or a retry's first answer, comes after 8 to 14 s instead of 2 to 6 s. The SDKs cut their first tries short, so their callers wait 20 to 28 s for it. `DeleteSnapshot` may last 55 s instead of 20 s.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

`TestASquashEndsIfANameIsHiddenFromItsCaller` once seemed to hang on a busy machine. With 50 ms added to every sync it took 49 s instead of 1.5 s, with 100 ms 166 s, and with 200 ms it did not end.
Its files were then moved to memory, which hid the fault. They are on the disk again.

## What caused it

A trace of every call showed three things.

1. **The number of steps.** A lone node's answer waits for a commit and for a write of its ownership record. Each takes two syncs, and may queue behind another. Here `DeleteSnapshot` waits for five such answers in a row, and the squash tries it eleven times.
2. **The SDK begins a call again** after 4 s, and then after 8 s. At 100 ms each deletion took about 6 or 7 s, so its first try was wasted. That is why the time grew faster than the delay.
3. **Two limits could never be met.** The publish of a copy gave the look-up of its original 2 s, even on the same shard. At 200 ms every try failed there. The same limit applied to holds and snapshots that are looked up to authorise a request.
   Beyond that, a node ended `DeleteSnapshot` after 20 s, although it needs seven answers if the snapshot has had a name, and each try begins with the first.

A slow store has the same effect as a slow disk. Nothing was lost, and the error was `unavailable`.

## How it was fixed

A look-up without which a request cannot succeed gets 8 s. One that a checkpoint can do without still gets 2 s. Authorisation first gives each cited hold 2 s, since another may serve as well, and waits longer only if none does.
`DeleteSnapshot` gets 55 s. The new test makes every write of the record take 3 s. Without the fix, neither the publish nor the deletion succeeded in three minutes.
With the fix, and with its limits lifted for one run, the old test passed at 200 ms a sync, in eleven minutes.

## Limits

The first two causes remain, since they only cost time. The SDK doubles its limit at each try, so a call gets through in the end.
The old test allows its squash a minute, which is too little if every sync takes 100 ms.
A shard whose record takes over 5 s to write gives no answers that wait for it, and `status` says so. Just short of that, a squash can still run out of time.

## Review

A second engineer read what the longer waits occupy while one shard hangs. Authorisation comes before the shard's queues, and a request that names only healthy shards makes no such wait.
The retry of a decided request does wait for the hung shard of a hold that it cites, or of its original. By the SDKs' limits, that takes up to 28 of the 30 s that Python and TypeScript allow a call, which the cost now says.
Deletions in favour of other snapshots share one queue, as before, and those that wait for a hung shard can now stay in it for longer. He measured none of this.

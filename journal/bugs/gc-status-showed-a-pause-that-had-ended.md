# `gc status` said paused while the collector ran

- **Status:** fixed
- **Tests:** `TestTheCollectorIsNotShownAsPausedUnlessTheBucketConfirmsIt` in `test`
- **Cost:** While the bucket is down, `gc status` takes up to 3 s and exits with 1, and `DryRunMark` fails.
- **Found by:** A model that checked clients' records against the promises.

## How it showed

Nodes that `recover` had replaced said paused, with exit status 0, after deletion was resumed. A pause that had timed out was shown too, and was then lost with the disks.

## What caused it

`GetCollector` needs no lease and waits for no record, so that `status` and the metrics work in an outage. Unlike `status`, `gc status` showed nothing of that. `DryRunMark` also read without the lease.

## How it was fixed

`gc status` sets `confirm`. The shard then holds its answer to the rules of any other read, and says so if that fails. The command shows the counts, calls the collector unknown, and fails. `DryRunMark` always follows those rules.

Printing the ownership's problem was proposed, but that appears only after 5 s, and a claim takes 3. Confirming every call would delay the metrics just when they are needed.
[The other reads](replaced-nodes-answered-an-operators-reads.md) were fixed later.

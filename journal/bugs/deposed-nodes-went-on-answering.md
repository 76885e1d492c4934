# Deposed nodes went on answering

- **Status:** fixed
- **Tests:** `TestALeaderThatIsCutOffStopsAnsweringBeforeAClaimCanLand` and `TestAPollAfterAHealedCutBringsNoLeaseBack` in `internal/ownership`, `TestAPollVouchesOnlyForAQuestionThatItHasFoundUnchanged` in `internal/node`, `TestNodesThatAreCutOffFromTheBucketServeOnlyRunningVMs` in `test`
- **Cost:** Pins and reads stop within 2.5 s of an outage of the bucket. A new leader answers only after one write of its head. Each decision reads the clock once more.

## How it showed

A model that tested cb26539d cut two nodes of three off from the third and from the bucket, and replaced them with `recover`. They still resolved a name to a deleted snapshot, and granted a pin whose layer gave 404. That happened in 3 of 3 runs.
Under load they also gave a false final refusal, and called a live hold released.

## The cause

A commit proves only that a majority of the replicas agrees. A claim of the head needs only the bucket, and nothing stopped a majority that could not see it.

## The fix

A claimer already changes the question, and then waits 3 s. So a leader now has a lease of 2.5 s, which a write of its head begins and its node's polls extend (G22). With no lease, `RecordForAnswer` makes every answer wait for a write.
That needs no new request to the bucket and no new wait, and is safe beside the claimers of the last release. A longer lease would not be.

The model `lease` has 367,011 states. Each of these simpler rules gives a stale read in it:

| Variant | What goes wrong |
|---|---|
| `aPollAloneCounts` | After a cut has healed, the polls find the successful claimer's question unchanged. |
| `aWriteCountsFromItsReply` | A write lands, the question changes, and the write's reply comes after the poll. |
| `aPollCountsFromItsReply` | The reply of a poll is three seconds late. |
| `aMissingQuestionCounts` | A false 404 hides the first question. So a poll now creates the question. |
| `leaseOutlastsTheWait` | The claim lands under the lease. |

A lease is dated from when its record was prepared, and not from when the write began. A copy of the disks that is made between the two has that record's commit, and could otherwise start its wait too soon.
Each bucket is polled by itself, so the outage of one ends no lease on a head in another. A new lease still needs a round, which reads every bucket.

Only `wait_for_store = "never"` does without the lease. The tests that lose ticket holders' answers from a long outage use `testing.without_lease` instead, since `"never"` would make them need an operator.

## Review

Another model tested the lease on real processes, and found three more costs.

- A bucket that takes 3 s for each request counts as down, so names and pins fail. A poll then outlasts the lease, and a round's read and write outlast their 5 s. At 1.6 s, they worked. Each was run once.
- In an outage `why` takes only a layer, because looking up a snapshot needs the lease.
- [A restarted agent's uncached reads wait](a-restarted-agent-reads-nothing-in-the-nodes-outage.md), even if only the nodes lack the bucket.

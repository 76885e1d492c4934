# Checking a bucket, and watching it

## The problem

A node looked at its bucket once, at its start, and only the collector waited for the result. A review showed what that costs:

- With the first store down and a wrong second bucket in its config, a node sealed and acknowledged publishes against the wrong one.
- With versioning turned on later, bytes counted as reclaimed and were all kept. Ceph 16 also grants every create-only PUT
  in such a bucket (16 winners of 16), so claims of IDs would have been given twice.
- With the marker expired by a lifecycle rule, all looked well until a node restarted and exited. Nothing could write it again.
- With the store dead or full, `status` said that all was well.

The ownership records added a need: a store that ignores `If-Match` fences nothing, and says nothing about it.

## One guard, below all callers

The first fix that comes to mind is to make sealing wait as the collector did. But the next caller would forget as sealing had.
So each bucket inside `Layers` is wrapped in a guard, which refuses by what the node knows, and no caller has to remember.
A refusal keeps only the text of its cause. Otherwise a missing marker's `ErrMissing` would reach sealing as "the layer is not there".

## The probe

It creates an object, creates it again, reads it, replaces it with the right ETag, and replaces it with the stale one. On Ceph
the whole first check takes 40 to 50 ms.

- The right ETag is tried because Ceph 16 answers 412 to every quoted one, and so would pass a test of the stale one alone.
  `Replace` tries both forms until one has succeeded, and then keeps to it, so the stale ETag is tested in the form that is used.
- Only a 412 counts as a refusal. Accepting any error would pass a store that ignores the condition and happened to say 503.
- A flaw ends a founding, but not a node that has a catalog. That node can still grant pins, and the flaw may be a proxy's.
- Google needs a header of its own. We could not run it, so it is refused by name, and not supported on paper.

## A missing marker

Exiting on a 404 lets one false reply stop a node. Never exiting leaves a node with a typing mistake in its config running for
ever. So a starting node exits only if the marker has been missing for 5 s and two listings show nothing else of its repository.
A store that lies in all of those for 5 s can still stop a starting node; nothing is lost by that.

Nodes could put the marker back by themselves. That would hide the lifecycle rule, which takes layers next, so an operator does it.
We also found that a node with an empty directory would have founded a new repository in such a bucket, and so locked the old one
out. Founding now looks for other objects first.

## Versioning

Counting the deletion as failed is not enough: each retry adds a delete marker. So the first reply that shows a version stops all
deletions. Uploads go on, since stopping every checkpoint for a mistake that costs only money seemed worse.

We first meant to accept only a bucket that was never versioned, as `doctor` did. But S3 has no way back to that state, so one
click would have ended a repository. Suspended versioning is accepted if a rule expires the noncurrent versions. On Ceph 16, nodes stopped when it was enabled,
stayed stopped when it was suspended, and went on once the rule was added.

## The cost

Reads cost a twelfth of writes and listings, so the poll every 2 s is two reads, and the rest happens once a minute. That is
about $2.60 a month on Amazon S3 for each node and bucket. `TestWhatAnIdleNodeAsksOfABucket` keeps it so.

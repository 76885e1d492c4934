# A leader that cannot do its job

## The problem

An election asks only whether a node can commit. A node that had lost its way to the store kept its shards, and no
publish on them succeeded for the 60 s that a test waited, though two other replicas reached the store. A node whose
binary could not read a shard's rows took one epoch after another, for ever. Only a full disk made a leader hand over.

## Options

None of the rejected options was built. They fell to the cases below, which are now tests.

| Option | Why not |
|---|---|
| The leader resigns when the store fails. | When the store is down for all, every leader resigns in turn. Each handover stalls pins, which need no store. The balancer would also hand the shard back. |
| The node exits. | That loses a good replica, and a store outage would stop the cluster. |
| The leader asks a follower to verify layers for it. | That needs a second path for every use of the store, and does nothing for a format. |
| One flag, "unfit". | With the store down for all, a leader that can answer nothing would stay, though another could grant pins. |
| A ranked impairment, acted on at once. | Nodes notice a common fault at different times. The first to notice hands over to one that has not noticed yet, and the same happens again when the fault ends. |
| **A ranked impairment, with its least and its most over a window** | Chosen. |

## The rule

A node reports the least (`Lasting`) and the most (`Recent`) that it was impaired in the last 8 s. A leader hands
over to a voter whose `Recent` is below its own `Lasting`. That is, it has been worse than the other at every moment
of the window. A common fault cannot cause that unless two nodes differ by more than 8 s in noticing it. The same
rule ignores a fault that passes, and keeps a shard away from a node whose fault comes and goes. The price is that
publishes wait for 8 s longer than it takes to notice. The length is a guess with some slack, and was not tuned.

Faults that cannot pass by themselves skip the window: a full disk, an order to drain, and a format. A format is a fault of one
shard, but it makes the whole node unfit. The node needs another binary anyway, and one value for each node keeps
both engines simple.

To add a cause, such as a slow machine, return it from `impairment` in `internal/node/fitness.go`.

## A wrong clock

A leader whose system clock was two hours slow signed URLs that had already expired. A node whose clock is over 14 minutes from
the store's now signs URLs by the store's clock, which it reads from the `Date` of replies. That keeps reads going during the window, and
where there is no other node. It still counts as having no store, because the S3 library signs the node's own requests by the system's
clock, and a real store refuses those. The risk is a proxy that writes a `Date` which is wrong by that much. `status` reports that as a skew.

## What it does not cover

A store that fails a random part of a node's requests may never count as unusable for 8 s on end. Such a node keeps its shards.

# An all-clear in place of a question for each publish

## The problem

No snapshot is confirmed on a layer that is [known to be lost](bugs/a-publish-is-confirmed-before-a-loss-is-reported.md). So a publish asks each shard of its chain with `ConfirmLosses`, and each answer takes a commit.
A node batches its questions, but the batches follow each other for as long as it has publishes. The shard of a popular template answered 7,300 a second on sixty machines, and more shards cannot relieve it.

## Options

| Option | |
|---|---|
| Push findings to all shards, and ask nothing | They are pushed already. But a finding could then be shown only once every shard has it, so one dead shard would hide all losses. |
| Remember an answer for a second | A reader could report damage, have its answer, and then save on it. That is the bug which the question fixed. |
| **A lease** | Chosen. A shard that knows of no loss says so, and the node relies on that for 450 ms from its question. The shard shows no finding and answers no report until 500 ms after its last such answer. |

A node now asks each shard about twice a second, at any rate of publishes. While a shard has a loss or a suspect, it gives no all-clear, and is asked as before.

## What it costs

A finding, and the answer to a reader's report, come up to half a second later. In that time a snapshot can be confirmed on damage that the node has just read, but that nobody has been told of.
A lease of one second was the first idea. A failed read waits for its report for 2 s at most, and half a second leaves that more room.

It rests on the nodes' monotonic clocks running at about the same rate, as the lease of a leader does.

## The model

`lab/model/all_clear.go` fails if a finding or a report does not wait, if the shard looks for losses before it notes its offer, if the node counts from the reply, or if a new leader forgets that the last one may have given some.
The decision that records a finding checks again that all have ended, because it may run after its caller has given up and let the offers resume.

The simulation's shards give no all-clears, since they do not share a node's batches.

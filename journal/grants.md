# API keys and grants

A host's certificate used to allow every snapshot. One host read 200 tenants' images by counting down from its own IDs.
It kept a deleted snapshot's bytes by publishing them in a namespace that nobody knew of. And it made a tenant's
`prune` delete real snapshots, by publishing five look-alikes. [docs/how-to/grants.md](../docs/how-to/grants.md) has the rules that
replace this. Of the options below, only the chosen ones were built.

## The format

| Option | To check one | |
|---|--:|---|
| Ed25519 | about 50 µs, from an earlier trial | Nodes would have no secret, but they have the bucket's key anyway. |
| HMAC over a binary encoding | about 1.4 µs, likewise | Each SDK needs an encoder that agrees byte for byte. |
| **HMAC over JSON, as it was sent** | 7.6 µs, of which the JSON is most | Six lines of Python, and no canonical form. |

Unknown fields are refused, since a misspelt one may be a restriction. A token must be in lower case, or one grant would
have two IDs, and could be revoked under the wrong one.

## Where the check happens

The first node that a call reaches used to decide everything. It cannot decide this. A retry must get its first answer
even if its grant has lapsed since, and only the shard knows whether a request is a retry. And asking the shard about a
cited hold would add a commit to each `AddLayers` and `Publish`.

Putting the rules into the catalog would have made them part of its safety argument, and put MACs and clocks in the order.
So the shard authorises first, from its committed rows, and hands the decision two values: a denial, and terms to store.
`once` uses the denial in place of the rule if the token is new. That is all that the catalog knows. A hold can end between
the check and the decision, which is as if the request had come a moment sooner.

A denial has its own reasons, `not_granted` and `grant_lapsed`. The SDK takes `permission_denied` to decide nothing, so it
would have kept each denied request in its journal, and failed to recover it at every start.

The namespace and labels that the terms fill in stay out of a request's fingerprint. Otherwise a retry whose cited hold
has ended would be a mismatch.

## Why a request cites several holds

One hold is not enough for a checkpoint on a merged layer, which follows a head on another chain. Extending a grant was
the harder case:

| Option | |
|---|---|
| Change the terms in the hold's row | It needs a new call, and a grant that "makes one hold" could extend any number. |
| The new grant names the latest snapshot | That may have been deleted, which is routine. The VM could then never be saved. |
| The new grant pins the head as a bare layer | A token is decided once on each shard, so it would work once on each. |
| **The new grant makes a hold of its own, and requests cite both** | The first hold gives the terms, and any may give the chain. |

All cited holds must have one namespace. Without that, a thief with a tenant's key of their own could publish a victim's
chain under their own terms, and it would outlive the fence.

A new volume has nothing to upload until long after its grant has lapsed. So it holds an empty layer that is never
uploaded. A hold on no layer would have been neater, but every part of the catalog assumes that a hold has one.

The agent could guess the terms of a fork from whichever volume has that snapshot open. Two tenants often have the same
template open, and the guess would publish one's memory in the other's namespace. So a fork names its origin.

## One grant, one hold

Two holes in this turned up while it was being built.

- A new chain is decided on its holder's home shard, and a host can register any number of holders. So all holders of one
  machine now share a home. The first test of that passed with the rule removed, because idle shards forward a new
  chain by its token, and so agreed by accident. It now compares the homes too.
- A node cannot tell a second use of a grant from a retry. Two volumes would have shared one hold, and closing
  either would have ended it under the other. The SDK refuses a grant whose token is in its journal.

## What it costs

`tidemark bench --rate 2000 --clients 200`, for 12 s, with and without `--grants`, alternately. The load average was 40 to 55
on 32 cores, so these say little about capacity.

| | Nodes' CPU seconds | Pin p99 |
|---|--:|--:|
| No credentials | 39.1, 40.5 | 21, 40 ms |
| TLS, grants and quotas | 44.3, 41.4 | 21, 21 ms |

In a profile, checking grants took 2.3% of a node's CPU, and admission about 2.5%. With the encoding of terms that is
roughly 60 µs for each reference, which is well above the 23 that were hoped for. A run in which a node was killed had no miss and no wrong answer.
[A later search for the capacity](runs/tenants.md#capacity) could not tell the two apart.

## What is left

- A lost hold takes its terms with it, so a restore of the catalog needs a new grant for each running VM. A proof could have
  stood in for the hold, but then a host that was fenced could pin again for a week.
- Denials are recorded on each node's disk. In the catalog, any stranger could have made the cluster commit.

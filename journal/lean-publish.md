# A cheaper publish

## The problem

A publish is a quarter of the references, and was three quarters of their cost, from its `AddLayers` to the DELETE of its objects ([the budget](ten-times.md)).
[The witnesses](witness-committee.md) have an entry of their own.

## Requests to the store

These are µs for one object, for the node and the memory store together, on one core of a busy machine. Runs differed by up to 40%.

```sh
go test ./lab/bench/memstore -run xx -bench NodesRequests -cpu 1
```

| Change | Before | After |
|---|--:|--:|
| A HEAD on a connection of its own, with no `net/http` | 40 to 50 | 27 |
| The same, with 32 HEADs pipelined | 27 | 5 to 9 |
| An upload's URL, from a template that lasts a second | 14 | 3 |
| A listing, with a small reader of XML | 20 | 3 |
| A DELETE of 100 keys, likewise. About 4 µs of each figure are the store's. | 8 to 10 | 7 to 8 |

**Pipelining gains nothing with Amazon S3.** A store answers one connection's requests in turn, so a node sends only as many as the store has lately answered in 4 ms. With a store 20 ms away that is one.
A reference has 0.76 HEADs, so such a store costs the nodes roughly 8 µs more for each than the benchmark's does, before TLS. `--store-delay 20ms` shows it.

The lean HEAD recognises only a plain success. Any other reply, and any store behind a proxy, goes to the ordinary client, which alone may call an object missing.
The reader of XML refuses a reply that is cut short at any byte, and one whose root is no result.

A HEAD is now sent again once it has taken four times as long as usual. With the DELETEs' hedger as it was, a store that hung would have got a dozen copies of each. So those repeats may add only a tenth.

Under an overload, nodes opened a connection to the store for each waiting read of a layer. That killed the benchmark's store, and with a low limit of descriptors it failed the nodes' own replicas, which could not open their files.
Those reads now share a sixteenth of the descriptors, or 1,024 at most, and the lean HEADs as many again. The log has connections of its own.

A pin's URLs were each formatted, searched for their key, and decoded again, to be packed. They are now signed straight into the reply, and three quarters of that time is the signatures themselves.

## The calls

`AddLayers`, `Seal`, `Publish` and `DeleteSnapshot` are steps of the batched path, also for a sandbox. A publish puts its questions to the store and to the other shards at once, where they used to follow each other.
A node has one batch for its seals, and one for each shard that it asks about losses, so a slow shard delays only the chains that it has a part of.

| Option for a call whose batch gives no plain yes | Outcome |
|---|---|
| Ask again key by key, in the batch | Not built. Denials take up to 5 s to confirm, and need the caller's deadline and share. |
| **Decide nothing, and go on in a goroutine with the blocking code** | Chosen. It costs that call one more commit, and the rules for failures exist once. |

These are the nodes' µs for a reference, with three nodes, the store and the generator on three busy cores, in one run each. The rows and the calls changed between the runs too, so only these causes are compared.
Batches grow with the rate, which is part of the last column's gain.

| | Trunk only, 1,500/s | With batches and lean requests, 1,500/s | On the batched path, 4,000/s |
|---|--:|--:|--:|
| HEADs | 143 | 63 | 22 |
| `Witness` and `ConfirmLosses` | 45 | 62 | 15 |
| Signing | 54 | 32 | 21 |
| Condemning and deleting | 74 | 55 | 25 |
| All causes | 1,474 | 1,369 | 516 |

At 1,500 a second a node has about one publish in 10 ms, so batches saved no message there, and cost a little.

## What is left

- The profile is flat. No function of a publish has more than about 2% of the nodes' time.
- A shard that does not answer `ConfirmLosses` in 250 ms makes each publish on its layers read their ends from the store. That is two requests for each layer, and it is not shared.
- A forward, a new link, a deletion with names or successors, and a publish with `follows` or `copy_of` still take a goroutine. So does every seal on a store that keeps no checksums.

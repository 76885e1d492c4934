# Reading without the shard

## The problem

The SDK got its URLs by repeating the pin. So a first read cost a second commit, a VM whose URLs had expired hung while its shard was down, and after a forced start the repeated pin made a new hold that nobody released. Also, one second of 404s from a gateway gave a guest an I/O error.

## Renewing

`GetHold` reads a hold and never makes one. A node asks the hold's shard for 1.5 s, and only then signs URLs on the proof that came with the pin. Overload counts as no answer, because the calls that wait for a dead shard fill its room.

| The proof's key | Outcome |
|---|---|
| The catalog's secret | Each node must fetch it from a shard and keep it on disk, and a new node has none during the outage. |
| A key in the bucket | A restart then needs the store, or again a copy on disk. |
| No key: the old URL is the proof | It is as strong, but names no hold, and 60 of them are 20 KB. |
| **Derived from the store's secret key** | Chosen. Every node has it, and whoever else has it can sign URLs anyway. Nodes must share that key. |

Since nodes can use roles, which have no lasting secret, the key also comes from the [keyring](encryption-keys.md).

These were reasoned, not built. A renewal on proof returns the same proof, so only the shard extends one. A week bounds what a former holder can do with it, which is to read again, during an outage, a chain that it could have copied before.

With TLS, a node that restarts alone does not know whose a holder is, and would have refused every renewal. It now takes a valid proof for that too, after the usual check of revocations.

**A wrong first try.** When renewing stopped making holds, a VM whose pin was lost in a forced start got an error, although its snapshot was intact. The old leak had been hiding that. So `attach` now repeats its pin on purpose (`PinAgain`), under the same token and journal entry, and releases the new hold at its end.

## The cost of URLs in every pin

`BenchmarkPinReply`, with two buckets, on one core of a busy machine (load average 50 on 32 cores), best of five:

| Depth | No URLs | Packed | Plain |
|--:|--:|--:|--:|
| 10 | 12 µs, 0.5 KB | 28 µs, 1.5 KB | 36 µs, 5.3 KB |
| 60 | 27 µs, 2.4 KB | 132 µs, 5.4 KB | 137 µs, 31 KB |

Packing saves bytes and hardly any of the node's time, since it cuts up finished URLs. Signing straight into the packed form is the next step if that matters. Building the request's text once a second, and not for each URL, took a packed reply of depth 60 from about 650 to 170 µs in single, noisy runs. The SDK spells URLs out only at a hold's first read.

`tidemark bench` at a mean depth of 20, with and without URLs in pins, ran side by side so that both met the same noise. The machine was too busy for its latencies to say more than that they are alike.

| References a second | Pairs | The nodes' cores, without and with | Pin p50 in ms, without and with |
|---|--:|---|---|
| 1,000, before the faster signing | 3 | 3.4 to 3.5; 3.5 to 3.6 | 2.9 to 3.8; 3.0 to 4.0 |
| 2,000, which neither held | 2 | 2.7 to 3.1; 2.8 to 3.1 | 10.0; 9.7 to 10.1 |

## Waiting

No answer of the store proves that a held layer is lost, so `lazy` retries everything but the catalog's word. Real damage now stalls the reads that need it, with a warning, where it used to fail them. For memory that is the only safe choice; for a disk, `--give-up-after` brings the error back. Each 404 asks the catalog whether the hold stands, so those questions back off for each hold, to one in about 1.5 s.

# Fetching from peers

## The problem

In a rollout on 34 hosts, the store sent 37 times the distinct bytes that the guests needed, and every host waited for its link. [Guessing less](guesses-must-pay.md) removes a factor of two or three. The rest is one copy for each host.
[docs/internals/peers.md](../docs/internals/peers.md) says what we built. It changes no reference and no row, so it has no model. The cache already verified every byte on its way out, which is why a peer needs no trust.

## Who has what

| Option | |
|---|---|
| A cache spread over all hosts, by a hash of the block | The block's host has no hold, so it would need the caller's URL. |
| The catalog lists each host's blocks | That is work for each block. |
| Hosts tell each other which blocks they have, as in a swarm | In a burst all want the same block at the same moment, and nobody has it. A guest cannot ask for the rarest first. This was rejected by reasoning, and not built. |
| **The catalog lists a layer's readers, and a hash ranks them for each MiB** | Whoever is asked has its own hold, and requests for one block meet at one host with no messages. |

A newcomer is the root of its share of the trees, so hosts that came one by one would take 1 + 1/2 + 1/3... copies from the store, which is 5.4 for 125. So a root first asks the next best reader for what it has.

A lone reader asks the catalog once. Polling would have multiplied the calls of every once-used snapshot, and is needless, since the next reader knows of the first and calls it.

## Permits

A permit signed with a node's certificate could be checked by any host, but hosts do not hear of revocations, and would believe a stolen node for ten years. A key in the keyring would need a way to hand out and rotate its public half.
But a host serves only layers for which it has just called the same leader as its callers. So that call returns a key which lives in the leader's memory, and times count from its making.

The leader checks the hold's proof and reads no row. A proof lasts a week, which is too long, so it must be as young as the URLs that came with it.

## What went wrong on the way

- **Giving up on a relay after 3 s made a slow store slower.** With 20 hosts and a store of 10 MiB/s, relays passed 3 s, all their callers went to the store, and it sent 5 to 10 times the distinct bytes. The fork took 18 s. A relay now has 10 s as long as it keeps saying that it is alive, and only a guest's read hedges. A hedge that wins clearly costs no credit. The same run then took 5.4 s.
- In that run a host also learnt of the full link only when a request ended, seconds later. Requests that are late and still under way now count too. The two changes were measured together.
- A hedge's credit was a twentieth of all bytes fetched. Counting peers' bytes would let 125 hosts add six copies.
- A read that had found wrong bytes could share a request that was reading them from the disk, and then report the store as damaged. That race was harmless while only a rotten disk gave wrong bytes. Such a read now shares only requests that take everything from the store.

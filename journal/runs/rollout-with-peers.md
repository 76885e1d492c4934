# A rollout on 34 hosts, with peers

## The question, written before the run

With 0.3, 544 forks on 34 hosts took 49.5 s, and their move 50.4 s, because every host fetched the whole parent from one store.
Hosts now [guess less](../guesses-must-pay.md) and [fetch from each other](../fetching-from-peers.md). On one machine that cuts the bytes, but all hosts there share four cores, so every request is late and the times say nothing. Only real machines can answer this:

1. Do the fork and the move come within 7 and 13 s? If not, what do the hosts wait for: their own cores, the catalog, the parent's host, or each other?
2. Do the stores send under twice the distinct bytes? With 34 hosts on four cores they sent 15 times in the fork, probably because `FindPeers` answered late. A real node may be late too, with 544 opens at once.
3. Do TLS handshakes between busy hosts fit into the 0.5 s after which a peer counts as dead?

The shape is that of the earlier run, so that the two compare: three nodes, four stores that are 20 ms away, and 34 hosts of four cores. It adds TLS for nodes and hosts.

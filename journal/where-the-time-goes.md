# Where the time goes

## The question for many machines

Nobody had run the shape that users run at full size: TLS, grants, keys, quotas, tickets, keep-last-3, and sandboxes that are forked and deleted all the time.
Which limit does release 0.3 meet first with 20,000 hosts and 2 billion layers, and at what rate? One machine cannot say. The three replicas take over 500 GB of memory,
and loopback hides what relays and sixty peers cost in packets.

The smallest cluster is that of [the earlier run](run-at-scale.md): sixty nodes, since a disk holds 100 million layers; thirty stores for the bases; and forty load machines,
since twenty were saturated at 60,000 references a second. Loading takes most of the time, so the same cluster is then upgraded in place, and measured again.

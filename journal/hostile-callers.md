# Hostile callers

An outside review showed that one stolen credential, or none, could stop a cluster. Each hole had the
same cause: a node spent something, or believed something, before it knew who was asking.

## Fingerprints

A token's record kept the first 8 bytes of the SHA-256 of its request. Two requests that agree in those
take about 2^32 hashes to find; one search took 8 s. The answer to a retry was built from the request,
so a "retry" with 300 layers got upload URLs for the 299 serials before its own, which were other
hosts' open layers. The same pair got past the check of depth, which only the forwarding shard made, and
a depth of 256 divided by zero on one node after another.

| Option | Work for a collision | Cost |
|---|---|---|
| 16 bytes | 2^64 hashes, offline | 8 more incompressible bytes for each live snapshot and hold |
| 32 bytes | out of reach | 24 more |
| **8 bytes with a secret key** | 2^64 calls, because a token has one record and guesses cannot be compared | One more SHA-256 in each decision |

The first try used the secret that signs holder IDs. That was wrong: a restore changes it, after which
every link's repeated pin would have been a mismatch. The shard keeps its first secret for this alone.

Nothing rests on the fingerprint alone any more. The record has the holder and the number of layers, a
retry is compared with the rows, and the receiving shard checks the depth itself.

## Links' tokens

A link's token is its time, shard and serial, so a host could use it up first. The link's pin then
failed for ever, and the collector took that for a shard that was down and skipped all its other links.

Random tokens would have needed randomness in the catalog, and recovery reads the serial back out of the
token. A table of their own would have needed a second copy of expiry. Links' tokens are now UUIDs of
version 8, which the public calls refuse. They sort by time in the same table.

Telling refusals from outages is not enough for the collector, because a damaged row also answers
`unavailable`. So each pass starts, for each shard, after the link at which the last one failed.

## Connections

A plain cap, such as `netutil.LimitListener`, protects the descriptors, but stops accepting when it is
full. Then strangers keep peers out. We accept everybody and close the oldest connection of whoever has
most. With one pool, a node full of hosts would lose one for each stranger, so there are two. A small fixed
pool for strangers would turn away a fleet that reconnects at once, since every caller is a stranger
until its first request. So they may use what is free.

A revoked caller's connections become strangers' and end 20 s later. Closing them at once would show
the caller a broken connection, which it retries, instead of the reason.

With a limit of 2,000 files and 2,100 idle strangers, no replica failed in 14,068 publishes. 12,000 idle
trunks over TLS took the node to 866 MiB.

## Memory

24 requests of 1 KB took a node to 4.4 GiB: each unzipped to 349,000 empty layers, which were decoded
twice before any rule was asked. Now the role is checked first, and the same requests cost 3 MiB. That
does not stop a host, which may make the call, so values are counted before they are decoded. Charging
64 bytes for each byte would have needed no counting, but an honest 41 KB publish would have cost 2.6 MB.
Reserving `Content-Length` at the start fails for gRPC, which sends none, so memory is reserved as
bytes arrive.

The first version grew its buffer with `slices.Grow`, which allocates more than it is asked for, and so
more than was reserved. The end-to-end test found that.

An echo of pins over a trunk, with both ends in one process on a busy machine, took 9.2 to 10.8 µs of
CPU for each call before, and 8.8 to 10.7 µs after (five runs each, in turn), with 16 allocations in both.

## Panics

A request that panics is retried on each node in turn, so crashing is the worst answer. The arbiter could
already undo a decision that fails to read a row, and a panic now takes that path. It is caught in `Loop`
and not in `Order`, so the simulation still sees it. The end-to-end tests and torture fail on the line
that a recovered panic logs; otherwise recovery would hide bugs from them.

## The fence agent

One host registered 200 holders and fell silent, and the agent's rounds went to them. With more it could
have passed for an outage, during which nobody is suspected. Both now count machines, which a credential
cannot invent.

We considered giving the agent only the name before the slash. But an admin may register `rack1/host3`,
and an agent that reported success for the wrong thing would end a live VM's holds. Refusing odd names at
registration would break hosts that never use an agent. So the agent is just not run for them.

## Fuzzing

`FuzzEveryCall` drives a real node, and a string that names a field stands for a valid ID, so requests get
past the first checks. Its first two runs hung, in the test's own setup. In the one that we traced, the
fuzzer had used a peer's call to list a shard that nobody ran, and the next holder's home was that shard.
That is the call doing its job, so the setup now gives up and keeps its old IDs. Then 171,000 inputs
caused no panic.

# Clients that have only the .proto

## The problem

Every benchmark used the SDK, which has a trunk, packed chains and a map of the leaders. Nobody had loaded the
ways in that others take. I drove them with a throwaway program: grpc-go, and protobuf or JSON over Go's HTTP
client. The machine was busy (load 60 to 280), so I trust CPU for a call and little else.
[The results](runs/results/stock-clients.md) have the runs before and after.

## One HTTP/2 connection is slow, and still is

With 3,000 callers, grpc-go on one connection got 2,300 pins and releases a second. JSON over HTTP/1.1, to all nodes, got 11,000
(75cd6bf). net/http passes each frame of a connection through one goroutine, starts another to write each
HEADERS frame, and walks over the open streams to choose what to write. A gRPC reply has two HEADERS frames.

| Tried, on 714df69, one short run each | Pins and releases a second, one grpc-go connection, 512 callers | |
|---|---|---|
| Gather the writes under net/http | 2,973 without, 2,626 with | I guessed that system calls were the limit. They were not. Never committed. |
| 128 streams in place of 4,096 | 3,044, then 3,482 | Go's own client then opens more connections: 4,989 became 10,703, with 2,000 callers. |
| Also keep Connect from flushing | 3,763 | Within the noise. |
| Also gather the writes | 4,223 | Perhaps 15% less CPU, for 120 lines. Not kept. |
| grpc-go's server, for connections that start with gRPC | Not built | A proxy may mix gRPC and JSON on a connection, and it is a third way past the guard. |

I chose 1,024 streams. A low limit has a price that I reasoned out and did not measure: grpc-go queues at the limit, so calls that wait
for one shard would hold up those for the others. At 6,000 calls a second, four shards and a failover of half
a second, 750 wait. The ceiling remains. A host sends four calls a second and never meets it; a proxy or an
orchestrator can. Eight connections to each node carried 11,703 where one to each carried 5,340.

## JSON

protojson took 16% of the nodes' CPU for pins of 30 layers. `server/json.go` writes the usual layer by hand
and leaves all else to protojson; a fuzzer compares the two. Writing JSON is now 4% at 40 presigned layers. Requests are
still parsed twice, so that bad JSON gets a reason. That is 3 to 4%, and I left it.

Unknown fields were ignored at first, as gRPC ignores them. But JSON is typed by hand, and a misspelt `parent` made a
root without a word. They are refused now, also in gzip and in gRPC's frames. The price is that a client which uses a
new field fails on an older node, which is better than being half understood. Binary requests are not searched for
unknown fields: a compiler has checked their spelling, and nodes of two versions must understand each other during an upgrade.

## Relays

Two calls in three reach a node that does not lead their shard. `GetSnapshot`, `GetLayer`, `Seal` and `Heartbeat` were relayed over
HTTP/2, and now go on the trunk. That took 40% off a `GetSnapshot`, the only one that I timed. The SDK shares the
code. The trunk's version rose, so an older SDK or node makes plain calls. Listings stay off the trunk, because a page can outgrow a frame.

A presigned chain is relayed spelled out, and so is encoded twice and decoded once, for about 10% of the CPU. Presigning at the first node would
save that, but the router would need the store. Not built.

## Listings held up grants

`ListHolds` and `ListHolders` read their pages inside the order. After 100,000 holds of one host were released, each empty listing
waded through their tombstones, and 100 at once took 650 ms. Both now read after their commit, as `ListSnapshots` did.
Beside four callers who list 1,000 holders at a time, the p99 of 500 pins a second was 37, 43 and 22 ms (92ccec4), and is 17, 19 and 15
(33bcc25). The median rose from 2.3 to 3.3 ms. I do not know why; the listers get 60% more done.

## No cliff

One run each. The first three are from 75cd6bf, the next two from 5a4c5eb with an early form of the cheaper presigning.

- A parent with 100,000 children: adds cost 535 µs at the start and 534 at the end.
- A namespace of 60,000: 10 ms for a page of 1,000, and 4 ms to find that none has a label.
- A host with 100,000 holds: fenced in 8 ms, and all released in 1.9 s.
- 50,000 fences by 2,000 callers: 2,300 a second, and no errors.
- 12,000 connections that pin one presigned chain of 60: the excess got `overloaded`, and no node passed 1.4 GB.
- By reading, not by a run: replies under 1 MiB are never compressed, so gzip costs nothing.

Not tried: TLS, a real network and its flow control, and clients in other languages.

# Clients without the SDK

What a call costs from a client that has only the `.proto` file, and sends each call to a node at random. The figure is the
CPU of all three nodes in µs, for three runs of 3 s each, old and new alternately.

| Work | Client | Callers | `92ccec4` | `33bcc25` |
|---|---|--:|--:|--:|
| Pin 60 layers, release | JSON, HTTP/1.1 | 512 | 839, 870, 1,016 | 743, 677, 748 |
| The same, presigned\* | JSON, HTTP/1.1 | 512 | 3,999, 4,172, 3,604 | 1,515, 1,471, 1,321 |
| `GetSnapshot`, 20 layers | Protobuf, HTTP/1.1 | 512 | 471, 526, 506 | 299, 306, 279 |
| Pin 20, add, PUT, publish, release twice, delete; presigned\* | JSON, HTTP/1.1 | 256 | 3,547, 3,357, 3,914 | 2,475, 3,004, 3,301 |
| The same\* | grpc-go, a connection to each node | 256 | 4,581, 4,417, 4,033 | 3,574, 3,361, 3,352 |
| Pin 20 layers, release | grpc-go, one connection to one node | 3,000 | 1,144, 1,199, 1,177 | 1,053, 944, 1,060 |
| The same | Protobuf, Go's HTTP/2 client, one node | 3,000 | 708, 762, 626 | 494, 431, 582 |

\* Most of this gain is the cheaper presigning of `d90e70b`, which landed between the two.

A lone JSON caller's pin takes 1.5 to 1.6 ms at the median. **One HTTP/2 connection carried only 3,000 to 7,000 gRPC calls a
second**, before and after, so a busy client should open several ([why](../../stock-clients.md)).

## The conditions

2027-01-04, a default `tidemark up` with its data in memory, so no sync cost anything, and a small catalog. The loops were closed,
with even traffic over eight chains, and each chain that came back was checked. The 32-core machine had a load average over 200 from
other work, so these runs say nothing about capacity. The load program is not in the repository.

# SDKs for Python and TypeScript

Sandbox platforms are written in Python and TypeScript, and the only SDK was in Go. The options below
were weighed by reasoning. Nothing here was chosen for its speed.

## How much of the Go SDK to repeat

The Go SDK holds layers, renews URLs, journals tokens and checks bytes. Each of those has needed
fault tests of its own, and three copies would have three sets of bugs. So the new SDKs take no holds at all.
They ask the agent for volumes, and the nodes for everything that has no bytes. What is left to get
right is one loop: send the same request again.

## Where the types come from

| Option | For | Against |
|---|---|---|
| protobuf and Connect or gRPC, in each language | Nothing to write | Runtime dependencies, whose versions must agree with the rest of a platform's. Python's generated classes read badly. The retries would still be ours. |
| Types by hand, and a test that compares them with the descriptors | They read best | The API gained well over 100 messages and fields in the hour in which the SDKs were written |
| **A generator of our own, over the JSON that nodes serve anyway** | Dataclasses and interfaces with the `.proto` files' comments, and no dependency | About 400 lines of Go to keep |

The generator parses the `.proto` files with `protocompile`, because the descriptors in the Go code have
no comments. It needs no installed tool, so its test can regenerate everything and compare.
It caught its first drift minutes after it was written, when a rebase brought the fields for encryption.

## A kill that means something

A node that is killed at a random moment almost never dies between a commit and its reply, and at every other
moment a retry under a new token does no harm. So the scenario has a proxy before each node and before the agent.
It lets the call succeed, kills the node that answered, and hangs up. It also loses every third reply.
Two things then show a new token: a second snapshot, and a compare-and-swap of a name that fails against itself.

A proxy that only passes TCP through was considered first, since it would leave TLS alone. It cannot tell a
reply from a handshake. The one that we have ends TLS with the node's certificate and passes the API key on.
The READMEs' examples and the tests of TLS go to the nodes directly.

## Failing at once

A wrong certificate used to look like a dead node, so the command line tried for 30 s, and then said
`unavailable`. Making every TLS error final would be worse: one node with an expired certificate would
fail calls that the others could answer, and a botched renewal would fail a running fleet's calls in place of delaying them.
All three SDKs now give up only if no node has ever answered this client, every node has been tried, and most
failed in that way. "Most", and not "all", so that a dead node does not hide the mistake.

## What use by hand found

The scenario passed at its first complete run. A script that used the packages as a platform would then found three things.

- **3,000 calls in one `Promise.all` failed.** Each opened a connection, the handshakes outlasted the 2 s that a
  first try gets, and each retry opened another. The first call gave up after 30 s. With at most 64 tries in flight, and
  the 2 s counted only once a try has its place, all 3,000 took 1.4 s. (One run each, with load averages of 30 to 70 on 32 cores.)
  Node's own `maxSockets` was not used, because a try's time would then run while it waits.
- **On Node.js 18.18 every call went to `/`.** That version took the path from the URL, and not from the options.
- **A fork needs a recent checkpoint.** After 150 checkpoints, 11 of 15 earlier ones had been merged out of the volume's chain,
  and so needed a grant of their own. The latest could be forked all 150 times. The method's documentation says so.

## Small traps that the interfaces close

- The API takes 0 for "never". A time to live of zero, or one that rounds to zero, is refused or rounded up.
- JavaScript writes `NaN` as `null`, which protobuf reads as "not set", and so as no quota. It is refused.
- In Python a string is a sequence of strings, so `write="team-*"` would have made a key for `*`. It is refused.
- `set_name` with an empty ID would remove the name. That takes `remove_name`.
- A volume's ID has 64 bits, and is a `bigint`. As a number it could be rounded, and `close` would then do nothing.

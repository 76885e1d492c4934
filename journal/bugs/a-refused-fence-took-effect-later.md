# A refused fence took effect later

- **Status:** fixed in 0.4; see the last section
- **Found by:** A tester (a model).
- **Tests:** `TestLateTriesOfARefusedFenceDoNotFenceAHostThatIsCutOff`, `TestAHostThatDiesAfterARefusalIsFencedHoweverSeldomItsCallerRetries` and, for the rest, `TestARefusedFenceStaysRefusedAfterAFailover` in `internal/hosts`

## How it showed

Somebody fenced a living host by mistake. The first try waited on a cut link between two nodes, and the next got `holder_alive`. The host was then cut off for 24 s, and the link came back.
The first try fenced it, its layers were deleted, and its volume read `EIO`. A release for another holder did the same.

## The cause

Each try was judged by the host's silence when it arrived. A fence has no token and no date, so the leader cannot tell a late try from a new request.

## The options

| Option | Verdict |
|---|---|
| Count refusals in the holder's row, and have each try cite the count, as deletions do. | This is the whole fix. It needs a new field and a new row format, and was not built. |
| Notice that the caller has hung up. | The news follows the request on the same link, and loses the race. |
| Have every fence listen for 20 s. | It would cover a change of leader, but delay every recovery from a dead host. |
| After a refusal, count silence only from a try. | Chosen. A late try, or a burst of them, gets `unavailable`, and nobody repeats it. |

A first draft wanted tries at most 5 s apart, as a question does. A program that retries more slowly could then never have fenced. So the first try counts until the host is heard again.

With the fix, the tester's script passed with a cut link, with a paused follower, and with a release.

A second tester found a gap. A rack's fence is refused as soon as one host is heard, and only that one was remembered. Once it had been fenced, one late try fenced the others, in 4 of 6 runs.
Every holder of a refused request is now remembered (`TestARacksRefusalCoversTheHostsThatHadNotBeenHeardYet`).

## What is left

The leader keeps the refusal in memory, so its successor does not know of it. Two late tries that arrive 20 s apart within one silence pass for a caller that is still asking.

## The cost

After a refusal, that holder's fence takes 20 s from its first try, even if it has long been silent. Other holders' fences are as quick as before.

## In 0.4

A fence has a token, under which shard 0 records its refusal. The refusals in the leader's memory, and their wait of 20 s, are gone. See [late requests](../late-requests.md).

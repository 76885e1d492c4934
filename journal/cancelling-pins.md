# Cancelling abandoned pins

## The problem

The promise check's `overload` broke promise 38 with seed 67. After a flood of 15 s in which a node froze, or all were killed, the Go SDK had not settled its abandoned pins in 90 s. The limit is 60.
For 70 to 80 s, up to a quarter of other hosts' pins were turned away.

A pin that timed out at a failed node may have acted, so the SDK repeated it in full and released its hold, one at a time for each client and shard.
Each repeat of an undecided pin made a hold only to end it. The repeats also [rank as retries](overload.md), of which a congested node admits four for each core.
The record's pins took 0.1 to 0.2 s, so by arithmetic that is 20 to 40 a second on a congested node, against tens of thousands of pins. The crowd's own calls are not in the record.

## The options

Only the last was built.

| Option | Why, or why not |
|---|---|
| More room for repeats | They had it before, and kept other hosts out for a minute. |
| One call that uses up tokens and releases their holds | The journal must hear of each release before it is sent, for a salvage, and a lost hold's release needs its receipt. |
| One call that uses up tokens and names their holds | It neither makes nor ends a reference. The holds are released as all others are. |

## How it works

`CancelPins` takes up to 32 tokens of one holder and shard. An undecided token is recorded as a refused request, so there is no new kind of row, and a late copy of the pin gets `token_mismatch`.
The answer waits for the bucket, because the caller forgets the tokens and has no receipt. The call takes over half of a host's slots, so a host records no more tokens a second than its pins could.
The door does not count it: it waits for the bucket, and would take the places of pins meanwhile.

The SDK begins batches once four pins wait for a shard. It has one under way for each holder and shard, and pauses for 1 to 2 s unless the last was full.
The repeats go on beside them, so an older node or a bucket that is down leaves things as they were.

## The result

`lab/promises/all 67 --only overload` ran once before, for 300 s, and once after, for 100 s. Both had the same three floods, on a very busy machine.

| The flood's other fault | Its backlog ended, before | After |
|---|--:|--:|
| A node freezes | not in 90 s | 6.7 s |
| All nodes are killed | not in 90 s | 5.9 s |
| A node is cut off | 21 s | 5.8 s |

No other host's pin was turned away later than 5 s after a flood.

## Limits

These are still repeated one at a time: `AddLayers`, the opens of sandboxes, the requests that a journal recovers, all requests of the Python and TypeScript SDKs, and **pins with a grant.**
A caller may send a grant's token again, and must then hear that the grant is used. For that, the batch would have to carry each pin's target, so that its record matches the pin.

The simulator and the model do not make this call.

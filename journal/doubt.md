# The doubt

## The problem

After an unclean stop a replicated shard cannot tell whether it has lost early grants. So it pauses all deletion until an operator comes, and a hold that was lost stays lost.
The operator cannot know more than the shard does. The holders can.

## The options

| Option | What became of it |
|---|---|
| Pause, and repeat all links, names and fences in rounds | It ran until the doubt replaced it. Every power cut needed an operator. |
| Answer no grant early | It stays as `wait_for_store = "always"`. Pins then fail in an outage. |
| A roster of holders on each shard | The model `tail` still has it. Each holder's first call on each shard would need the bucket. |
| Tickets from shard 0, receipts, and a roll call | **Chosen.** It began behind a switch. [The holders' side](tickets.md) came next, and then [the rounds went](without-rounds.md). |

[The log's page](../docs/internals/log.md#the-doubt) has the rules.

## Choices in building it

- **A group is named by its first serial.** That block's reservation is shipped, so the number is unique and only rises, on both engines. "From before this group" is then one comparison.
- **A roll call has one number,** which is a serial of shard 0, in place of an answer for each shard. An index by that number makes the verdict one short scan, however many tickets there are.
- **Spared proposals are put aside, and proposed again at the end.** A full mark would find them too, but it reads every row.
- **The shard adds a lost `AddLayers` again itself,** when it is shown the receipt. If the holder sent a new request, the receipt would have to stand in for a quota on a shard that cannot know whether the grant was lost.
- **The horizon keeps moving.** Stopping it would have kept old links' tokens valid, but it would stop all expiry too. So a tentative link shows the serial of its lost hold.

## What went wrong

| Fault | Found by | Now |
|---|---|---|
| A new group writes records before it enters its block, and each takes a serial. Its gap began after those, so a lost hold with one of these serials was in no gap, and its receipt was refused. | The simulation, with seed 9 of `TestDoubts`; `gapBeginsAtTheClaim` in the model `serial` | The gap begins at the cold start. |
| `durable` waited for a hold's serial. A restored hold keeps its old one, which counts as shipped at once, so a second regrouping lost a hold that was settled. | Reading; `restoredHoldSettlesBySerial` | It waits for the last restoration too. |
| The flag for others was to be read from the rows that survive. A deposed leader's log may have cleared it, while its successor still granted to others. | Reading | A change of the flag that is not shipped counts as set. |
| The link of a repeated `AddLayers` was dated by its shard's horizon, which lags after downtime. The parent's shard found it expired, and the receipt was refused for good. | The simulation, with seed 901 of `TestDoubts` | It is dated by the clock, and such a refusal is never final. |
| Another request had used a lost add's token since, and its hold was taken for the add made again. | The simulation, with seed 965 of `TestDoubts` | The fingerprints must match. |

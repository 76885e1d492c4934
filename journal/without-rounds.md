# Doing without rounds

## The problem

With [the doubt](doubt.md) on, and `salvage` offline, no running shard goes back in time. But the rounds that made shards agree again had three other users:
`gc accept-loss`, the findings on links, and rows that an earlier version left in the middle of a recovery. A shard's state was a phase, nine flags and a string of reasons.
The rounds' code is `internal/recoverer` at 1eaaa134. Nothing here was benchmarked.

## The options

| Question | Option | What became of it |
|---|---|---|
| Who drops what rests on an accepted loss? | The rounds | Every shard repeats all its links, names and fences, at least twice, and the shard grants nothing meanwhile. |
| | `salvage` | One lost object would need the whole cluster off. |
| | A task of that shard, which tells only the shards concerned | **Chosen.** The rows that already made a dropped layer wait for its foreign children say whom to tell. Other chains are served throughout. |
| Does a link's shard need an acceptance of its own? | Yes, as before | Without rounds, each link in a chain would need one more run. The second answer never saved anything, since the parent was already condemned. |
| | Only if no shard has dropped the parent, as after a salvage | **Chosen.** The shard then asks the parent's shard again, as it asks the store again about its own layers. |
| What of an unfinished recovery at the upgrade? | Finish it | That keeps all of the rounds for a case that the manual forbade. |
| | Refuse the rows, and leave it to the earlier version | Its rounds need every shard, and some may have been upgraded. |
| | Strand the shard until a salvage | **Chosen.** It ships nothing, so it has no base, and no other upgraded shard deletes either. |
| What of an earlier version's unclean stop? | Strand that too | A power cut during an upgrade would need a salvage. |
| | A doubt alone | That version gave no receipts, so its lost holds would count as released. |
| | One last pause | **Chosen.** Links are not repeated, so disks that really were rolled back need `salvage --disk`. |

## What went wrong

| Fault | Found by | Now |
|---|---|---|
| A roll call was named by the shard's group. A second loss in one group would have counted the answers to the first, and a holder could answer before its hold had ended. | Reading | It is called once the drop has finished, and named by the drop too. |
| Asking each shard once whether it is dropping misses a drop that moves on to a shard that has just answered. | Reading | All are asked twice, and their versions compared. |
| The first draft let `status` tell "has read its records" from the leader's memory, and the doubt from an earlier read of the state. | Reading `TestTheCollectorsStatusHidesNoPauseAfterACrash` | Both come from one state. |
| A link's lost hold is restored when a holder repeats its pin. If the only child's caller never got its answer, nobody did, the token expired, and that shard refused the parent's children for ever. The rounds had hidden that. | The simulation | The link takes a new token. |

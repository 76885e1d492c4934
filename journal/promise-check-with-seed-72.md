# The promise check with seed 72

A model that wrote none of the code ran it at 019ea118, after about a hundred fixes. Each configuration ran once, at its full length and with its usual limits.

```sh
lab/promises/all 72 --only upgrade,outage,disasters,tickets,powercuts,memory,disks,sandboxes,colddisks,plain,wakes
```

Four ran at a time, on eight cores that other work shared. The load average of the machine's 32 cores was between 38 and 188.

## Results

| Run | Faults | Calls | Result |
|---|--:|--:|---|
| `upgrade` | 69 | 33,116 | held |
| `outage` | 2 | 504,488 | held |
| `disasters` | 64 | 51,622 | held |
| `tickets` | 52 | 67,934 | held |
| `powercuts` | 80 | 39,082 | held |
| `memory` | 69 | 87,515 | BROKEN. The rule was outdated, and the same record holds under its replacement. |
| `disks` | 84 | 90,112 | held |
| `sandboxes` | 78 | 96,774 | held |
| `colddisks` | 79 | 68,214 | held |
| `plain` | 77 | 68,776 | held |
| `wakes` | 58 | 69,848 | BROKEN, by a deposed group's alarm. The rule is unchanged. |

`disks` and `colddisks` each filled the store four times, and nothing left the trash early, as it had with seeds 67 and 68.
`disasters` and `tickets` each had time for three disasters. Together they had all four kinds.
`doctor.py` caught all its 156 lies in the record of `plain`.

Not run: the other 28 configurations, the torture test and the audit.

## `memory`: new names were refused

`true_refusals` accused 97 answers to `SetName`, each `quota_exceeded` for lack of memory. The rule allowed that only for `AddLayers` and `Publish`.
But since [a tenant could fill the rows](bugs/one-tenant-filled-the-rows.md), a full node refuses new names too, as the manual and the changed promise 118 say.

All 97 came while a node was short of memory, and none was a removal. In 2 the name had never been set. In 95 a confirmed removal may have followed its last setting.

Adding `SetName` to the list would also have excused the refusal of a move or a removal. So the rule excuses only a setting whose name may not have existed.
`doctor.py` has four new lies, and each is caught: a move, a move of a name that was removed and set again, a removal, and a new name after the shortage.
The record was judged again, and the run was not repeated. No second model has reviewed the change yet.

## `wakes`: the deposed group raised its alarm

`recovers` saw one alarm, in one status: "another history of this shard owns the bucket", for shard 3.

| Seconds | Event |
|--:|---|
| 272.6 | `recover` ends on node2. The old group, node1 and node3, runs on without the bucket. |
| 294.0 | The partition heals. The old group's node3 reads the ownership record, and logs the alarm. A status shows it. |
| 294.2 | Both old nodes have given up their replicas of shard 3. |
| 294.3 | The next status shows node2's replicas, and no alarm. |

So the alarm was true, stopped only the deposed group, and needed no operator. No other rule was broken, and `fsck` was clean.
The check seems wrong here: it accepts no alarm in `wakes`, and passes only if no status falls into those 0.2 s.

The rule was left as it is, because the event `Alarm` does not name the node that answered. Only the logs show that.
An excuse by time alone would also hide an alarm of the recovered group. A strict one needs the shard's leader in the event,
and must accept only this text, from a node that the recovery left out, until that node gives up its replica. There was no time for a run that would test it.

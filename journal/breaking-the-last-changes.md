# Trying to break the last changes

A reader who had written none of them went through the product's changes from 3b6c8c98 to 6e8331c3, and a scheduler's calls before they were merged.
The aim was to lose data, get a wrong answer, leak a hold, or stop service or deletion. This was reading. No fault test and no load was run.

## Found

| | Shown by | Fix |
|---|---|---|
| **A schedule with a TTL could leave no snapshot.** It skipped a volume with no changes, so the last checkpoint of an idle volume expired, unless that was a sandbox's head. The volume still counted as saved, and could be closed. | Reading | Before it was merged, its author made a schedule refuse a TTL on a volume that writes no sandbox |
| **No node served on a store that refuses wrong bytes with a 500, or by hanging up.** The new probe of checksums took only a 4xx for an answer, and is part of a node's first check. The last release works on such a store, so an upgrade would have stopped it. None of the stores that we run is known to do this. | `TestAStoreMayRefuseWrongBytesInAnyWay` | Four such failures count as a refusal, if the right bytes are taken after each |
| **A restored marker lost the number of shards,** even if another bucket's marker had it. New nodes then used all shards at once, and a salvage asked for `shards` to be set. | `TestARestoredMarkerTakesTheNumberOfShardsFromAnother` | It is copied. If every marker is lost, so is the number, with those effects. |

For the probe, the other option was to distrust a store that gives no clear answer. Its nodes would then read every new layer, although the store checks them.

## Guesses that were wrong

| Guess | Why not |
|---|---|
| A decision that is run again keeps a result or a side effect of its first run | I listed the decisions outside `catalog`. They set their results anew, and those with side effects read no cold row or can be repeated. A pin can keep its first run's order for a chain, but that is of the same head. |
| The arbiter's cache learns something false from a row that was taken for absent | It remembers only holders, whose rows are never cold, and deletions, of which too many do no harm |
| A retried add of 60 deleted layers needs more than 32 runs | Their serials are consecutive, so one run misses them all |
| Fetched rows outlive a move | A move publishes new cold rows before it drops the hot ones, and that discards what was fetched |
| A rule that stops at its budget skips the rest | Each caller starts again from the rows, or is given what is left |
| A release time in the table `^` is lost in the trash, ignored by a copy, or alarms `fsck` | An undeletion dates the snapshot anew, a copy reads through `ReleasedAt`, and `fsck` passes over that table. No earlier format used the letter. |
| A chain that is read before its seal has committed differs | An entry has only an ID and a spec, which never change |
| The shorter kinds break format 10 | It had only text and three codes with no bytes, which are read as before |
| A checkpoint is shrunk under the move that reads it | One lock covers both |
| The kept table of sums is shifted by a block that is stored twice | Every stored block gets an entry |
| A riding release is confirmed by a deposed group, or is lost | It learns groups like any call, and any failure sends it again |
| An existing cluster gets the new number of shards | Only a new marker has one |
| Slower keep-alives end an old node's connections | The longest gap is 1.2 s, against a timeout of 2 s |
| A sleeping shard never wakes for some work | Every task takes a step in each round, of 30 s at most |
| The FUSE server is left with no reader | A request and the streak's watcher look at two flags in opposite orders |

## Left as it is

- The probe takes any 4xx but 408 and 429 for a refusal. One false 403 or 404 at that moment makes a node trust the store's checksums until the next probe, half an hour later. This was fixed later: only a 400 now ends the probe at once.
  That matters only on a store that repeats checksums which it has not checked.

## Not read

`internal/image`, `lab/`, the tests, and the Python and TypeScript SDKs' calls for images and hosts.
The searches in `tables/lanes.go` and the planning of moves were read once, and rest on their own tests.

## A second reading

Another reader went through the changes after 6e8331c3: the beat, the rationed witnesses, events, deleting a tenant, copying, regrouping after a removal, cancelling pins, and piped archives.
Again no fault test and no load was run. It found no loss of data, and nothing that shows one tenant another's.

| Found | Shown by | Fix |
|---|---|---|
| **The ration of witnesses nearly stopped seals while the only other zone was down,** or only one peer lived. Each poll must then ask every peer, and a node got 20 further questions a second. Ownership records share that ration. | `TestTheRationStopsNoSealsWhileNoCommitteeIsAlive`: with 6 of 12 nodes, 100 seals took 22 s of virtual time | There is no ration while the peers that gossip hears cannot make a committee |
| **A test in a `synctest` bubble could crash the race detector.** | One crash of `internal/store` | See [tests that failed by chance](tests-that-failed-by-chance.md#a-crash-of-the-race-detector) |

For the ration, I rejected lifting it whenever the other zones' witnesses are late or fail. A store that stalls causes just that, and does not silence gossip.

| Wrong guess | Why not |
|---|---|
| A cancelled token keeps a receipt from restoring its hold, or stays in a journal | `reclaimToken` drops any record, and `token_mismatch` ends the journal's entry |
| `namespace delete --now` purges a sandbox that was undeleted after it was listed | An undeletion changes the generation |
| A copy calls a layer of over 32 parts corrupt | Nodes accept so many only of the largest size, which the copy keeps |
| A deletion with no tombstone is told as a publish | Every deletion goes through `DeleteSnapshotRow` |
| The fake node in the test of cancelled pins grants again once some holds are released | It keeps released holds, so its count never falls |

These were left as they are, and rest on reading alone:

- An import from a named pipe that has no writer yet sees an empty archive, and fails.
- With several buckets and few descriptors, reads of small layers may take all of one slow bucket's connections for glances, and not half.

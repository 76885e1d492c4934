# Racing the store's conditions

## The problem

Blocks of IDs, the marker and the ownership records all need one winner. The probe sent its conditional writes one after another, and so did `doctor`.
A MinIO with two pools passed both, and yet let two simultaneous create-only PUTs win in 25 and 35 races of 100. With one pool it did in none.

## The options

The figures are computed from one race in four. The new probe has been tested against a fake with that rate, and has not run against MinIO itself.

| Races of each kind | Misses such a store | PUTs | Verdict |
|--:|--:|--:|---|
| 2 | 56% | 10 | Each node, at its start and each half hour. Three nodes miss it for an hour 3 times in 100. |
| 32 | 1 in 10,000 | 160 | A founding, and `doctor`. Each minute, it would cost a node about $35 a month on S3. |
| 64 | 1 in 100 million | 320 | Only while the store counts as unfit. |

Two races in each minute were tried first. They took an idle node from under 420 writes and listings an hour to 986, which its test of costs refused.

One number cannot serve all three. A node probes an unfit store again and again, so with two races it would take the store back within seconds.

The loser's error is not judged, since S3 answers 409 as well as 412. A node that restarts forgets what it has found, and uses such a store until its probes find it again.

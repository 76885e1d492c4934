# A sandbox's labels and parent

A model that wrote a tree search on 0.3 needed a database of its own, only to remember which sandbox came from which, and to find a search's sandboxes again.

## The choices

| Question | Choice | The other way |
|---|---|---|
| Can labels change? | No. They are part of the creation's request, and so of its token's fingerprint. | A change would need a version, as an expiry has, or a late request would undo a later one. Scores can be labels of checkpoints. |
| Where are they kept? | At the end of the sandbox's row, with at most 512 bytes. | A row of their own would allow more, but a read and a listing would need two rows for each sandbox. |
| Is there an index? | No. A search reads the namespace's rows, up to 20,000 of a shard for each page. | Each fork and each deletion would write one more row for each label, and those are the calls that a search makes most. |
| Does a fork inherit labels? | No. | The source's shard would have to send them, and `best=true` would spread. |

The row already had the original of a fork, but only until the first checkpoint, to recognise a repeated request. The parent is a field of its own, which stays. It is an ID and no reference, so it keeps nothing alive.

## Its own size

`ls` showed 113 MiB for each checkpoint of a tenant that stored 621 KiB, since it counts the template. A sandbox now shows the layers of its head whose serials are above its own, which a read adds up.
That needs no field, works for sandboxes of earlier versions, and costs a checkpoint nothing. A stored count would have had to follow every merge and rollback.
It leaves out older checkpoints' layers that a merge has replaced, and those that a volume had saved elsewhere before `--save-as`. What a deletion would free depends on the forks too, and is another question.

## Not built

A host that creates and opens a sandbox in one call gives it no labels, because its grant would have to name them.

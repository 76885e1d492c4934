# Guarding against empty variables, hostile layers and our own tools

**Empty variables.** `push --parent "$S" --diff` with `S` unset published zeros in place of the parent's pages. The same
mistake turned `prune --namespace ""` into the default namespace, and `--cluster ""` into whichever cluster the
environment named. A check in each command would be forgotten in the next one, so one check runs before all commands,
and a flag has to opt out. `files.Push` also refuses a diff without a parent, for callers in Go.

**Indexes.** Restoring an empty file from 128 MiB of hostile layers took 1.7 GiB, because two bytes of an index decode
to 24. A limit for each layer would either admit 60 times too much or refuse a large base, so the budget is for the
chain. The same restore now fails after 569 MiB. A VM with 64 GiB of memory, 1 TiB on its disk and 59 checkpoints of
1 GiB in scattered pages is charged 764 MiB, and the budget is 768. A limit on readers alone could make a confirmed
snapshot unreadable, so push computes the same cost and merges layers before it would pass the budget.

**Terminals.** A host's name reached an administrator's terminal with its escape sequences. Refusing such names would
not cover file names inside layers or errors from a store, so we escape on output. JSON needed it too: encoders leave
U+009B alone, and some terminals obey it.

**Tools that destroy data.** `torture --cluster` deleted a real cluster's snapshots without asking. A flag such as
`--force` would be pasted along with the wrong file, and a setting on the nodes would be on in every cluster of
`tidemark up`. So the tools ask the cluster itself: it must have no holder and no layer. Bench runs many times on one
catalog, so it leaves a claim, and refuses once any other host has registered. The check runs only at the start, so it
does not protect somebody who begins to use a cluster while it is being tortured.

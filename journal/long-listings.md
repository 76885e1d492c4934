# Listing millions of snapshots

## The problem

`ls` of 2 million snapshots took 110 s and 1.1 GiB, and `prune --dry-run` 92 s and 1.6 GiB. The table kept every row to align its columns, and then wrote each cell with a system call.
Each page of `Prune` listed the whole namespace again.

## The changes

| Change | What it gains |
|---|---|
| The table is written every 1,000 rows, through a buffer | Memory no longer grows, and 1,000 rows take two writes. |
| Pages of 5,000, fetched while the last is printed | A fifth of the commits. Tenants still get 1,000, since a page is their turn. |
| `prune` keeps what the user is to confirm in a temporary file | One batch in memory |
| A node remembers the IDs that `Prune` has found to be due | One listing for each node that a run reaches, and not one for each page |
| That listing has no sizes | Only the chains of the page are walked. |

For `Prune` there were two other options. Pages in the order of the listing need no memory, but ancestors must go first, and keep-last knows nothing until it has seen a whole family.
A stream in one call would lose its place at each failure. The remembered run is only a hint: any node can go on from the token, and each page that deletes is judged again,
from [its snapshots' groups](retention-of-changes.md).

## Results

`BenchmarkListing` in `lab/background` ran on three cores of a busy machine. Other work on the nodes landed between the two runs.

| `ls` of 200,000 snapshots | Time | The command's processor time | The nodes' |
|---|--:|--:|--:|
| Streaming alone | 3.8 s | 2.4 s | 5.2 s |
| With long pages, one buffer for chains, and no escaping of plain text | 2.4 s | 1.3 s | 3.3 s |

| 2 million snapshots, in one run | Time | Memory | The command's processor time | The nodes' |
|---|--:|--:|--:|--:|
| `ls` | 21.7 s | 53 MiB | 12 s | 30 s |
| The same, reading a shared layer once for each page | 19.1 s | 58 MiB | 14 s | 24 s |
| `prune --dry-run` | 61 s | 72 MiB | 18 s | 102 s |
| The same, also keeping to one node, and fetching a page ahead | 37.6 s | 73 MiB | 19 s | 59 s |

The aim for `ls` was 20 s and 100 MiB, which it just meets. `prune` had listed everything once on each node, because the SDK left a node after any slow call.
It still reads each snapshot twice, to sort them and then to show them. Most of what is left is encoding and printing.
`--json` streams too, but takes 88 µs for each snapshot, since it encodes each twice.

The first run of `prune --dry-run` took 55 s. A wrapper dropped the new field from its requests, so every shard sent everything, as one of the last release does. The answer was right.

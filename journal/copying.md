# Copying to another repository

In a trial, `restore` and `push` lost the labels and the VMM's record, and stored 90 MiB for a checkpoint of under 1 MiB.

A layer names its ancestors by their places and sums, and never by an ID. So `copy` sends layers as they are, with the head's key, and unpacks nothing.
The price is that both repositories have the same layer keys, and that a copy takes along what its ancestors had and it has overwritten.

The options for finding what the destination has were compared by reasoning, and only the last was built.

| Option | Outcome |
|---|---|
| An index of layers by checksum | Each upload would pay for it, and it would tell a tenant what others have. |
| A file on the copying machine | Another machine would send everything again. |
| Reading each snapshot's chain | A call for each snapshot of the namespace. |
| **Labels with the checksums' first digits, as imports have** | Chosen. The best claim is pinned, and only layers with the same whole checksum are shared. |

A copy is published as a fork. As a push, the late copy of an old snapshot would displace a newer one under keep-last.

Layers go through a scratch file, because an upload must declare each part's checksum, and the catalog keeps only their joint one.

With both clusters on three cores of a busy machine, and their stores in memory, one run sent 539 MB in 1.8 s. A sibling's 217 bytes took 36 ms, and a repeat 15 ms.

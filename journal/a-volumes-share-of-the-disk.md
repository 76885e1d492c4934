# A volume's share of the disk

Volumes keep their unsaved writes on one disk, which had no budget. One guest could fill it. Every other guest then got `ENOSPC`, and no checkpoint had room to build its layer, so nothing could free the disk but dropping a volume.

| Option | Why not |
|---|---|
| A fixed size for each volume, by a flag | No default suits both a 50 GB and a 5 TB disk, and a default of "none" fixes nothing. |
| An equal part for each open volume | Most volumes are nearly idle, so a template's build would be refused on an empty disk. |
| The file system's project quotas | They need XFS or a specially made ext4. |
| **Half of what the others leave** | Chosen. The maps and descriptors already follow this rule, and the other half is just the room that the volume's own checkpoint needs. |

Only the last was built. On a disk of 160 MiB, its test demands that a volume gets from 70 to 80 MiB, and that both it and its neighbour can then be saved.
The first 64 MiB are never refused, so a small volume makes no `statfs` call. A larger one makes one for each 4 MiB of new blocks. The cost was not measured.

Writebacks of shared mappings are exempt, because the kernel drops a page that is refused. So a guest with writable persistent memory is bounded only by that file's size.

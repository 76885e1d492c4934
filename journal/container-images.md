# Importing container images

## The problem

A template began as a container image, and took eight steps to make: unpack as root, `mke2fs -d`, push, and so on. A second image that added 1 MiB to a base of 62 MiB stored 63 MiB, because its blocks had moved.
We wanted one command with no root, 1 GiB in under 15 s, and under 3 MiB for that second image, with nobody naming its base.

Only the chosen design was built. The other options below were rejected by reasoning, and have no measurements.

## Making the file system

| Option | |
|---|---|
| Unpack into a directory, and run `mke2fs -d` | Owners and devices need root, and hostile paths meet the host's file system. |
| Give `mke2fs` a tar archive | Debian 12's version cannot. Every host would need it, and we would still flatten the layers ourselves. |
| **Write ext4 ourselves** | About 1,000 lines, since the writer never reads. Paths are looked up in memory, and each file goes from the archive straight to its blocks. |

Owning the allocator also makes sharing exact. Blocks and inodes are given out in the order of arrival, and never move. So the disk after an image's first layers, a *stage*, is the same for all images that begin with them.

The disk has a journal, because a checkpoint without a VM is a power cut. It has no checksums of metadata, since layers have their own. Large directories are linear, as with `mke2fs -d`; `e2fsck -fD` indexes them.
Each file with extended attributes takes a block for them, and a sparse file takes its full size. Neither is stored twice.

## Reading images

We began with go-containerregistry, which reads all three sources. But its registry client imports Docker's command line, and allows plain HTTP for private addresses.
ORAS adds three modules in all, and reads Docker's passwords too. It does not know Docker's archives, and its reader of layouts loads every manifest in one, so `local.go` opens both with a bound on each document.

## Sharing

| Option | |
|---|---|
| Push the whole disk on the nearest earlier import, and let pointers find the equal blocks | It is the simplest. But the new image keeps its sibling's layer for ever, and a host with a grant for one image can decrypt the other. What the sibling has deleted of the base cannot be pointed to. |
| Publish a snapshot for each of the image's layers | Users would find snapshots that they never made, and would have to delete them. |
| **One snapshot, with a layer for each stage** | A later import builds on the middle of that chain. It gets only what both images have, and the collector needs nothing new. |

The configuration has a last layer of its own, because two images with the same files can differ in a secret. Images can have over a hundred layers and chains only 60, so an import stores its last two stages and the largest others, up to 16.
That is the design's cost: if a base ends between two stored stages, a sibling stores the rest of that group again.

**A label proves nothing, and neither do sums.** Our first thought was that a wrong base is harmless, as blocks are matched by their sums. But a reader never compares a compressed chunk with those sums.
The format accepts that because an ancestor's writer has chosen the guest's software anyway. That is untrue of an ancestor that was found by a label. So an import reads its whole base, compares it with its own stage, and checks every sum.
`TestImages/BadBases` plants a base with the right bytes and one false sum. The price is that a second image takes nearly as long as the first, and fetches the base's layers from its registry again.

A host may list nothing. So its agent names the stages, and the scheduler's SDK finds the base and signs it into the grant.

## Results

These ran as the user `nobody`, on three cores that the local cluster shared, of a machine with a load of 140. All files were in memory, and the disk had 10 GiB. umoci made the images from Debian's `/usr`, with gzip.

| Image | Seconds | Stored |
|---|--:|--:|
| 51 MiB, 1,501 files | 0.79 | 16.0 MiB |
| The same on a disk of 1 TiB | 0.91 | 16.1 MiB |
| That and 1 MiB, from a layout; another such image, from a registry on loopback | 0.55; 0.67 | 1.01 MiB each |
| The last one again, from a Docker archive | 0.42 | 530 bytes |
| 1.08 GiB, 64,406 files, and 1 MiB | 10.8, 11.2, 10.8 | 386 MiB |
| Its sibling, with another 1 MiB | 9.1, 9.0, 8.8 | 1.01 MiB |

The large import took 17 s of processor time, so three cores could do it in under 6 s. It takes longer because one gzip stream has one core, and packing and uploading begin only when a stage is whole and checked.

The sibling's disk passed `e2fsck`. Mounted by Linux, it differed from umoci's own unpacking only by `lost+found`, according to `rsync -naHXc --numeric-ids --delete`.
An agent ran 14 small imports, and its server was killed 0.2 to 1 s after each had begun. That left 14 snapshots with identical disks, and no hold.

## What went wrong

The first version asked a node who the caller is, to learn its default namespace. A cluster without credentials does not serve that call, so the plainest command waited for ever.
Every test had used credentials, and every timed run a namespace. The client now reads its own key.

A second reading found that an agent's import had no limit on the state directory's disk, so one large image could leave the running VMs no room for their writes. It now takes at most half of what is free when it begins.

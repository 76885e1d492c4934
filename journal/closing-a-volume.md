# Closing a volume

## The problem

`volume close` dropped unsaved writes without a word, and closed a volume under a running QEMU, whose guest then got I/O errors.
Any exception in a Python `with` block did both. The help warned of it, which saved nobody.
A careful caller who closed only volumes with 0 unsaved bytes still lost what was stored through a shared mapping, since the listing did not count that.

## What counts as unsaved

| Option | Result |
|---|---|
| The overlay has any change | A volume that was just created, and one whose saved VM `--no-vm` has just dropped, could not be closed. |
| `dirty_bytes` is not 0 | It misses a new empty file, the removal of one, and a file that was extended. |
| **Bytes, names or sizes differ from the last checkpoint, or from what was created** | Chosen. |

The check and the end of the overlay are one step under the lock that every change takes. So a write either fails, or makes the close fail.

## What counts as a running VM

The agent starts no VMs, so it goes by signs: a file that is open for reading and writing, a QEMU that listens on the volume's socket, the process of the last
Firecracker that opened a file, and an open memory file that no other volume has. Forks share one inode for their memory, so an open of that does not say through which volume it came.
Refusing whenever that inode is open would keep an idle fork from closing while its siblings run. Searching `/proc` costs time for each process of the host, and misses other PID namespaces.

The kernel sends FUSE's release after `close` has returned, so a close waits up to 3 s for the signs to go.

## Mappings

A listing has the dirty pages written back, with the code that checkpoints use. `cachestat` would count them with no side effect, but needs Linux 6.5, so both would have been needed.
A page whose writeback fails is lost, so a listing skips this while the disk is nearly full. A close does not depend on it: a mapping keeps its file open until its pages have arrived.

## Blocks in the SDKs

A `with` block that ends normally raises the refusal. One that ends with an exception keeps that exception, logs the refusal, and leaves the volume open.
Taking a checkpoint at the end of the block was rejected, because it would publish the half-done work of a failed step as the sandbox's newest state.

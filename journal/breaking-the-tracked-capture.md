# Trying to corrupt a guest with the tracked capture

A model that had not written [the tracked capture](tracking-writes.md) read all of it, and the parts of three Firecracker releases on which it rests. **No snapshot got a wrong page.** One bug could stop every volume of a host, and one gap could have lost a page. Both are fixed. The capture stayed off until [the points at the end were settled](switching-tracking-on.md).

The machine was busy, so most of this was reading. The runs used QEMU without KVM and the stand-in for Firecracker, on Linux 7.3 without swap space.

## While it is off

We read every change that tracking made to the earlier capture, and found none that alters a snapshot. No process is traced or protected. A Firecracker is now resumed even if its volume was closed during the pause. The first fix below adds one scan of one page for each of a Firecracker's areas.

## A marker was copied, and the server waited for itself

An evicted, protected page of the memory file leaves a marker, which `PAGEMAP_SCAN` shows as a private page in swap space. The survey knew that, but three cases did not:

- A page was evicted between a round's protecting and its closer look.
- A Firecracker went back to captures by diff. It keeps its protection, so it goes on getting markers.
- The agent lacked the machine's `CAP_SYS_ADMIN`, without which no marker can be recognised.

"What it cannot tell is copied" gives the right bytes. But the copy faults on the agent's own mount, on an ordinary thread, and perhaps during the pause.

We brought the second case about while the store refused reads, and killed the server. We expected a hang, and **at first there was none**, because the kernel had read ahead, and that wait can be killed. With `MADV_RANDOM` in the stand-in, the thread stayed in `request_wait_answer`, kept the server's locks, and no next server started. Only aborting the mount ended that. As we remember its code, the kernel also stops reading ahead after many misses, which we did not bring about.

Now each of those scans removes the markers, and an agent that cannot recognise one tracks nothing. The same run then passed. Copying on isolated threads would also end the hang, but not the wait for the store, and it would need a change of thread for each extent. We did not build that.

## A disk on an unlisted mount counted as buffered

A round waits for reads only if the VMM may read directly. A disk whose mount the process does not list, as after a `chroot` or a lazy unmount, counted as buffered. So did ZFS, which has `direct=always`, and an overlay, which may lie on FUSE. A slow read of such a read-only drive could fill a page after it was copied. A test showed the wrong answer for an unlisted mount; we did not go on to lose a page. Now a disk is direct unless it is known to be buffered.

## What held

| How | What |
|---|---|
| Run: 338 snapshots, each compared page by page | Four checkpoints at once of a busy stand-in with a balloon, booted, loaded and forked. Some were cancelled, left the VM out, met another writer, or followed a rewrite of most memory. 213 came from runs with `--save-as` among those. |
| Run: the author's tests | Kills of the server and the supervisor, a full disk, failed uploads, direct reads and locked memory. |
| Only read | Swap, huge pages, vhost, older kernels, a second VMM on a volume, and a published checkpoint that the volume cannot build on. |
| Only argued | Merges, a checkpoint that takes a layer's place, and lost layers. The Tracker needs only that the volume's file keeps its bytes or fails, as a disk does. |

## Before it is switched on

1. Both rigs must pass with it on all three releases, with a Linux guest, drives, a balloon, pluggable memory and a strict seccomp filter.
2. `TestRandomLivesOfATrackedVM` must pass on the oldest kernel that is tracked, which is 6.7, and a guest must verify itself under hardware KVM.
3. **A Firecracker whose guest runs VMs is still tracked,** unlike such a QEMU. Refuse it, or show that it does no harm.
4. Kill the server while a cold VM waits for the store. Registering, protecting and closing a userfaultfd take the VMM's lock on its mappings, and that wait may outlast the kill too. This is a guess.

**Before QEMU's balloon is made to work on a volume,** copy on isolated threads, or hold discards back during a copy. A page that is discarded just before it is copied faults as a marker does. Today QEMU fails before it discards anything.

Three smaller faults were read, and left:

- With a wrong directory, each try leaves two files with new names there, one of which can have all of the VM's memory.
- The list of captured pages may use only half of a volume's reserve. So a booted Firecracker's first checkpoint can be refused if its volume has changed too many files.
- After a full snapshot has zeroed unplugged memory, a loaded VM that plugs it in sees the mapped file's bytes, while later snapshots have zeros until it writes there. Captures by diff do the same.

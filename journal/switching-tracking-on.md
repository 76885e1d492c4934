# Switching the tracked capture on

[The attempt to break it](breaking-the-tracked-capture.md#before-it-is-switched-on) left four conditions, two ways to a wrong snapshot, and one run that had timed out. The model that settled them had written neither the capture nor that entry. A third has since [tried to break what it changed](breaking-the-data-path.md).

## Two wrong snapshots

Both were real, and a test shows each without its fix. Both also hit a VM that is not tracked.

**`--as-is` after a failed capture** published the pages that had been copied ahead beside the older state. A volume knew that a VM had been captured only from a file that a capture writes last. Now a note says that one has begun, and outlives the server. While that note and `state` exist, a checkpoint must name its VMM or leave the VM out. We thought of ending the note when somebody else writes the state, but after a kill of the agent that may be the failed capture's own Firecracker. Removing `state` ends it.

**Memory that was plugged in again** was zeros in the snapshot, while the VM saw the mapped file's bytes. A full snapshot had zeroed it, and the next diff took the volume for that file plus the VM's own pages. A guest may not rely on such bytes, but a checkpoint should have what its VM sees. So a full snapshot that zeroes anything but a hole of the mapped file is no base for a diff. Only a snapshot that was pushed, or saved by 1eaaa134, has bytes there.

## The conditions

| Condition | Outcome |
|---|---|
| Both rigs, on three releases, under a strict filter | [The guide](../docs/how-to/firecracker.md#what-was-run-and-what-was-not) lists the runs. The rigs now fail if a capture that should be tracked is not, and the small guest has a driver for the balloon. |
| The oldest kernel that is tracked | We had no 6.7, so tracking needs 6.12, on which the random lives and the Linux rig have run. |
| Hardware KVM | **Not met,** for want of such a machine. The Linux rig runs the kernel's own `kvm-amd` with nested paging, on an emulated processor. |
| A Firecracker whose guest runs VMs | Only argued. None of the three releases saves KVM's nested state, so their own snapshots cannot be relied on for an inner VM either. The pages that KVM pins belong to that inner VM. |
| A kill while a VM waits for the store | **The guess was right,** and the hang is fixed. |

A fault can wait for the store while it holds the VMM's lock on its mappings, and closing a userfaultfd needs that lock. We had a read of `/proc/PID/mem` hold it, and killed the server. Its last thread stayed in `userfaultfd_release`, no next server answered, and so every volume of the host stopped. Now only [isolated threads](../internal/agent/isolated/isolated.go) have that descriptor, and make every call on it. That costs one thread for each tracked Firecracker, and two for each QEMU. Letting the supervisor keep a copy would have stalled QEMU's discards while no server reads them.

Our Firecrackers use glibc, and the released filters are for musl. So each release's own filter got the calls that glibc makes instead: `openat`, `lseek`, `statx`, `newfstatat`, `epoll_wait`, `tgkill`, `getpid`, and `mprotect` for a growing heap. We first forgot `lseek`, and took the result for a deadlock of the agent. It was Firecracker's handler for the refused call, which waited for the lock on the time zone that it had interrupted.

## The scenario that had timed out

[`devices.sh`](real-vmms.md#a-failure-that-is-not-explained) keeps its workload and its limit. Its last snapshot is now compared with the process, byte for byte, and a timeout prints whether the VM's threads still make progress. It has run once on each release since, and passed.

Its time depends steeply on the load, we think because the guest's timers and its busy disk come first. Its first cold check took 76 s with three cores to itself, and **271 s** beside one other emulated host, where the limit is 300. The failed run had three hosts and other tests on three cores. So slowness explains it, though nothing can now prove what that one run did.

# VMs must outlive the agent

A VM's memory is a mapping of a file that the agent serves. If the FUSE connection ends, the next page fault is a `SIGBUS`, for every VM on the host. So a crash or an upgrade of the agent must not end it.

## The design

The connection lives while any process has its descriptor. A supervisor keeps that, and starts servers. Since Linux 6.9 the kernel can resend the requests that a dead server had taken. The server has no orderly shutdown: an upgrade waits 100 ms for the requests in hand and then exits as a crash would, so there is one path, and every test of a kill tests it.

Nothing that the kernel remembers may be in the server's memory alone. Node IDs are hashes of a volume's ID and a name. File handles mean nothing, except for those of memory files: each is an empty file on disk, named after the request that opened it, which keeps its number when it is resent. That is how a new server knows that a closed volume's memory is still mapped.

## Why we read the device ourselves

go-fuse's `Server` takes the first request that it reads for the kernel's greeting, and answers it before it starts any other reader. For a second server that request may be a fault that waits for the store. It also cannot stop reading without unmounting, and it reads into fresh buffers. From reading the kernel's code, a process that is killed while the kernel faults in such a buffer fails the request with `EIO`; we did not see that happen. So go-fuse's `ProtocolServer` decodes and encodes, and about 250 lines of ours move the bytes, with buffers that are resident and bounded. The price is no `splice`, and an API that go-fuse calls experimental.

## The dead server that keeps its locks

A push into the page cache waits for each page's lock, and `SIGKILL` does not end that wait. If the page is locked by a fault that the server had not answered, the process cannot exit until the *next* server answers it. But the next needs the state directory's locks, which stay taken while any thread shares the descriptor table.

| Option | Why not |
|---|---|
| Start without the locks | A dying thread may still be in a `pwrite`, which could land after the resent write and a newer one. It may also take a request after the resend, which nobody would answer. |
| Push from another process | A copy of each page, or shared memory and a protocol. |
| **Push from threads that have their own descriptor table** | Chosen. It costs a handover between threads for each push. |

The locks are now released exactly when every thread that could do harm is gone. So the *server* sends the resend, once it has the lock, and the supervisor sees death as the end of a pipe and never waits for an exit. `TestAServerThatIsKilledInAPushKeepsNoLock` builds that state, and fails without the separate table.

For the same reason the server never touches its own mount from an ordinary thread, and never has to invalidate a name: the kernel is told to look each one up again. The memory file is the exception, because the kernel drops an inode's pages with its last name.

## When the supervisor dies

The server runs on. The next supervisor finds it through its lock, and copies the descriptor out of it with `pidfd_getfd`, which needs no protocol between two versions. If both die, only systemd's descriptor store helps.

## Kernels that cannot resend

There, a request that a dead server had taken is never answered, and its caller cannot even be killed. So each server reads from a clone of the device, whose requests fail when it is closed. We expected each such failure to reach the VM, but the kernel tries a read through the page cache once more, and that one waits for the next server. Direct reads fail.

We also thought of reading requests straight into memory that the supervisor shares, and replaying them from there, which would work on any kernel. It must keep each reply too, or a replayed write could overwrite a newer one. It was not built.

## Nobody may write to the memory file

Refusing `WRITE` is not enough. The kernel copies the bytes into the page cache first, where every fork has them mapped, and a shared mapping asks nobody. Direct I/O for writable descriptors would avoid that, but each `mmap` of one drops the file's cached pages, for all forks. So the `open` is refused. QEMU before 8.2 opens its memory with `O_RDWR` even to map it privately, so it is let through, by its name and command line. The first rule, any program with "qemu" in its name, would have let `qemu-io` write.

## Fencing the last boot

On disk, a reboot and a clone look alike. Identifiers of the hardware alone fail for clones that copy them, and silence alone fails for an original whose agent is stopped. The agent needs both, and each has a planted bug. A holder that is heard twelve times is another machine's for good, so that its later silence cannot get it fenced.

## A read can outlive its process

We believed that the kernel keeps a thread until its request has an answer, and so gave up a waiting read only while `SIGKILL` was pending for its thread. That holds for direct reads. A page fault, however, sends its read in the background and waits for the page, and that wait can be killed. The read then stays behind and keeps the file open. On a fenced host it can never succeed, so the image was never released and the agent never took a new holder.

The test of fencing had passed by luck: it kills its reader after 500 ms, which is just when the agent looks at the thread for the second time. On a busy machine it failed. A trace showed the thread in `folio_wait_bit_common` at two checks, and gone at all later ones.

A read through the page cache now also ends when its thread has exited. Other threads that wait for the page read it again. We ask with signal 0 and do not trust a missing entry in `/proc`, which `hidepid` also causes, because failing the read of a live VM would crash it. A thread outside the agent's PID namespace has the ID 0, and its reads still wait until they succeed. `TestAReadThatOutlivesItsProcessKeepsNoHold` needs no luck, and fails without the change.

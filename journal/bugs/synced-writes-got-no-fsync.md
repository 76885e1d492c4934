# Synced writes got no FSYNC

- **Bugs:** H1, H2, syncfs-of-volumes
- **Status:** H1 and H2 are fixed, and syncfs-of-volumes is open
- **Tests:** `internal/agent/synced_writes_test.go`, `TestOnlyWritebackDrivesPassFlushes`
- **Cost:** A Firecracker drive of the default type is about ten times slower; see below.
- **Found by:** A model, as the tester of hosts.

## How it showed

A host crashed after a write had been confirmed as durable. The reboot dropped the write, and `close` needed no `--discard`.

## What caused it

The agent waited for an FSYNC that never came.

- **H2:** Firecracker's default drive, which the guide used, offers no flush. A guest takes that for a disk with no cache, so its `fsync` sends nothing.
- **H1:** The kernel sends no FSYNC after an asynchronous write with `O_DIRECT` and `O_DSYNC`.
- **syncfs-of-volumes:** The kernel passes neither `sync` nor `syncfs` on to an ordinary FUSE mount.

## How it was fixed

`FS.mustSync` names the writes that the agent syncs before it answers. They include each write to a running Firecracker's drives, until its API has said that all are `Writeback`.
The agent asks in the background, since the thread that would answer may be waiting for the write. The guide now gives that type.

| Option, not built | Why it lost |
|---|---|
| Change only the guide | Saved VMs and users' programs keep the default. |
| Refuse such drives | No VM that is already saved could be resumed. |
| Flush every second | The last second's confirmed writes are lost. |
| Only make `close` need `--discard` | The writes are lost all the same. |
| Take a first FSYNC as a sign of `Writeback` | Firecracker syncs every drive when it saves a VM. |

## The cost

A small guest under Firecracker 1.16.2 kept 16 requests of 4 KiB under way, half of them writes. Each figure is from 3,072 requests, on a busy machine.

| Drive | Requests a second: booted, after a checkpoint, resumed |
|---|---|
| `Writeback`, attached | 29,500, 49,400, 27,500 |
| `Writeback`, not attached | 1,900, 25,600 |
| The default | 2,500, 3,000, 2,500 |

## The attempt at syncfs

The writes are still lost, but no longer as if they were saved: `close` needs `--discard` for a volume from which a reboot has taken all its writes.
A minimal FUSE server on Linux 7.3, with protocol 7.46, showed what `sync -f` sends.

| Option | Result |
|---|---|
| An ordinary mount | No SYNCFS arrived. |
| A `fuseblk` mount on a loop device | SYNCFS arrived. It was built, and is not safe; see below. |
| `FUSE_HAS_SYNCFS` | It comes with protocol 7.47, so this kernel could not test it. |
| Sync every write | About ten times slower, as above. |
| Read the unsynced maps after a reboot | A map may mark a block whose data never arrived, which would put zeros over saved data. |

## The mount on a block device

[The patch](../../lab/alternatives/fuseblk/README.md) makes the open bug's test pass on Linux 7.3. Its programs and those of cb26539d then ran the same steps, once each:

| Step | The ordinary mount | `fuseblk` |
|---|---|---|
| The server is stopped, the supervisor gets SIGTERM, and the server is killed | The agent ends. | The supervisor hangs in `fuse_conn_destroy`. An unmount now waits for the answer to DESTROY, and only the supervisor can start a server. Aborting the connection ended it. |
| `syncfs` while the agent is frozen | It returns. | It waits for the agent. |
| cb26539d's `push --diff` of a volume's file | It is refused, as it must be. | It is accepted, because that program knows a volume by the type `fuse.tidemark`, and the kernel now says `fuseblk.tidemark`. The one snapshot that was tried had the right bytes. |

The first could be mended in the supervisor, but the wait falls on whoever drops the last copy of the mount, such as a jail. The others come with the design:

- A plain `sync` visits every mount. systemd keeps this one while the agent is stopped, so we expect each `sync` of the host to wait until then. That was not run, since the machine was shared.
- cb26539d's supervisor and server look for the same type. From reading, they would neither clear such a mount nor find its device after a rollback.
- An upgrade keeps the old mount for as long as VMs use it. A container with only `/dev/fuse` has no loop device, and Linux before 6.18 sends no SYNCFS to `fuseblk`. The loss would stay in all three.

So it stays out. What is left is `FUSE_HAS_SYNCFS`, which needs no block device, no DESTROY and no other type, and can use the patch's handler. It still makes `sync` wait for a stopped agent.

## A bound, in 0.4

An unsynced write used to stay so until a checkpoint, however long that took. The agent now looks every 15 s, and syncs each volume that has had changes and no checkpoint since the last look. That bounds the loss to about 30 s, and does not end it.

Syncing at each `close` would have covered `cp` followed by `sync`. It was not built: a close would then wait for the agent, which `FOPEN_NOFLUSH` is there to prevent. The test machine's kernel still has protocol 7.46.

## Limits

- A Firecracker in a PID namespace that the agent cannot see into is not recognised, and needs `Writeback`. QEMU's `cache=unsafe` drops flushes because its user has asked for that.

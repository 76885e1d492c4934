# A server started without its state directory

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAServerWaitsForAStateDirectoryThatIsAway` in `internal/agent`
- **Cost:** If the state directory or its file `mount` is lost under a running agent, the next server does not start, and VMs wait until the agent has mounted afresh. If only `volumes` is lost, the operator must remove `files` too.
- **Found by:** a tester of the clients, who tried to break the fix for [a repaired volume](a-repaired-volume-lacked-mapped-stores.md)

## How it showed

The state directory's disk was unmounted, and the server restarted. It listed no volumes, and every request to the running mount failed with `ESTALE`. The disk was mounted again, and the next server adopted the volume.
An ordinary checkpoint then succeeded without any of the 2,048 pages that a mapping still showed. The same happened if only the subdirectory `volumes` was away.

## What caused it

A server took the empty mount point for a new state directory. It did not know the volumes, so it failed their writebacks as those of a closed volume, and had nowhere to note that.
Only a supervisor that took a mount over checked that the state directory knew it. With only `volumes` away, the server also removed the notes of earlier losses, because their volumes seemed closed.

## How it was fixed

A server exits at once unless the state directory has the record of the mount that it has inherited, and the supervisor tries again. A server also waits, with `agent_cannot_start`, while there are notes about files and `volumes` is missing or empty.
The requests wait in the kernel meanwhile, so nothing is lost, and no checkpoint needs `--accept-loss` for it. [A later fix](a-waiting-server-lost-its-state-directory.md) closed two gaps in this one.

# A waiting server lost its state directory

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAServerThatCannotStartWaitsWhileItsDiskIsRepaired` and `TestAServerWaitsForVolumesThatHaveNoNotes` in `internal/agent`
- **Cost:** If the subdirectory `volumes` is lost under a running agent, VMs wait until the agent has mounted afresh. Removing `files` is no longer enough.
- **Found by:** the reviewer of the fix for [a server without its state directory](a-server-started-without-its-state-directory.md)

## How it showed

A server could not write to its state directory, and waited with `agent_cannot_start`. The operator unmounted the disk to repair it, and mounted it again. A checkpoint then succeeded without any of the 2,048 pages that had been stored through a mapping.

With only `volumes` away, and no file open for reading and writing, a server also started afresh. Reads of a mapped memory file then failed.

## What caused it

The server checked the state directory once, and then tried again and again to adopt its volumes. The first try after the unmount found an empty directory, and succeeded.
An empty `volumes` counted as suspicious only beside notes, and files that are open only for reading, or only for writing, have none.

## How it was fixed

A server checks the state directory before each try, and again once it has loaded the volumes and their notes. It exits if the directory is another one, and the supervisor starts the next.
It also waits for an empty `volumes` if an earlier server has served the same mount.

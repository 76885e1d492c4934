# A killed server lost mapped stores on old kernels

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAWritebackThatDiesWithItsServerRefusesCheckpoints` in `internal/agent`
- **Cost:** Before Linux 6.9, after the server has been killed, each volume that had a file open for reading and writing, as every running VM has, needs one checkpoint with `accept_loss`. Upgrades and newer kernels are not affected.
- **Found by:** a tester of the clients and connectors

## How it showed

With `--no-resend`, a program stored into a shared mapping and called `fsync`, and the server was killed meanwhile. The `fsync` failed, a second one succeeded, and the file read right.
The next checkpoint was confirmed, and lacked up to 8,960 pages.

## What caused it

Such a kernel fails the writebacks that a dead server had taken, and marks their pages clean. The agent relied on its own `fsync` to hear of that.
But the kernel reports a failed writeback to a new descriptor only if no process has seen the error yet.

## How it was fixed

A server that has no resends leaves a link in the state directory until it has answered its last request. A server that finds that link treats each descriptor that is open for reading and writing as it would after the end of the mount: checkpoints are refused until the loss is accepted.
A count of the writebacks under way would refuse less, but the server can die between taking a request and counting it.

A write or a hole that failed in the same way can also leave the page cache different from the volume. So the new server drops the cached pages of the other files, and accepting the loss [saves those of the rest](accepting-a-loss-destroyed-cached-stores.md).
This was tested with `--no-resend`, and not on an old kernel.

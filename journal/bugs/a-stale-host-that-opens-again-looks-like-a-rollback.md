# A stale host that opens its sandbox again looks like a rollback

- **Bugs:** stale-host-opens-again
- **Status:** fixed
- **Tests:** `TestAStaleHostThatOpensTheSandboxAgainDisplacesNothing` in `internal/tenancy/retention`
- **Cost:** Loss: `--keep-last` deletes the new host's checkpoint if that host had closed the volume or rebooted before the stale one began, or is fenced while it is open, or closed it before the nodes' upgrade, unless the stale host was fenced first.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

A sandbox moves, and its new host B confirms a checkpoint X. The old host A, which nobody has fenced, then opens the sandbox again from an earlier snapshot, or starts another `push`, and publishes Y.
[X now stays if B had the volume open when A began](a-stale-host-displaced-a-volume-that-was-still-open.md). Y still displaces it in the three cases below.

## What caused it

A writer that begins after another has ended counts as newer than that one's snapshots.

## What is left

No fix is left to try. In each case, there is a second history in which the nodes get the same requests at the same times, or have the same rows, and in which X must go.
So no fix can both keep X and leave a single sandbox with one snapshot. `TestASandboxThatChangesWritersEndsWithOneSnapshot` has the second histories of the first two cases.

- **B has closed its volume before A began.** Either A is stale, and X must stay, or a user has rolled the sandbox back, and X must go. The requests and their times are the same. So are those of a job that builds one image after another from a template.
  A push is closed as soon as it has published, and an operator who releases B's hold closes B's volume as far as a node can tell. A reboot of B closes it too.
  It does not help to ask whether A has had the sandbox before, and overlapped with B. So has a host to which a sandbox goes back after a move that has failed.
- **B is fenced while it is open.** Either A was stale and B has died since, or B had died and the scheduler has resumed the sandbox on A from the last checkpoint that it had heard of. Again the requests are the same.
  A heartbeat from B does not settle it, because a host that was only cut off sends one too.
- **B closed its volume while its shard ran an earlier version,** which recorded no time. The rows are the same whether A began before that or after. To keep X, the first `prune` after an upgrade would have to keep a snapshot of every host that has ever written the sandbox.

This list once had a copy that an earlier version's squash had made. [The argument for that was wrong, and it is fixed.](an-old-copy-was-not-traced-to-its-open-volume.md)

Only the scheduler knows which host should be writing, and it says so by fencing the other, whose requests are then refused.
If a rollback had to say that it is one, the loss would end, but every push, and every volume that is opened from a template, would have to say so too, or `--keep-last` would keep them all.

## How it was closed

Retention no longer asks whether a writer has closed: [only a descendant displaces](../descent.md) a volume's checkpoint.
A caller that names no writer makes pushes, which later pushes displace.

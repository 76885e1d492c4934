# Warnings that stood in for safe defaults

## The problem

A reading of the manual at 1eaaa134 found 24 places where the default did harm, and a sentence warned of it. A script reproduced the first seven. A scheduler reads no warnings, and `--yes` hid one of them.
The rule since is that the dangerous case needs the flag.

## What became of each

| | The default at 1eaaa134 | Now |
|--:|---|---|
| 1 | `--keep-last` counts across all sandboxes. | Only a descendant or a later push displaces, and counting across different labels needs `--across-labels`. |
| 2 | `volume close` drops unsaved writes. | It is refused without `--discard`. |
| 3 | `release` ends a live volume's hold. | It is refused while the holder sends heartbeats; see below. |
| 4 | `fence --yes` fences a host that sends heartbeats. | The node refuses that without `--even-if-alive`; see below. |
| 5 | There are no backups. | Each shard keeps its log and bases in the bucket, with nothing to set up, and `status` reports a shard that has no base. |
| 6 | A sparse diff without `--diff` zeroes the rest of the file. | With `--parent`, it must be declared as whole or as a diff. |
| 7 | `attach --listen` serves decrypted bytes to anybody. | Beyond loopback it needs `--insecure`. |
| 8 | A stale host displaces the newest checkpoint. | Its checkpoints displace nothing that they do not descend from. A sandbox also has one writer, with a generation. |
| 9 | A cluster with TLS starts with no master key. | It is not founded. One that exists still starts and reports the problem, or an upgrade would take it down. There is no override, since a key takes one command. |
| 10 | `--no-vm` keeps the last saved memory. | The snapshot's memory is zeros, and none of its layers has the old bytes. |
| 11 | A late setting undoes a later one. | A setting is refused unless it was begun, or states the value that it replaces. |
| 12 | The caller's clock decides what keep-last deletes. | It matters only between pushes, and only for a bare caller that states its own beginning. |
| 13 | Disks that all go back forget about a second. | Whatever cannot be made again is answered only once the bucket has it, and old disks stop their shard. The rest is for the log in the bucket to close. |
| 14 | After an unclean stop, the bucket grows until an operator vouches for the disks. | It is left to the log in the bucket, with which holders answer for their own holds. |
| 15 | A restore takes over a stopped cluster's bucket. | It is left to `recover`, which loads the log and so loses nothing even then. `backup restore` is refused while the bucket has the logs. |
| 16 | `gc resume` does not wait for hosts that the backup lacks. | It is left to `recover`, since the log has every host. After `backup restore` it is as before. |
| 17 | `gc dry-run` leaves out what retention will delete after a restore. | It is left to `recover`, after which rules never go back. A least time in [the trash](trash.md) makes such a deletion undoable. |
| 18 | A second restart stops the shards. | `node may-stop` checks that, and the service waits for it; see below. |
| 19 | An agent with no tmpfs runs unchecked. | It refuses to start. |
| 20 | A cloned state directory can fence its original. | It stays a stated limit. Nothing tells a perfect clone from a reboot. |
| 21 | One volume can fill the state directory's disk. | A volume gets half of the room that the others leave. |
| 22 | A key with a pattern gets a new quota for each name. | Such a key needs `--many-quotas`; see below. |
| 23 | Nodes can follow DNS to a copy of the bucket. | It stays an assumption. A copy that all nodes reach is the same as a move. |
| 24 | Python and TypeScript do not replace a lost hold. | They still do not. `Pin` is marked as low-level, and volumes replace their own holds. |

## Fences and releases

| When is a holder alive? | Result |
|---|---|
| Until it is a suspect | Not built. A scheduler that powers a host off and fences it would be refused for a minute, and for ever if most hosts are silent, since nobody is suspected then. |
| If it was heard lately | Not built. A host that was powered off a second ago was heard lately, and a final refusal breaks the program that fences it. |
| **If it is heard after the request first arrived** | Built. Until that happens, or it has missed two heartbeats, the answer is `unavailable`, which every SDK retries. |

So an older program still fences a dead host, up to 20 s later than before. One that knows better sets `even_if_alive`, as the fence agent does. A host's fence of its earlier boot says `rebooted`, and has made its own check.

A node cannot tell whose release it gets. An agent may run with an admin's credential, or with none. My first plan was to use `by_operator`, but the earlier `tidemark release` sets that for a host's own holds too.
So the command sets a new field, `for_another`, and a bare `Release` is not checked. If shard 0 does not answer within 1.5 s the release goes ahead, since releases must not depend on it.

## Stopping a node

`node drain` already refused to leave a shard too few nodes. systemd cannot refuse a stop, and a node that ignored SIGTERM could not tell a hasty rolling restart from the stop of a whole cluster.
So there is a command for scripts, and the service waits up to a minute for it. Stopping three nodes one by one therefore takes a minute longer. The command is tested, and the service's line has not been run under systemd.

## Keys with a pattern

Charging the key was not built. Each layer and snapshot would have to store a second account, and no default limit fits both a customer's key and a scheduler's that serves thousands of tenants.
So a key that signs no grants is refused a pattern while there is a default quota, unless its maker accepts that. Keys from before the default was set are not checked.

## Other surprises in quotas and admission

- **A full quota stopped a sandbox for good,** because the merge that would have shrunk its chain needed room too. A merge may now take a namespace to twice its bytes. Checking that the layer is smaller than a chain which the caller holds
  would add nothing: a cheat need only keep that chain. Such a tenant can use twice its quota, and its usage shows that.
  A sandbox that rewrote 10 MiB and kept three checkpoints under 80 MiB used to stop at its eighth. It now made all 21 that were tried, and stored 40 to 100 MiB from its fourth on.
- **Empty volumes blocked a host.** Each holds an empty layer, which went on counting as an open upload for an hour, so 5.6 a second filled the host's 20,000. An empty layer's URL can store no byte, and it now stops counting when it is deleted.
- **A quota or a rule for `team-*` did nothing.** It is refused.
- **A scheduler was shown no holders for a real host,** since a key's host names are its own. It is now denied. Denying every empty listing would break a program that lists its earlier boots before it first registers.
- **Look-ups by label were slow for a scheduler.** After a listing, a caller pauses for four times its length, to bound its share of a core. But a look-up's time is spent waiting for commits. These are look-ups a second in empty
  namespaces, from 16 Python threads, in three runs on three busy cores:

  | | Scheduler | Admin |
  |---|--:|--:|
  | Before | 14 to 31 | 258 to 261 |
  | No pause on the node after a reply with at most 16 snapshots | 74 to 104 | 205 to 263 |
  | That, and no pause on the shard after a read of under 0.5 ms (dropped) | 61 to 82 | 202 to 215 |
  | The first, and a cost of 6 places in place of 18 | 74 to 81 | 210 to 235 |
  | Those two, and 16 listings of snapshots at once in place of 4 | 123 to 142 | 156 to 191 |

  I guessed wrong twice about what was left after the first step. It was four calls at once, of 45 ms each. A long listing now pauses for longer, so it gets the same share as before.

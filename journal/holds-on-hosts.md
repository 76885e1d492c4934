# A killed process is not a fenced host

## The problem

A review found three ways in which the host's side ended or kept a hold wrongly, each shown with real processes.

- `attach` was killed while its VM lived. The same command, run again, first released the dead run's hold and then failed to pin the deleted snapshot. The VM's disk was deleted.
- A command in a copy of the state directory could lock the copied journal. It took the living original for dead, and released its hold.
- The runbook for a dead host listed `HOST` but not `HOST/cli`, whose holds then stayed for ever.

The first design reasoned from "the journal can be locked" to "its process is dead" to "its holds are unused". Both steps are wrong.

## When a lock is proof

| Option | Outcome |
|---|---|
| Record the process ID and look for it | It means nothing in another container or a clone. |
| Record the host's name or machine ID | Clones share both. |
| Ask the catalog for a lease on the journal | That is expiry by time, which holds must not have. |
| **Record the boot ID, device and inode in the file** | Chosen. If all three match, this is the file that the writer had locked. |

Each entry names the ID of the ledger that it was written in, and a ledger that finds itself elsewhere takes a new ID. A mark on the whole file would not do: the first command in a copy would renew it, and the second would release everything.

A reboot looks just like the boot of a cloned disk, so holds from an earlier boot are no longer tidied. That trades a loss for a leak, which `tidemark leftovers` shows and a fence ends. One case is left: a clone of a running machine's memory has the same boot ID and the same processes. Only separate holders can help there.

## Whose hold a restarted attach takes

A VM knows its disk by the socket, so a run takes over a hold only for the same target at the same address. Matching by snapshot alone would let a second VM's `attach` take the first one's hold, and release it at Ctrl-C. Pinning first, and falling back on the old hold, would give a VM other bytes once a name had moved.

SIGTERM used to release too, so `systemctl restart` lost a disk just as a kill did. Now it releases only if no client is connected.

## What was left

`ListHolders` of a host still leaves out `HOST/cli`, unless it is asked for `HOST/`. A rebooted agent fences every other holder in that list, and would otherwise fence the commands of its own boot.

Adopting a hold needs its shard. Keeping the chain and the proof in the journal would remove that, at about 10 KB for a deep pin, rewritten at each renewal.

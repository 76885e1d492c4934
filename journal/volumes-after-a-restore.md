# Volumes after a restore, and after a reboot

## A restore stranded every running VM

A restore changes the secret that signs holder IDs, so that every host notices. The agent took the resulting `not_found` for a fence.
All its VMs then ran on with writes that could never be saved, at the very moment when the operator most wants fresh snapshots.

Registering again is the easy half. The hard half is that a busy sandbox's last layers are nearly always younger than the backup,
so the catalog has no rows for them, and nothing can be pinned or added on top. None of the rejected options was built.

| Option | |
|---|---|
| Restart the agent's server under the new holder, and let it adopt its volumes | It needs no new code, but it loses the proofs of the holds. They are the only way to read layers that have no rows. |
| Let a host give the catalog the lost rows back | Nothing is uploaded twice. But a host could then claim any object in the bucket, and there would be a second way to make rows. |
| Save only the overlay, on the last layer that the catalog has | The guest's earlier writes would vanish in silence. This is now a planted bug. |
| **Change the holder in the running process. The next checkpoint lies on the layers that are left, and includes the data of the others.** | Built. |

That is what a checkpoint on a merged layer already does, so it took one more way to choose the parent. The lost layers' objects stay until the
operator resumes deletion, and nodes renew their URLs on proof for just as long. It costs one upload of whatever was written since the backup.

The survivors are found with `GetLayer`, and not by trying pins. A pin is refused with `not_found` for an unknown holder too, and in the
second before the host has registered again that would have copied whole templates. A timeout is no evidence either, for the same reason.

Two limits remain. A mapped memory file never changes its chain, so a VM that was resumed from a lost snapshot must be resumed again from its new one.
And the proofs are kept off the disk because they are credentials, so an agent that restarts before the checkpoint has only its cache.

## The check of holds could not work when it was needed

The runbook for a forced start said that an agent pins again within five minutes, and so to wait that long before the resume. It did not.
The check waited for the shard to say that the hold was released, and a shard that has gone back in time says "unavailable" until the resume,
so that reads go on. Its test had released the hold by hand. Now any answer but a confirmation leads to a new pin, and the old hold is kept until that pin is granted.

## A reboot showed an earlier snapshot

A volume's record was never synced, because its files are useless after a reboot. But its snapshot's ID is not: it is what the operator opens next.
On a loop device that was copied just after each confirmed checkpoint, the copy named the checkpoint before.

Showing no snapshot at all would have cost nothing, and left the operator with a search. We sync the record that names the new snapshot, its directory and the list of volumes,
after the VM has gone on and before the reply. If a full disk refuses that record, the one before it is synced, which says that a checkpoint was under way.
Such a volume shows no snapshot, and its error names the layer to look for.

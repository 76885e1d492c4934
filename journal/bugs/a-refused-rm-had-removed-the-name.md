# A refused `rm` had removed the name

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARefusedDeletionLeavesTheNames` in `test`
- **Cost:** `rm` and `prune --named` make one more change for each name, before they remove any.
- **Found by:** A tester of the clients and connectors.

## How it showed

A user's own name pointed to a template that she could only read. Her `rm` of that name was refused with code 6, but the name was gone, and the template's rule then deleted the snapshot.
She also lost her name for a snapshot that had a second name which she could only read. A `squash` of that snapshot left its copy, and her name on the copy.

## What caused it

`rm` and `prune --named` remove the names first, and put them back after only three kinds of refusal. In the first case she would not even have been allowed to put it back.
`Replace` moved names back only if the node refused the copy.

## How it was fixed

Both commands first point each name at the snapshot that it has already. That changes nothing, and takes the rights to remove the name, to put it back and to delete the snapshot.
If the deletion fails after that, for any reason, they try to put every name back, and the error lists those that they could not.
Asking for the deletion first would not do, since it would succeed if a squash had just moved the name to a copy.

`Replace` moves the names back after any final refusal. It treats a name that it may not move like one that it may not see, and so deletes its copy.

## Limits

The names and the snapshot are on different shards, and do not go in one step. A command that is killed or times out between the two leaves the snapshot without its names, which [breaks no promise](a-killed-rm-leaves-the-snapshot-without-its-names.md).

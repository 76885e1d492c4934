# Restoring a backup undid later revocations in silence

- **Status:** fixed
- **Tests:** `TestRestoringABackupKeepsTheRevocationsOnTheDisks` in `test`
- **Cost:** None.
- **Found by:** A tester (a model).

## How it showed

It was a lead from reading the guide. A key that was revoked after a backup had no record after `salvage --to`.

## What caused it

Revocations are objects in the bucket. Only `--disk` put back those that it had lost, and could not be given with `--to`.

## How it was fixed

The two flags go together: the rows come from the log, and the revocations and root keys from the disks. A salvage refuses if its own directory has a revocation that would be lost. It does not use that directory unasked, since its root keys may conflict with a keyring that the operator has put back.

With no disk, nothing knows of the revocations. The plan then says that a copy undoes them.

## Review

A tester (a model) found two faults on real processes.

- With PostgreSQL the refusal could not be followed. `--disk` did not go with `--database`, and failed on a directory with no replicas. Both now work. `TestRestoringABackupKeepsTheRevocationsOfPostgresNodes` in `test` shows it.
- After a leak and a rotation, the later root keys were put back under the backup's master key, which is the leaked one. They now go under the file's newest key. `TestARetiredMasterKeyOpensNoRootKeyThatASalvagePutsBack` in `internal/security/keyring` shows it. If no root key was added, the backup's master key stays until the operator rotates again.

## What is left

`TestRestoringABackupWithNoDiskRevivesNoKey` in `test` shows the case with no disk, and is marked as open. The shards' logs cannot help: revocations are not in the catalog, and a copy's log is as old as the copy.
With the bucket and every disk gone, what is left is the same whether or not the key was revoked. The only remedy is for such a salvage to revoke every credential, which would lock out the hosts whose holds it must collect.

# With PostgreSQL, `recover --from-disks` discards a log that is whole

- **Bugs:** takeover-of-a-whole-log
- **Status:** fixed
- **Tests:** `TestFromDisksDiscardsNoLogThatIsWhole` in `test`
- **Cost:** Old disks under a whole head and a damaged segment need `salvage`.
- **Found by:** A model that had written none of the code, and tried to break recoveries on real processes.

## How it showed

On a database that had gone back in time, the command said that the shard "cannot be recovered from the bucket", and took the bucket over. `recover --config` would have lost nothing.

## What caused it

The command takes over every shard that is still foreign once the nodes have recovered what they can. PostgreSQL's nodes recover nothing themselves.

## How it was fixed

A shard refuses a takeover if the head is this cluster's, names a base, and has a commit that the shard lacks.

## What is left

The command still shows its plan before the shard refuses.

# A repaired volume read writes that had failed

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARepairedVolumeReadsNoWriteThatHasFailed` in `internal/agent`
- **Cost:** If a server has found a broken volume, a write that fails with `ESTALE` through a write-only descriptor can take a second.
- **Found by:** a tester of the clients, who tried to break the fix for [a repaired volume](a-repaired-volume-lacked-mapped-stores.md)

## How it showed

A server could not adopt a volume, and writes through a descriptor with `O_WRONLY` failed with `ESTALE`. After the repair, the file read the bytes of those writes in 78 pages. An ordinary checkpoint succeeded, and had the earlier bytes.

## What caused it

The kernel puts a write into its cache before it sends it, and keeps it there if it fails. The server dropped those pages only if it knew the file, and a broken volume has no files.

## How it was fixed

A server that has found a broken volume also drops them for a file that it does not know. It leaves them if the descriptor can read too. That volume then needs `--accept-loss`, which saves what the cache has, and dropping a page could lose mapped stores.

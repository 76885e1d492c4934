# Newly written bytes became pointers to an ancestor's damaged chunk

- **Status:** fixed
- **Tests:** `TestBlocksThatAreWrittenAgainDoNotRestOnADamagedCopy` in `layer`; `TestACachedCopyDoesNotVouchForTheStore` in `volume/cache`
- **Cost:** A build downloads the chunk of each block that it leaves to an ancestor, so a push of a whole file downloads its unchanged part. A silent store delays a build by 10 s for each ancestor. Not measured.

## How it showed

A model that tested cb26539d found it. A template had a damaged chunk. The guest removed that file and wrote its bytes anew. The checkpoint had 111 bytes, was confirmed, and could not be restored.

## The cause

A build left out every block whose sum an ancestor listed. A sum says what was once stored, and nothing about what the store has now.

## The fix

Before a build leaves out a block, as a hole or as a pointer, it reads the ancestor's copy and hashes it (`layer/confirm.go`). After any failure it stores the block itself.
The read bypasses the host's cache, whose copy may be the only good one. Pushes, checkpoints, imports and merges share that code.

Remembering the layers that a host has failed to read was not enough: here nobody had read the chunk. Never sharing blocks would also be right, but would upload and keep what this only downloads. It was not built.

## What remains

A VM's mapped memory offers every page that was ever written, at each checkpoint. If such a page equals the parent's at the same offset, its copy is confirmed only once (`TestOnlyACumulativeFileHasItsCopiesConfirmedJustOnce`).
Damage after that is like damage under a page that the guest has not written: the scrub or a reader must find it.

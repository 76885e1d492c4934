# A template's false block sum put its bytes into a file that a descendant had written

- **Status:** fixed
- **Tests:** `TestAnAncestorsFalseSumChangesNoWrittenBlock` in `layer`
- **Cost:** A merge decompresses and hashes the chunks that it copies whole. Not measured.

## How it showed

A model that tested cb26539d found it. A template listed a wrong block sum. A volume of another namespace wrote a new file, whose checkpoint had the template's bytes. `fsck` was clean.

## The cause

A build believed an ancestor's block sums, and no read compares a compressed chunk with them.

## The fix

A build [hashes the ancestor's copy](new-bytes-rested-on-a-damaged-copy.md) before it relies on it. A merge had the same mistake: it copied whole chunks unchecked, so a block with a false sum could stand in for the true one. It now fails on such a chunk.

Checking only when a chunk is read would have turned the wrong bytes into a loss, since the written ones are gone by then.

# A push mixed two moments of a mapped file

- **Bugs:** K38
- **Status:** fixed
- **Tests:** `TestFiles/AMappedFileChanges` in `test`
- **Cost:** A push reads its files a second time before it publishes.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed

A running guest's memory file was pushed. The push succeeded, with pages that the file never had together.

## What caused it

A push compared only sizes and modification times, and a store through a mapping moves neither.

## How it was fixed

A push keeps a hash of each range that it reads. Before it publishes, it reads those ranges again, and checks that the holes are still zeros.
It does so for every file. A lease would show that nobody has a file open for writing, but not that nobody opens it a moment later.

## Review

A second engineer read the second reading for holes that fill, and for ranges that are read twice, and found nothing.
A page that changes and changes back between the two readings cannot be noticed.

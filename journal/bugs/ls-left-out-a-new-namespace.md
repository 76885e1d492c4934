# `ls` left out a new namespace

- **Bugs:** R12
- **Status:** fixed
- **Tests:** `TestListShowsTheFirstSnapshotOfANamespace` in `test`
- **Cost:** `ls` with a key for a pattern asks every shard once more, through a new call between nodes, which fails on a shard whose leader is not yet upgraded.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

With a key for `team-*`, `ls` left out the first snapshot of a namespace for about a second.

## What caused it

It took the namespaces from shard 0's totals of usage, which are a second behind.

## How it was fixed

`ListNamespaces` with `with_snapshots` reads each shard's own index, and `ls` uses that.

## Review

A second engineer read the listing for its paging across shards, for page tokens outside the prefix, and for what a key's scope lets through. No fault was found, and no new test was tried.

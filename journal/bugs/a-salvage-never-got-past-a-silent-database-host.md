# A salvage never got past a silent database host

**Found by** a model that tested cb26539d.

**How it showed.** `salvage --database` failed if the first host of the URL was powered off. Nodes worked with the same URL.

**Cause.** `ReadShards` had 20 s for all hosts, and no limit for each.

**Fix.** Each host gets 5 s, as it does from a node. Nothing else was tried.
The cost is that a host that takes longer to accept a connection is passed over.

**Test.** `TestReadingTheShardsPassesASilentHost` in `internal/engine/postgres`.

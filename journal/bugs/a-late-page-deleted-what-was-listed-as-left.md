# A late page deleted what was listed as left

**Found by** a model that reviewed [the fix for refused deletions](a-refused-deletion-took-effect-later.md).

**How it showed.** A page of `DeleteNamespace` waited at a node that was cut off. Its retry listed a snapshot as left, because another namespace had a name on it.
That name moved on, the link came back, and the first try deleted the snapshot for good. A try that was delayed before the node did the same, also for a name that was set between two pages.

**Cause.** The node left such a snapshot without asking its shard, so no refusal was recorded. And where one was, the node cited it for every page that had arrived later.

**Fix.** A snapshot with another namespace's name is listed when it is found, and is in no page. If its names change later, the shard refuses, and records that.
A node cites no refusal by itself. It puts the serial into the next page token, which only a caller that is still waiting gets.

**Options.** A listing could show each snapshot's last refusal, but every listing would pay for that. A time in the token would compare two nodes' clocks. Neither was built.

**Cost.** One more call for a page with a snapshot whose deletion was ever refused. The page token has a new field.
A snapshot that gets another namespace's name between two pages is now always listed as `changed`, and not as `named`.

**Test.** `TestNoLatePageDeletesASnapshotThatWasListedAsLeft` in `test`.

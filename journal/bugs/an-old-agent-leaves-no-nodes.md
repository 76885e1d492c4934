# An old agent leaves no nodes

- **Status:** open
- **Found by:** A tester (a model).
- **Tests:** `TestANewServerFindsTheNodesThoughItsPredecessorLeftNoList` in `internal/agent`

The settings of an agent of cb26539d named one node, which was later removed. The agent worked until the reload that upgraded it. Its volumes' reads then hung, and checkpoints failed. Nothing was lost.

This is [the older bug](a-reloaded-agent-forgot-the-nodes.md) at the one reload that its fix cannot reach. The nodes are only in the old server's memory, and that program has no call that tells them.
No fix was built. The changelog has the step that avoids it. The test removes the list, in place of running the old program.

# A restarted agent fetches nothing while the nodes lack the bucket

**This bug is open.** A model found it while testing [the lease](deposed-nodes-went-on-answering.md).

**How it showed.** The bucket refused the nodes, and still served the hosts. An agent's server was killed and restarted, and its open volume's
uncached reads hung. Cached reads went on, as did all reads on an agent that had not restarted. cb26539d passes.

**The cause.** A restarted agent gets its volumes' holds back by repeating their pins, and a repeat needs the lease as a new pin does.

**No fix was tried.** If repeats needed no lease, replaced nodes could again show a hold that has ended. The agent should read through renewals of URLs, which need none.

**The test.** `TestAHostRecoversItsHoldsWhileOnlyTheNodesLackTheBucket` in `test`.

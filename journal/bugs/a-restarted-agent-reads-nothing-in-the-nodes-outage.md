# A restarted agent fetched nothing while the nodes lacked the bucket

**Found by** a model that tested [the lease](deposed-nodes-went-on-answering.md).

**How it showed.** The bucket refused the nodes, and still served the hosts. An agent's server was killed and restarted, and its open volume's uncached reads hung. cb26539d passes.

**Cause.** A restarted agent got its holds back by repeating their pins, and a repeat needs the lease as a new pin does.

**Fix.** The journal keeps each hold's reply, without URLs. If a repeat gets no answer, `Recover` returns the hold as the last process had it. It is read on its proof, and asks its shard every 20 s until that confirms it.
If repeats needed no lease, replaced nodes could again show a hold that has ended. The first try asked for the hold by its ID, on the guess that this needs no lease. It does: only the answer on a proof needs none, and that has neither the layers' sizes nor the key.

**Cost.** A journal's entry now has the chain's specs and its key. The file is readable only by its owner, and already had the keys of new layers. Reads wait for the agent's first round of 2 s. An entry of the previous version gets its reply at the first recovery that is answered.

**Tests.** `TestAHostRecoversItsHoldsWhileOnlyTheNodesLackTheBucket` in `test`, and `TestANewServerReadsWhileOnlyTheNodesLackTheBucket` in `internal/agent`.

# A reloaded agent forgot the nodes

**Found by** a model that tested cb26539d.

**How it showed.** The nodes in an agent's settings were replaced. It worked until its next reload, and then hung.

**Cause.** The nodes that it had learnt were only in memory.

**Fix.** It keeps them in `nodes.json` in its state directory. It uses them if those of its settings have not answered in a second, and the settings are unchanged. Other settings may be for a restored cluster, beside which the old nodes still run.

**Tests.** `TestANewServerKnowsTheNodesThatReplacedItsOwn` in `internal/agent`.

# The agent ignored unknown JSON fields

**Found by** a model that tested the agent at cb26539d.

**How it showed.** `everyMS` ended a schedule. A late close with `ID` discarded the next volume's writes.

**Cause.** The agent had Connect's default codec.

**Fix.** Nodes and agents share `strictjson.Codec`.

**Cost.** A request with an unknown field is refused.

**Test.** `TestTheAgentRefusesUnknownJSONFields` in `internal/agent`.

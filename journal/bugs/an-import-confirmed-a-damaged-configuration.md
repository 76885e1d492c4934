# An import confirmed a damaged configuration

**Found by** a model that tested the command line at cb26539d.

**How it showed.** One flipped bit in a Docker archive gave the entry point `/apq` for `/app`.

**Cause.** That format lists the configuration by its member's name, and nothing hashed it.

**Fix.** Where that name has a digest, the configuration must match it. An archive with other names has nothing to check against.

**Cost.** None.

**Test.** `TestADockerArchivesConfigurationMustMatchItsName` in `internal/image`.

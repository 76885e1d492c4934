# A late renewal shortened the grant

**Found by** a model that tested cb26539d.

**How it showed.** An older grant arrived after a newer one had been confirmed for an hour. Seconds later, checkpoints got `grant_lapsed`.

**Cause.** `Volume.Extend` did not order grants.

**Fix.** It refuses a grant whose token is older than the present one's. A fork's first grant is exempt. Ordering by deadline was rejected, since a scheduler may shorten a grant on purpose.

**Cost.** If two schedulers' clocks differ, the slower one's grants are refused for that long after the faster one's.

**Tests.** `TestALateRenewalDoesNotShortenTheGrant` in `internal/agent`.

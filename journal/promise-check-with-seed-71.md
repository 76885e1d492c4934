# The promise check with seed 71

A model that wrote none of the code ran it once, at fd32783c. No configuration or limit was changed, and each run had 300 s of faults.

```sh
lab/promises/all 71 --only upgrade,outage,neverwait,plain,disasters,sandboxes,tickets,powercuts --cores 32
```

Other work kept the load average of the 32 cores near 170 before the runs began, so only eight were started.

## Results

The load average was up to 220 meanwhile.

| Run | Faults | Calls | Result |
|---|--:|--:|---|
| `upgrade` | | | No verdict: stopped at the deadline |
| `outage` | | | No verdict: stopped at the deadline |
| `neverwait` | 79 | 47,749 | BROKEN |
| `plain` | 72 | 50,280 | BROKEN |
| `disasters` | | | No verdict: stopped at the deadline |
| `sandboxes` | 85 | 48,500 | BROKEN |
| `tickets` | | | No verdict: stopped at the deadline |
| `powercuts` | | | No verdict: stopped at the deadline |

All three were broken only in promise 22, "got two holders". In the case that was read, both replies had the same holder. The later one also had the new field `fenced`, and the rule compared whole replies. It now compares the holders. A second model found that as strict, and judged the same three records again. All three held. `doctor.py` has no lie for that rule.

Not run: the other 31 configurations, the torture test, the audit, and a planned short trial of `upgrade`.

## Review of the check's changes since cb26539d

This comes from reading the diff. `doctor.py` was not run.

Most changes are stricter. Lost answers to callers without tickets, a deposed majority's stale reads and lost provisional opens are no longer excused. After a disaster nobody vouches or fences, and by default any pause for an operator is a violation.

These check less:

- `outage` now runs under `wait_for_store = "never"`, as promise 104 was narrowed. No configuration has a five-minute outage under the default.
- `outage` lost its probe "an open without the bucket". No probe took its place to check that such an open fails clearly and in time.
- `pauses_after_crash` and `every_shard_pauses` now apply only under "never". So they are off in `upgrade`, even while the old version runs.
- With tickets, in a run that has a loss, every listing that names a shard in doubt is dropped, however far from the loss. The product's own flag decides that, and no rule bounds it. The old excuse was bounded by the time of the loss.
- A run with a loss must have settled some holds only if it has `--tickets`.

`upgrade` still begins at 1eaaa134. No configuration upgrades from the last release, cb26539d.

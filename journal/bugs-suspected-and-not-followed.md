# Suspected bugs that nobody has followed

Models that tested 61b201be and its successors left these leads. Each was seen once or only read, so none has a test or a row in [the table of bugs](bugs/README.md).

| Area | The lead |
|---|---|
| A reboot | With grants, a created volume that has no checkpoint needs `volume extend` before it is saved, even if the host was not fenced. The agent's refusals after a reboot carry no reason. |
| A rescue | Setting aside a large `state` on a full disk was not tried, nor a flush that keeps failing while a volume keeps its writes. |
| `salvage` | The salvage of cb26539d ends a newer cluster before it refuses its format. |
| Deletions | On a slow link, `--now` may always refuse a sandbox that was opened and has no checkpoint. |
| An old command line | Its push got "unknown holder" across a salvage, a recovery and an upgrade. |
| A starved machine | With seven copies on six cores, `TestKeepLastReclaimsTheFormerChainOfASandbox` had thousands of timeouts, and 2 to 17 layers were not reclaimed in time. The cause is unknown. |
| A shared drive | A Firecracker that has swapped a shared drive out still keeps its lender from being suspended. |
| The example's rescue | If it is killed between its save and its close, it may save the volume a second time. |
| `salvage --database` | With `target_session_attrs=read-write`, it prints a false line about a loss for each healthy standby. |
| `CreateSandbox` | It succeeded while its source was being deleted and that deletion freed its name, which no serial order explains. No data was lost. |
| Late requests | By reading, a late `SetNodeDuty` can undo a later one. A sandbox's expiry ignores the hour's grace after an undeletion. |
| The example's discards | `sweep` discards the recovered volume of a sandbox that is only in the trash. `run` and `drain` discard a deposed volume's writes on their target. Both are by design, and may be more than users expect. |

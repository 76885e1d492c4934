# Deleting the allowances for older programs, and `wait_for_store = "never"`

## The problem

Both doubled the rules that every change of a hot path had to keep. A review counted 52 files that spoke of older versions, and about 20
product files with a branch for the setting. They also cost time and gave wrong answers:

- The Go SDK asked `GetTopology` before each `AddLayers` and `Publish` of a checkpoint, only to learn that the node was not release 0.1.
- Four open bugs needed one of them: `old-agent-leaves-no-nodes`, `last-upgraded-voter`, `old-page-leaves-named-snapshots` and `lost-forward-leaves-a-hold`.

## Options for the upgrade from 0.3

| Option | For | Against |
|---|---|---|
| Node by node, as before | No outage | Forwards, `ConfirmLosses`, witnesses and beacons are all being redesigned. Each would need its old form beside the new one, and a model of the two together. |
| **Stop all nodes, then start them** | Calls between nodes change freely | Calls wait for some seconds. VMs run on. |

The second needs old and new nodes to refuse each other, in both directions. A first guess was that raising a number would do. It does not:
a node of 0.3 accepts protocol 4, since it expected a rolling upgrade, and would ignore the fields that it does not know. So a node now states
`4; node`, which 0.2 and 0.3 refuse as no number, and refuses nodes that state less than 4. Release 0.1 checks no header, so it would still answer a new node,
which refuses all its calls, and so its votes.

The first form of the refusal was `invalid_argument`. `TestUpgrade` then failed with PostgreSQL, where an old node that is started by mistake still takes leases:
relays passed the refusal on, and callers took it for final. Both directions now end in `unavailable`.

That keeps a mixed cluster safe, but an operator who goes node by node out of habit would cause an outage at the second node. So a node whose
directory an earlier release has last used asks its `founders` and `join` for their protocol, and exits unchanged if one is old. Silence
lets it start: this check is a courtesy, and safety does not rest on it.

Rule C4 stays, for the next release that can share a cluster. Only its unit tests exercise it now.

## What went

| Mechanism | Tests that went with it |
|---|---|
| Restoring a provisional open from its receipt, the ledger's entries for places, and "no sandbox expires in a doubt" | `TestAnEarlyOpenOfTheLastReleaseIsRestored`, `TestWhoHasThePlaceAfterALostOpensReceipt`, and eight planted bugs |
| Asking whether a node has a trash or sandboxes | `TestSandboxesDuringAnUpgrade`, `TestNothingSkipsTheTrashDuringAnUpgrade` |
| Mixed clusters of real releases | `TestLosingOneNodeStopsNoShardDuringAnUpgrade`, `TestNoLayerIsSpreadDuringAnUpgrade`, `TestAShardOfTheLastReleaseGetsEachFenceByItself`, and the three open bugs' tests |
| Early answers with no ticket | `TestAForwardOutlivesARecoveryOfNodesThatNeverWait`, `TestRecoverReleasesAShippedAddWhoseForwardWasLost`, `TestARestartWaitsForEveryVoterIfCallersWithNoTicketAreAnsweredEarly`, half of `TestFullDisks` |
| Keeping a predecessor's block of IDs in an outage | `TestLayersAreAddedAfterAChangeOfLeaderWhileTheBucketIsDown` and its twin for a further bucket, `TestPinsGoOnAfterAFailoverWithTheBucketDown`, `TestAnOutageKeepsNoBlockBelowTheFloor` |

## Tests that were replaced

Moving the setting under `[testing]` would have kept every test as it was, and every branch too. So the tests changed instead:

- Those of the operator's pause start on the real release 0.3 with the setting, and are upgraded at their crash (`test/never_waited_test.go`). That is the one way left to reach that state.
- Those that only needed early answers take a ticket, and use `without_lease` where the bucket takes no writes.
- The two shards of `internal/shard/pair_test.go` answer a ticket that is on no roll, and have the stored flag.
- The upgrade tests stop all nodes. `TestUpgrade` still fails no request under load, and first shows that one node alone is refused.
- The audit's recoveries, the torture's loss of a majority and the promise check's outage run with the defaults.

## A second reading

A model that wrote none of these changes read each against its original. Its verdicts are **model-labelled**, and it planted no bug.

| Change | Verdict |
|---|---|
| The tests that start on 0.3 and are upgraded at their crash | As strict, and they now cover the upgrade too. The clean stop in `TestOnlyAnUncleanStopPausesDeletion` exercises only 0.3, so the sample `format-12-raft-never` upgrades after one. |
| The tests that take a ticket, the pair of shards, and the upgrade tests | As strict |
| The simulation, the audit and the torture | Stricter, since each has lost an excuse. No simulated schedule has the stored flag for others any more. Only unit tests and the tests that start on 0.3 do. |
| `TestResumesByNameNeedNoWriteToTheBucket` | **Weaker.** Its child was no longer on another shard, so no link was tentative. That is restored. |
| `TestAFleetOutlastsAnOutageOfTheBucket`, the promise check's `outage`, and the tests of adds after a failover | They no longer demand new references in an outage, which only the setting promised. The promise check's list says so now. |
| `TestARestartWaitsForEveryVoterIfCallersWithNoTicketAreAnsweredEarly` | Its rule stays for upgraded shards. `TestARestartBesideADeadNodeWaitsAndSaysWhatToDo` shows the wait, but no test showed any more that the dead node's holds come back with it. [One does again.](replaced-tests.md#every-test-that-has-lost-its-name-since-03) |

Two scripts of old bugs needed the setting. `TestAPlainResumeVouchesForNoLostPin` and `TestAWaitingResumeVouchesForNoPinThatIsLostLater` take their steps, with the upgrade at the last crash.
They also show that the layer goes once an operator has vouched. A third script wanted `AddLayers` after a failover in an outage, and has gone with that promise.

The promise check has lost the rules `pauses_after_crash` and `every_shard_pauses`, which only the setting could reach. `no_needless_pause` now excuses no pause, in an upgrade either, and the operator ends none.

The audit and the torture have lost their excuses for holds that a recovery loses, and their operator who vouched. With them went the rules `P2 stays until the resume` and "lost references keep their bytes until the resume", whose cases now break the stricter rule.
The torture still waited for a doubt that lasts, which a run with storms after the loss would have failed. `TestRecoveryElsewhere` needs a cluster on several machines, and has not been run since.

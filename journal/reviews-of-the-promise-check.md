# Reviews of the promise check

Models that had not written them reviewed each change to [the promise check](../lab/promises/README.md) up to 1eaaa134. Many of the excuses below have since gone, with the restore and the forced start.

## Changes to the rules

These are fault tests, so no rule, limit, timing or workload may be changed to make a run pass. Where a fix has rightly changed what the product must do, the change is listed here, so that someone else can check that the rule is as strict as it was.

| What the product now does | What changed here | Why that is as strict |
|---|---|---|
| A replicated shard pauses deletion after an unclean cold start, until `gc resume --unclean-stop`. | That one reason for a pause is no longer an alarm of `recovers`. The operator looks twice a second, and runs that command. | `no_needless_pause` forbids the pause unless a majority of the shard's replicas was down at once since the shard was last seen unpaused, and always on PostgreSQL. `pauses_after_crash` forbids deletion after the kill of a majority until the command. The cluster is not well while the pause lasts, so the command must work within the old limit. Any other reason beside it is still an alarm. |
| The same. | A pause that must outlast a failover now has to show the operator's own reason. | Any pause would do before. |
| No shard gives up commits by itself. | Nothing, in the first eight configurations. They never lose most disks of a shard, and nobody forces a start there. | `no_era` is new. With two empty disks of three, no shard may grant until `recover`, and `status` must name that command. |
| Keep-last deletes a snapshot only in favour of those that are certainly newer, so writers that overlap each keep their own. | Nothing in `kept`, which only forbids deletions. | `pruned` is new, so that keeping everything cannot pass. One volume must end with two checkpoints, and so must pushes that follow each other while the clocks are right. |
| The agent refuses to checkpoint a volume that maps a snapshot's memory, unless the caller names a VMM or says `as_is`. | Sandboxes that were opened from a snapshot say `as_is`, since their memory files are no VM's. | No rule changed. Any refusal of a checkpoint is still a violation. |
| The agent refuses to checkpoint a volume that may have had a shared mapping when its mount ended. | Nothing. Only `mappings` opens files for reading and writing, and it never kills an agent whole. | No rule changed. No caller accepts a loss, so that refusal is a violation like any other. |
| A setting gets `token_expired` once a later one has set the same thing. | That is now the only refusal that a later setting excuses. | It also excused `invalid_argument` and `name_moved`, and the refusal of a late publish. A token that has had any other answer must still keep it. |
| The shard orders settings by `BeginChange`, and refuses one that was not begun unless it states what it replaces. | All settings are begun, except for one of the two names, which states `expected`, and half of the late expiries. Tokens that were begun are ordered by those calls. | The late expiries may come from a clock that is 3 s fast, and must still delete nothing. |
| Nothing skips the start gate, and the restart marks are gone. | No fault removes marks, so a node's `reboot` is a `kill`. Each seed gives the same faults as before. | No rule changed. No fault restarts a node while it requires service beside a dead one. |
| The agent gives a volume to only one open that has no token. | The sandboxes send tokens with their opens. One more sandbox sends none, and goes on with its volume if a repeat gets `already_exists`. | No open with a token is excused. One without is excused only after a try that got `unavailable` or no answer, and its files must still be right. |
| Some catalogs answer only once the bucket has their record. | Nothing. Calls may always wait while the store is away. | |
| `backup restore` is refused while the bucket has every log, and PostgreSQL is recovered with `recover --config`. | The operator adds `--discard-logs`, and runs that command in place of a takeover. | A restore is judged as before. A standby that lags may now lose only what `recover` may. |
| A fence is refused while its holder sends heartbeats. | `fence_host` says `even_if_alive`. A fault that is refused now fails the run. | It is the same fault as before. The refusal had silently ended all faults of the store and the agents. |
| `gc resume` waits for a volume whose memory comes from a lost snapshot. | A disaster also waits until the load has opened its volumes. | That normally ends within the 10 s that it always waited. No rule changed. |

The new configurations brought two excuses, which cannot apply to the first eight: a write, an open or a checkpoint may get `ENOSPC` while its host's disk is full, and `prune` may refuse while something is really lost.
Two new rules were wrong, and were mended after they had failed a run:

- The comparison with the bucket after a recovery assumed that deletion was paused, but a catalog that has lost nothing goes on deleting. It now passes over an object whose first DELETE was sent during the comparison, if no snapshot that needs it is listed afterwards.
- `no_needless_pause` took a status that was read while `gc resume` was still running for a new pause. It now counts only those that were asked for afterwards.

### The second reader's verdict

Someone who wrote neither the check nor these changes compared each file with the check as it was at 1d1ce3a. No limit, timing or mix of faults of the first eight configurations had changed.

| Change | Verdict | What was tightened |
|---|---|---|
| The pause after an unclean stop | **It was less strict, in two ways.** A crash that caused no pause excused the next pause, however much later that came. And the operator's command could have ended another alarm before anything had noted it. | The excuse ends once the shard deletes a layer that was made after the crash. The operator notes every other alarm before the command. |
| `as_is` | **It was less strict.** Every checkpoint said it, so a needless refusal of a new volume would have passed. | New volumes send the request that they sent before. |
| `token_expired` for settings | It was as strict, since the excuse was there from the start. But it allowed more than the product does. | See the table above. |
| The comparison after a recovery | **It was less strict.** `never_early` trusts a deletion that was asked for, also one that the disaster has undone. | A snapshot that is still listed afterwards must have all its objects. |
| The mended `no_needless_pause` | It is as strict. A pause lasts, so the next status shows it. | |
| A full disk of an agent | **It was wider than agent.md.** It also excused reads, `CloseVolume` and `ExtendVolume`. | It excuses only writes, opens and checkpoints. |
| The listing of names, which the table did not mention | It was exempt from the rule that a listing has nothing twice. | It no longer is. |

The other differences apply only after a disaster, which the first eight configurations do not have. `doctor.py` has a lie for the excuses of the pause, the settings, the recovery and the full disk.

### The third reader's verdict

A third person read those tightenings, and found each to be stricter than what it replaced, but for the first below. These were then tightened further, and nobody else has read them yet.

| What was weak | What it is now |
|---|---|
| A listing in which one item had no ID was exempt from the rule that it has nothing twice. | No listing is exempt. |
| `pauses_after_crash` noticed if no shard paused, but not if only some did, because the operator ended the pause within a second. | `every_shard_pauses` is new. After any outage of a majority, the operator first waits to see each shard either paused or free to delete, and the latter is a violation. Only a final or complete record, as the gateway saw it, excuses that. It caught a build in which one shard of four never paused, and no other rule did. |
| A later setting excused `token_expired` even if it had itself been refused. | It must have succeeded, or have had a try with no answer. |
| A volume's snapshot was looked at only after a fence or a reboot, and a volume that named none passed. | It is also looked at after each confirmed checkpoint, except by the impatient sandboxes, and must name one unless it shows an error or its checkpoints are being deleted. |
| No rule judged a snapshot's date, unless an ancestor's was later. | `dated` is new. The date must lie between the token's time and the answer, give or take 1.1 s. |
| The fault `pause_collector` tried only once to end its pause. If a shard was also paused after an unclean stop, the pause stayed for the rest of the run. | It tries for up to 180 s. A shard may refuse with `invalid_argument` only because it has both pauses. That is a new excuse, for what `gc resume` is documented to do. The refusal that seed 35 met is still a violation. |

The first draft of `every_shard_pauses` also accused a shard that was still in its wait after the cold start, when it may delete nothing anyway. That was mended after it had failed two trial runs.
The first draft of the look at volumes accused seven that a power cut had broken, and that rightly named no snapshot.

### The fourth reader's verdict

A fourth person read the changes that followed a failed run. The tightenings below were run on the records of four earlier runs, and accused nothing new. None of those records has a refusal for two pauses.

| Change | Verdict | What was tightened |
|---|---|---|
| `pause_collector` tries again | The excuse is still needed, since it is for two pauses at once, and not for shards that are settling. But it took the shard's word that there were two. | An operator must have run `gc resume` between the refusal and the shard's next consent. |
| `every_shard_pauses` passes over a shard in its wait | That is right. The shard is judged as soon as it owns the bucket, and the operator waits for that. | |
| A volume may name no snapshot | It is right for one that shows an error. But one deletion of old checkpoints excused the sandbox for the rest of the run. | The deletion must have been one that could take the volume's last confirmed checkpoint. |
| In torture, a store may refuse to start after a failed sync | **It was wider than needed.** It held at any time, also in runs where no sync fails. | It holds only while that store's syncs are made to fail. |

### The fifth reader's verdict

A fifth person compared the rule for `BeginChange` with what the shard does, and came to the same tightening as somebody else had on their own.

| Change | Verdict | What was tightened |
|---|---|---|
| Of one token that was begun and one that was not, either may be the later | **It was wider than needed.** It let a setting that had long been confirmed excuse the refusal of one that was begun afterwards. | The setting that was not begun must not have been confirmed before the other was begun. |

That reader also mended the recorder, after it had failed `disks` with seed 39.
The store answers for each key of a batch by itself, but the gateway recorded no confirmation at all if one key had an error. `leaves_first` then accused a shard that had rightly gone on with the others.
The gateway now records exactly the keys that the reply calls deleted and gives no error for. A key that the reply does not mention used to count as confirmed, and no longer does. The rule is unchanged.
A sixth person tried the parser on a mixed and on a failed reply, and found it as strict. It confirms no key that the node's own client would not.
The reply that the record lacks was later reproduced. On a disk that has failed, that commit's store calls the keys that it never had deleted, and gives an error for the others, which is just how the shard had divided the batch.

### Counting the deletions by a rule

A run counts only if it has seen a rule delete 10 checkpoints of chains that the API published. Three runs fell short, and the fault was the check's.

| What was wrong | What it is now | Why that is as strict |
|---|---|---|
| Each chain was looked at once, 3 to 8 s after its last publish, and then deleted. A pass of the rule takes seconds on a busy machine, and a fault may delay it, so the count measured speed. | That look is as before. Another thread then looks every 2 s until the rule has left two. | The limit is still 10, of the same chains. Only looks from before the end of the faults count, which is new. `kept` judges every look, and `pruned` now demands that every such chain is pruned within 90 s after the faults. |
| In `syncs`, most faults pause deletion, and the next begins as soon as it has resumed. In 300 s, there were only 8 to 12 s with neither a pause nor a fault of a node or the store, and never 5 s in a row. | The 300 s are as before. Seven more faults of nodes follow, and each first waits until the rule has pruned a chain. | It only adds faults, and a wait of over 90 s is a violation. |

`backups` and `upgrade` have one new excuse: a command that runs between a loss and the end of its runbook may exit with 3 or 4, since its holder or its snapshot may be gone. `kept` and `names_follow` judge what it leaves.
`upgrade` got a second after it had failed a run. As agent.md says, a volume that was open during the upgrade refuses checkpoints the first time that its mount ends. Its sandbox then says `accept_loss`, and its files must still be right.
The refusal is excused only for such a volume, after a kill of its whole agent, and until that checkpoint has succeeded.

### The seventh reader's verdict

Someone who wrote none of the changes since 902e18d read them all. The records of seed 46 were judged again by the tightened rules, which accused nothing new.

| Change | Verdict | What was tightened |
|---|---|---|
| Chains are watched until they are pruned | It is stricter about the rule. The count of 10 is easier to reach, but it only says whether enough was tried, and no promise makes the rule fast. A watcher who was refused gave up unnoticed. | Every whole chain must have been watched to the end. |
| The further faults of `syncs` | The first 300 s are as before. But a wait for the rule passed if one of its calls was refused. So did those of `retention`. | Each such line must have been seen pruned. |
| Exit codes 3 and 4 during a recovery | **It was wider than needed.** A restore ends old holders, as promise 85 says, so a command that it interrupts may fail. But the excuse held for any reason, and until the end of the runbook. | The command must have begun before `gc accept-loss` ended, and must say that a holder, a snapshot or a layer is gone. |
| `names_follow` | operations.md does let a name go with a lost move. **But the rule was weak.** Once one move had been lost, the name could give that version, or nothing after its deletion, for the rest of the run. | No move counts once a later one has been confirmed. |
| The refusal that asks for `--accept-loss` | Promise 82 allows the refusal, and the files are still compared. **But the excuse was wider than agent.md.** It covered other calls, checkpoints that did accept the loss, and later ends of the mount. | It covers only checkpoints that do not accept the loss, until the first that succeeds after the first kill. |
| A segment of the list of deletions may be deleted after 20 minutes | Promise 31 did not list these, and [its change](runs-of-the-promise-check.md#what-fixes-have-changed) is now recorded. Torture's checker takes only this repository's segments, but this one took any key that looked like one. No run here deletes enough to write a segment. | The whole key must be that of a segment. |
| `TestForcedStartOfSomeShards` waits for the voters earlier, and torture's copy sees the present member lists | Both are as strict. The first asserts that the shards are still settling, and the second lets the copy get further. | |

That run also showed four mistakes of the check. They were mended as below.

| What was wrong | What it is now | Why that is as strict |
|---|---|---|
| A layer's ID in a log spelt "panic". | IDs are taken out of a line before it is searched. | The same words are looked for in all the rest. |
| A chain's 90 s were counted from before its last look. That look had waited for 152 s, so the watcher gave up 14 s after the faults. | They are counted from the end of the faults. | That is the limit as it was described. |
| `load_recovery.py` exited during a `DeleteSnapshot`, which so was missing from the record. | It waits for its deletions. | No rule changed. |
| If a restore came before a machine had published its first 60 snapshots, the machine stopped, and the run passed with no VM. | It goes on, and a run needs 10 renewals of holds. | It only adds load, and a demand. |

### The eighth reader's verdict

Someone who wrote none of the changes since 72e6232 read them all. The four mends above are as strict as what they replaced, and so are the sandbox without tokens and the seventh reader's tightenings.
Four excuses were wider than needed.

| Excuse | Verdict | What was tightened |
|---|---|---|
| A checkpoint gets `not_granted` from a loss until its next grant | **It was wider than needed.** A volume that had needed no grant kept the excuse for the rest of the run, also on a cluster without grants. | It holds only with grants, and ends with the runbook. |
| A refused pin of a snapshot counts as `not_found` after a loss | It is as strict for hosts, since `saved` then judges it. But it also covered users and admins, from whom nothing is hidden. | It covers only hosts. |
| A command whose holder was lost exits with 1, and no longer with 3 | That follows cli.md, and code 3 is now a violation. But any `not_found` with the advice to run again was excused, in five commands. | `restore` must say that the holder is unknown. Only `push` and `squash` may have lost something else, since they make layers. |
| In `upgrade`, such a command may still exit with 3 | **It was wider than needed.** It held for the whole run, although every restore comes after the upgrade. | It holds only for commands that began before the command line was upgraded. |

The operator's steps needed no change when `gc resume` began to wait for volumes at risk. They already save every volume between `gc accept-loss` and `gc resume`, and never say `--abandon-volumes`.

The run with seed 48 then showed three mistakes of the check. They were mended as below.

| What was wrong | What it is now | Why that is as strict |
|---|---|---|
| The record kept 300 characters of an agent's error. A refusal had grown longer, so the record lacked its `--accept-loss`. | The whole error is recorded. | No rule changed. |
| After a restore, `upgrade` could give a node a disk of the cluster from before. The node refused to run, as promise 85 demands, and that counted as a crash. | The disks are copied again after each restore. | No rule changed, and the seed gives the same faults. Disks from before the upgrade still come back until the first restore. |
| A host that pins a forgotten snapshot gets `not_granted`, as security.md says, but `true_refusals` knew only `not_found`. | That refusal is true if the snapshot's deletion was asked for more than a token window earlier. | `not_found` was already true for such a snapshot. A host's pin of any other must still be granted. A second reader found that the snapshot must then also stay gone, as after `not_found`, and that was added. |

### The ninth reader's verdict

Someone who wrote none of them read the eighth reader's tightenings and the three mends above. None is less strict than what it replaced. That reader also widened excuses on purpose, to see whether `doctor.py` noticed.

| Change | Verdict | What was tightened |
|---|---|---|
| A snapshot that is hidden from a host must stay gone | It is right for a deletion. **But it missed an expiry,** after which the refusal was excused and the snapshot could still come back. | It now holds for every refusal that is excused, and has two lies. |
| That refusal is true only a token window after the deletion | That is right, but its lie was caught with no window too, since its snapshot had no namespace. | The lie now depends on the window. |
| `not_granted` is excused only with grants, and until the runbook ends | That is right, but its lies were judged with the settings of `plain`, where it never applies. | A lie may have settings of its own. There are new ones for a cluster without grants, and for an upgraded command line. |
| A `push` may have lost its own layer | That is as strict as before the eighth reader, since it needs exit code 1, the advice to run again, and a loss that has not been accepted. | |

The run with seed 49 then showed these mistakes of the check. They were mended as below, and [the tenth reader](#the-tenth-readers-verdict) has read that.

| What was wrong | What it is now | Why that is as strict |
|---|---|---|
| `pruned` demanded that every chain ends with two checkpoints. But each has a writer of its own, and files.md lets those stay that are closer together than the clocks' error. | If a clock was wrong while a chain was published, it may keep those than which the catalog's own dates show fewer than two to be certainly newer. | All other chains must still end with two, and so did 20 of the 22 that met a wrong clock. A beginning counts as at most 4 s early. |
| In `failover`, a host's 180 s to register again included the time in which PostgreSQL waited for the check to start its standby, and could commit nothing. | That time is not counted. | Promise 34 is about the time after the faults. No other configuration has a standby. |
| `failover` could see no deletion by a rule, because on a busy machine the shards answered for only a few seconds between two failovers. | As in `syncs`, seven more faults follow the 300 s, and each first waits for the rule. | It only adds faults, and a wait of over 90 s is a violation. |

`noresend` has two excuses of its own, which follow agent.md. A call on a file may get `ECONNABORTED`, and a store into a mapping `SIGBUS`, between the kill of a server and the first answer of the next.
And a checkpoint of a mapped volume may ask for `--accept-loss` after such a kill, until one that began later has succeeded. `hasty` has no new excuse, and adds the rule `waits_for_volumes`.
That rule failed on a build whose `gc resume` does not wait. A build that never asks for `--accept-loss` lost no store in 42 faults, and failed only because a run must see an accepted loss.

### The tenth reader's verdict

Someone who wrote none of them read the changes of the last section, and the excuse for a change that a loss has interrupted. Each tightening of a rule has a lie that the rule missed before.

| Change | Verdict | What was tightened |
|---|---|---|
| A wrong clock lets a chain keep checkpoints that are too close to order | It follows files.md. **But it believed any `latest_created_unix_ms`,** so a shard could have excused itself with a date that no clock had shown. | The record has each wrong clock's offset, and no later date is believed. |
| The start of the standby does not count against a host's 180 s | It does lengthen that wait, but only by time in which no call can commit, for a reason of the check's own. It is as strict towards the product. | |
| `failover` ends with faults that wait for the rule | It is as strict. The first 300 s are unchanged, and so is `syncs`. The 10 deletions that a run must see may now all come from those last faults. | |
| The ninth reader's tightenings | They are as strict, or stricter. | |
| `noresend` | Its excuses apply nowhere else. **But a sandbox silently repeated an `open` or `mmap` that got `ECONNABORTED`,** whether or not a server had been killed. | Each such try is recorded, and judged like any other error of a file. This has no lie of its own. |
| `hasty` | It adds no excuse. **But it asked the agents which volumes were still at risk,** so one that was silent or had forgotten would have excused `gc resume`. | A volume that has been reported counts until its sandbox asks for a checkpoint. |
| `squash`, `name` and `rm` may exit with 1 for a change that a loss has interrupted | **It was wrong in both directions.** It looked for the word `token_expired`, which the record cuts off that long message, so it would have accused the right answer. And it covered commands that began after the loss, which have no beginning to lose. | It goes by words that the record keeps, and covers only a command that was running at the loss. Exit code 4 is still a violation. |

## It can fail, and it can pass

`doctor.py DIR` falsifies the record of a real run in 119 ways, at least one for each rule, and all are caught. At 1d1ce3a, fourteen of the project's own mutants (`lab/mutants`) were also built into the binary, each for one run of 30 to 90 s:

| Mutant | Promises that it broke in addition |
|---|---|
| `noRecheck`: condemning trusts the mark | 2, 4, 7, 9, 10, 23 |
| `parentEarly`: a parent is deleted before its children | 10 |
| `refusalsUnrecorded` | 5, 19 |
| `fenceDoesNotRefuse` | 17, 30 |
| `fencesOnFailure` | 2, 3 |
| `noStartGate`: an old disk is trusted | 4, 23, 26, 34, 36 |
| `readsSkipTheCommit`: stale reads | 11, 23, 26 |
| `nameDoesNotMove` | 23, 26 |
| `checkpointsInTheClear` | 76 |
| `truncationForgotten` | 61 |
| `mergeMissesLaterLayers` | 61, 63, 67 |
| `noSecondDelete` | 6, 30, 45. It was missed until the last audit lost replies too. |
| `anyHoldWillDo`: a host cites a hold on another chain | 74. It was missed until the load tried that. |
| `cutBlockKeepsItsSum` | **It was missed.** It takes a cut block that is written again with its old bytes. |

With throwaway fixes for every kind in the table of violations, `all 7` exited with 0: no violation in eight runs, with 642 faults and 642,230 calls.
Earlier runs against those fixes showed three gaps in them. They also showed three more false alarms, which were mended:
a setting may be refused if a later one has overtaken it, `prune` may refuse if a squash beside it takes away what it meant to keep, and a frozen process got `SIGHUP` when the shell that had started the run exited.

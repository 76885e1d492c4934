# Following the guides to the mirror, Kubernetes and fleets

A model that had written none of these followed their guides as a new user, on one busy machine. It then timed each of 0.4's new calls from every client.

## The mirror

It used three nodes with TLS and the default 60 shards, one agent, and a store for each site. It ran the drill, killed the first site, promoted the mirror, moved the agent with its unsaved write, brought the first site back, and went the way back. No step failed, and the sandbox had its write at the end.

| What happened | What was done |
|---|---|
| `grant sign --sandbox acme/box` refused the name, which the SDKs take. | It looks names up. |
| The drill printed "reading shard" sixty times. | It prints one line. The recovery still prints four for each shard. |
| `status` then printed one pause sixty times, and hid all else. | It prints each reason once. |
| A promotion of one snapshot took 35 s. All earlier runs had four shards. | [It works on 16 at once](mirror.md#a-promotion-after-a-day). |
| A repeat of `promote` said that the cluster "deletes nothing yet", after deletion had resumed. | It now says what deletion waits for. |
| "Point hosts at the new nodes" did not say how, or what becomes of their volumes. The way back left out the steps after its promotion. | The guide says so. |

## Kubernetes

| What happened | What was done |
|---|---|
| The guide to machines sent its reader to Kubernetes, whose chart could start none. Nor could it run a mirror. | [Both are built](kubernetes.md#vms-that-the-agent-starts). |
| `--reuse-values` drops the defaults of a newer chart, so the guide's upgrade would fail once the chart has a new table. | It says `--reset-then-reuse-values`. |
| With a load of 300 on 32 cores, the emulated guest's three nodes stood still for up to a second at a time, and kept no leader. One run gave up in the upgrade, and another was ended. | Nothing. It needs three cores to itself. |
| The guest's kernel panicked twice while it started. The second was an `int3` left by its patching of itself, which looks like a fault of QEMU 7.2. The test then waited for ten minutes. | The guest starts afresh. A plain reboot was tried first, and the kubelet then exited each time. |

## Fleets

After the example, a script made about forty calls on its Debian guests, out of order and after takeovers, deletions, rollbacks and a guest's power-off. None lost a write or reached a later volume of the same name.

| What happened | What was done |
|---|---|
| `run(labels=…)` labelled the checkpoints, so a listing by that label was empty. A fork's checkpoint was then refused for having its original's labels. | It labels the sandbox, for one more write to the bucket. |
| No checkpoint of a VM from `run` could have a score, since its grant allowed no label. | `run` takes `host_labels`. |
| The first `ask` of `fleet.sh` said that it was waiting because of `permission_denied`. That was only the command's own question about the agent's waits. | It leaves that out. |
| `run` cannot be repeated after a crash of the scheduler. | The guide names `list_volumes`. If it returned the open volume, two schedulers could share a VM without knowing. |
| `run` refuses a namespace that has a slash. | Support was built and removed, since no API key can name such a namespace. |
| The example deleted its losers one by one. | It uses `delete_many`. |

## The calls' times

`lab/calltimes/run.sh` ran three times on a quiet machine with 32 cores: three nodes with TLS and 60 shards, a store on loopback, and one agent that is called over TLS. The guest is a firmware under QEMU's emulation.
Each cell has milliseconds with one sandbox, and then with 10,000 in the namespace and 500 volumes on the host. They are medians of three. The third run lost much of its processor time to other machines, and took up to six times as long, so they are mostly the worse of the other two.

| | Command line | Go | Python | TypeScript |
|---|--:|--:|--:|--:|
| Create 1 | 51; 42 | 28; 20 | 22; 13 | 18; 17 |
| List 1 by label | 43; 40 | 14; 21 | 13; 21 | 17; 20 |
| Create 1,000 | 123; 125 | 68; 56 | 96; 105 | 98; 74 |
| List 1,000 by parent | 63; 68 | 30; 28 | 46; 80 | 35; 48 |
| Delete 1,000 | 210; 204 | 39; 36 | 68; 94 | 59; 64 |
| Delete 1 | 46; 38 | 8; 8 | 8; 7 | 9; 13 |
| Run | 190; 209 | 113; 91 | 126; 102 | 104; 109 |
| Ask 1 byte | 37; 39 | 14; 17 | 14; 15 | 14; 14 |
| Ask 32 KiB | 2,668; 2,640 | 2,669; 2,880 | 2,632; 2,806 | 2,715; 2,861 |
| Pause | 30; 40 | 5; 9 | 4; 8 | 5; 4 |
| Unpause | 42; 36 | 4; 6 | 5; 5 | 6; 5 |
| Capture 4 KiB | 61; 61 | 32; 23 | 23; 23 | 30; 23 |
| Durable 4 KiB | 45; 60 | 64; 52 | 56; 52 | 46; 37 |
| Capture 64 MiB | 69; 76 | 42; 46 | 49; 49 | 55; 43 |
| Durable 64 MiB | 191; 196 | 203; 202 | 196; 190 | 196; 204 |
| Fork 1 | 53; 55 | 29; 24 | 26; 23 | 24; 23 |
| Fork 256 | 525; 217 | 338; 306 | 243; 260 | 255; 215 |
| Close 257, eight at once | 1,232; 1,276 | 185; 307 | 270; 332 | 209; 222 |
| Roll back | 73; 60 | 34; 46 | 30; 38 | 37; 35 |
| Start | 114; 119 | 102; 110 | 93; 94 | 100; 89 |
| Stop | 31; 41 | 11; 12 | 5; 10 | 10; 10 |

**No call takes much longer with 10,000.** A listing by label reads the whole namespace, which adds about 7 ms.

- **A long question is the worst gap,** at 80 µs for each byte. That is this firmware, which polls a serial port with no buffer and echoes all. The example's Debian took 0.7 s for a question of 32,000 bytes, and 1.0 s for an answer of 200,000, on the busy machine.
  A short question pays the same for its ping. That stays, because it keeps a question from a guest that is paused or still at work, where a timeout would leave its outcome open.
- **A command costs about 30 ms more than a call.** One regular expression that counted to 1,000 was compiled at every start. Without it, `tidemark version` has about 1,900 page faults in place of 2,770; the times were too noisy to compare. No other package takes over 1.5 ms to start.
- **`sandbox delete` read its 1,000 sandboxes 32 at a time,** and now reads 256. That was not timed on the quiet machine.

# Holders with tickets

## The problem

[The doubt](doubt.md) ends without an operator only if every holder of an early grant can get it back, and says when it has. No client could.
The agent's server may be killed between any two steps, and a pin must cost no more than it does. [The log's page](../docs/internals/log.md#what-a-holder-does) has the rules that came of this.

## The options

None of the losing ones was built, and nothing here is benchmarked. The choices rest on counting syncs and calls.

| Question | Option | What became of it |
|---|---|---|
| How does a client learn that there are tickets? | Call `TakeTicket`, and see | An older node's "unimplemented" is no stated refusal, so the router would retry it for ever. Commands would need shard 0 too. |
| | A field of the topology | **Chosen.** Every journal asks for that anyway, and the router's probes notice a later change. |
| Where do receipts go? | In the journal's entry of the request | That entry ends with the release, which must be kept longer. It is read only by `Recover`, which can wait for any shard. |
| | In entries of their own, the **ledger** | **Chosen.** It answers roll calls from the moment the journal is open, and works in memory for the benchmark. |
| Is a receipt synced? | Yes | A second sync for each pin |
| | No | **Chosen.** It has to outlive only the process. A pin gains one `write`, and a second when it is settled. After a failed write, the call is repeated with `durable`. |
| When is a grant settled? | By a durable call at once | One write of the head for each pin |
| | Only at a roll call | The ledger grows, and each roll call needs every shard. |
| | By later replies, or else by a call after 15 s | **Chosen.** That is at most one more call for a grant or a release, and the shard has shipped by then. |
| What of a deposed group's reply? | Ask again until another group answers | The router would ask the same node. |
| | Ask again with `durable` | **Chosen.** A deposed group cannot ship. |
| What of a Draft whose layers are lost? | It takes the new IDs, and uploads again | **Chosen** for the SDK's users |
| | It fails with `ErrLayersLost` | **Chosen** for the agent, which has recorded the IDs, and has closed the layer's scratch files. It repeats the checkpoint from the frozen overlay. |

## What went wrong

| Fault | Found by | Now |
|---|---|---|
| A durable `GetHold` said "released" at once. A deposed group says that of every hold of its successors, and the holder would discard its receipt. | Reading; `endIsDurableUnshipped` | That answer waits for its own commit. |
| `Recover` repeats a pin under its token. A shard that had lost it refused it, if the snapshot was deleted, and the hold counted as lost. | Reading; `repeatOutranksReceipt` | Another outcome than the journal's has the receipt presented. |
| A renewal of an unshipped hold with no ticket sets the flag for others. The agent's checks of its holds would have made an operator necessary. | Reading | The router adds the holder's ticket to every renewal. |
| The ticket was handed back in `Manager.Close`, which the agent never calls. | `TestStatusNamesTheHostsThatDeletionWaitsFor` | The server does it as it ends. |
| A test froze all nodes to copy their disks, and then waited in vain for an `AddLayers`. The likely cause is a failover, after which L5 allows none in an outage. | One run of two, on a very busy machine | The tests of lost layers destroy the disks, which needs no freeze. |

## What is left

- A grant's extension is a Draft. If that is lost and the agent's server also restarts, the successor is released as useless, and the volume needs a new grant. It keeps its data.
- An `attach` that is killed leaves its ticket with its hold. Roll calls wait for its next run or a fence, even after a reboot or `tidemark release`.
- A holder with an unsettled answer on a shard that is down answers no roll call until that shard is back.
- The Python and TypeScript SDKs take no tickets, so they count among the others.

## What goes when the switch does

`salvage` still goes back in time, and holders without tickets can still lose holds. So only what serves an unclean stop alone can go at once.

| Goes with the switch | Where |
|---|---|
| The switch, the empty ticket, and the refusal of `wait_for_store = "others"` | `Testing.Doubt`; `Doubts` in `schema.Env`, `arbiter.Settings` and `shard.Shard`; `server.Router.IssuesTickets`, which becomes true |
| The pause after an unclean stop, and the rounds that follow it | The other branch of `recovery.noteUncleanStop`. `gc resume --unclean-stop` stays, for B12. |
| `recover`'s advice to let hosts pin again | `internal/cli` |

| Goes only once `salvage` no longer relies on it | Where |
|---|---|
| The roll call in heartbeats | `hosts/rollcall.go`, `Life.RollCalls` and `Answer`, `agent.assessOnRollCall`, `Manager.AssessRisks` |
| The agent's list of released holds | `volume/released.go`, `Journal.OnRelease` |
| The agent's replacing of lost holds | `watchHolds` and `replaceDoubtful`, `Journal.KeepDoubtful`, `Kept.Doubtful`, `OpenOnProof`, `recoverForgotten`. `Draft.outlastLoss` then needs another sign that its owner keeps IDs. |
| Saving a volume whose sealed layers are lost | `uploadOnSurvivors`, the second look in `publishNext` |

These stay: `issues_tickets`, for older nodes; `Hold.replace` and `PinAgain`, for holders with no ticket; and `outlastRecovery`, which repeats a checkpoint after `ErrLayersLost`.

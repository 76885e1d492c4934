# What the models showed about "deleting needs proof"

The design of I13 to I15 had been checked in a model before any code was written. The code then made choices that the design had left open: hold IDs without random bits, the denial of a link in two calls, marks in place of drops, an operator's acceptance of a loss, and a record that somebody deletes. We extended the models to those choices while the code was being written. [lab/model/README.md](../lab/model/README.md) describes the result.

## Where each question went

One model of everything would not finish: `ownership` passes ten million states with two buckets and only one shard. So the questions are split. `ownership` has the record and treats recovery's rounds as one step. `relink` has the rounds and no record. `serial` has only the counter. The price is that nothing checks the record and the rounds together; the simulation and the fault tests must do that.

## Holes in the first draft

| Hole | How we knew | The variant that keeps it |
|---|---|---|
| Deletion could resume while another shard had a marked link. If the parent had lost its seal, the link had no hold, and the parent was collected before anybody accepted that. | Reasoning, then a trace | `resumeBeforeAcceptance` |
| "Not foreign" says nothing if the shard has not read its record lately. The design's model had hidden this in its assumption about time. | Reasoning, then a trace | `answersWithoutReading` |
| A link's first pin took a hold on a marked chain, so a new child got no mark. | Reading the code, then a trace | `firstPinIgnoresMarks` |
| An acceptance removes the marks at once, and the holds only in later passes. In between, a lost chain was answered as whole. | Only the model: 22 steps, with two forced starts | `droppedIsWhole` |
| Hold IDs repeat if a database goes back in time under running nodes, because that is a new history with no cold start. | Reasoning, then a trace | `rollbackWithoutColdStart` |

`droppedIsWhole` passed every default shape, and failed only in `largeRelinkAB`. So run `make model LARGE=1` after any change to recovery.

## What surprised us

Two of the new rules overlap with old ones. With the rule against resuming, `missingRefusesLink` no longer lost data, and with the rule for dropped chains, neither did `linkHoldsStay` or `dropIsNoChange`. We kept the old rules as slack. Those variants now remove the new rule too, so that they still show their faults.

An operator who may accept a loss at any moment made `relink3A` five times as large (3.2 million states, against 0.6 million). That shape and the large ones therefore let the operator accept only once every shard has settled. The other shapes keep the impatient operator.

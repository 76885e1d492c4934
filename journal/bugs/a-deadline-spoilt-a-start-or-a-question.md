# A caller's deadline killed a starting VM, or spoilt a question

- **Status:** fixed
- **Found by:** The first run of the promise check's configuration `machines`, which abandons three calls in ten after 1 to 100 ms. It lasted 60 s, and showed each once.
- **Tests:** `TestACallerThatKeepsGivingUpOnAStartKillsNoVMM` in `internal/agent`, and `TestAQuestionWhoseCallerLeftBeforeItWasSentIsSentByItsRepeat` in `internal/agent/machine`

## The start

The repeat of a `StartVm` was told that the VMM had exited, and had printed nothing. The first try had killed it.
A dial sees its deadline pass a moment before its context does. So the agent took the dial's timeout for a VMM that would never run.
The wait now has no deadline of its own, and ends when the caller's context has.

## The question

The repeat of an `AskVm` was told that the guest may have acted, although the agent had not restarted. The first try had noted the question as asked, and its deadline then closed the pipe before the write.
A question that was not written is now taken off that list. One that lacks only its last line break stays, because the next line's first break would complete it.

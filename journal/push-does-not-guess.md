# Push and attach do not guess

## The problem

Scripts on real clusters at 1eaaa134 showed six cases in which these commands succeeded and gave a wrong result: a sparse diff without `--diff`, a new disk under a saved VM,
a file of `/proc`, a hidden name, a lost record of the VMM, and a name that `attach` took from an earlier boot. `attach` also listened for anybody. Only one of them needs a fault.

## The options

**Holes.** Refusing every undeclared sparse file on a parent is simplest. It would break the first example of the released guide, whose empty disk is one large hole.
So push refuses only where the two readings differ, which is where a hole lies over the parent's data. The chain's index shows that with no download.
The price is that a script can work for months, and be refused once its guest trims the disk. The error says what to add.

**A saved VM.** The strict rule is that memory and state are replaced together with any other file. The released guide has two pushes that break it, so it applies only to the agent's
checkpoints, which have a record of their VMM. For a VM that was pushed by hand, one of the two is enough. A flag that drops the VM was rejected, because its memory would stay readable in the parent's layers.
A VM whose files have other names is not recognised.

**The record of the VMM.** A hidden file in the restored directory survives any copy, but a program that pushes all it finds there would then be refused for that name.
An extended attribute on `state` changes no listing. A plain `cp` loses it, and then the snapshot is unchecked, as every pushed one is. The attribute has the state's checksum, so it does not pass to a VM that is saved over the file.

**A name after a reboot.** Refusing with `name_moved` would protect an overlay that outlives the boot. But after a clean stop the name is resolved afresh anyway, so such an overlay
needs an ID in any case, and a refusal would stop each boot until somebody came. `attach` resolves the name, and says so if it has moved. Looking for the whole kind showed a second case: a leftover hold stood in for a name that had been removed.

## A diff in a volume

When volumes began to show holes, `push` took `--diff` of a volume's file as whole, because that was its result before. That was a guess too: a real diff that was written into a volume zeroed all that it had not changed. It is now refused.

The program of 1eaaa134 takes those holes as "unchanged", which is what its manual says of `--diff`. It refuses a diff whose data ends between blocks, so a volume could stop it by reporting one byte more for each range.
We did not build that. QEMU expects aligned holes, and the code would exist only for an older program. The changelog has the step.

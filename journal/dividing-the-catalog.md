# Dividing the catalog

**The problem.** `internal/catalog` had grown to about 6,000 lines. The rules that keep a layer from being deleted early were
about a fifth of them, among the key schema, names, quotas, retention, recovery and inspection. Everything was a method of
one type, `Tx`, so nothing showed a reader which parts the argument needs.

**The choice.** The rules stay in `internal/catalog`, which now has about 1,400 lines, comments included. Two packages are
below it: `schema`, and `policy`, which grants call for quotas, encryption keys, times and placement. Everything else is above
it, as functions that take a `*catalog.Tx` or a view.

**Other options,** which were reasoned about and not built:

- The rules could have called `policy` through an interface, and then would import only `schema`. Rows that are passed through
  an interface escape to the heap, on the path of every pin, and a reader could no longer jump from a call to its code.
- Each package could have embedded the `Tx` of the one below. No caller would have changed, but `tx.Anything()` would again
  hide which package a call goes to.
- Quotas, encryption keys and expiry could have been one package. But grants call the first two, and expiry calls
  `DeleteSnapshot`, so the imports would have made a cycle.

**The cost.** Go has no visibility between "this package" and "everybody". The rows' fields, the methods that write rows, and
the constructor of `Covered` had to be exported. `boundary_test.go` now checks who uses them. It goes by syntax, so it catches
mistakes and would not stop somebody who tried to get round it. `Doomed` is still guarded by the compiler.

**How we know that nothing changed.** A program that used the type checker moved the declarations, and rewrote their callers and
the planted bugs in the same way. The simulation's full traces were the same before and after for 150 seeds, 25 of each family,
and the scripted races have the same expected output.

**What went wrong.** `Doomed` used to embed its queue entry. Once that type was in `schema`, with exported fields, anybody
could have changed which layer a `Doomed` named. The entry is now a private field.

**Format 8.** Fields had been added to format 7 without raising its number, some as optional so that older rows could be read.
A holder's `FencedBy` and a tombstone's time are now always stored. The optional fields that remain save space in common rows.

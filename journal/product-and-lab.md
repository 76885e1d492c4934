# The product, the lab, and the field's words

## The problem

The release binary had the benchmarks and the torture test in it, and accepted settings that move a node's clock and
shorten the wait after a cold start. `internal/` had more than forty folders side by side, product and test tools
mixed. The code used about 45 private words, and "settle" alone had seven meanings.

## How the lab is kept out

| Option | For | Against |
|---|---|---|
| A build tag | No line of the lab's support is in the product | Tests would check other code than is shipped, and every tool needs the tag |
| A second `main` over shared commands | The same packages in both programs; the compiler shows what each imports | The few lines that read `[testing]` stay in the product |

We chose the second, without building the first. The commands are in `internal/cli`. `cmd/tidemark` calls `cli.Main`, and
`lab/tidemark-lab` calls `cli.LabMain` with `bench` and `torture`. Every command reads a node's configuration through
one function, which refuses `[testing]` unless `LabMain` ran. `LoadFiller` needs one of those settings, so the product
refuses it too. Its handler is still linked in: it is part of the generated service, and goes through the same routing,
authorisation and links as a real call, which is why a benchmark may trust the rows that it loads.

A test's node runs the product unless its configuration has `[testing]` settings, so most end-to-end tests run the
program that is shipped.

## How things were renamed

One commit moved the packages and renamed the identifiers, by a program that knew their types. Replacing text would not
do: `rest` was both a pause and the remainder of a string, `keeper` both a replica's supervisor and a layer's reference,
and `fuse` both a circuit breaker and the file system. A first attempt turned every `stamp` into `prepare`, and was
wrong for the number that changes with each step of a recovery. That is now a `version`.

Stored bytes, field numbers, configuration keys, messages, metrics and the public API did not change. So a few old words
remain where users and scripts see them: the calls `Settle`, `SetNodeDuty` and `LoadFiller`, the fields `duty`, `strays`
and `filler`, and the keys that end in `_rest`. The calls between nodes did get new names, so a node from before this
change cannot work with one from after it. Neither had been released. Older entries in this journal use the old words.

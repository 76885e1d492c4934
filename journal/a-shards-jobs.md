# A shard's jobs have only what they need

`shard.Shard` had 228 methods, and any of them could use any field. An earlier split gave names, deletions, fences and sandboxes types that each point back to the `Shard`. That lowered the count, and separated nothing.

| Option | Verdict |
|---|---|
| More types that point back | The same count, and no more order. |
| A package for each job | Each would need the forms, the replies and the decisions exported first. Not built |
| **Types in the same package, each with only its own fields** | Chosen |

A script listed the fields and the other jobs that each group of methods used. Sixteen groups had no cycle among them, and now `needs.go` shows what each needs. With the links' move, `Shard` has 62 methods.

- A job copies its fields when it is made. So `Shard.Jobs` must be called after they are all set, and the compiler cannot check that.
- `Names`, `Deletions`, `Fences`, `Sandboxes` and `Links` still point back. `Recovery` and `Listings` reach the `Shard` through them.
- The jobs' state is still stored in the `Shard`, which lends them pointers.

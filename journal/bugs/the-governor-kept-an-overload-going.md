# The governor kept an overload going

- **Status:** fixed
- **Tests:** `TestACallerThatIsAloneIsNeverSlowed` and `TestRefusedCallsDoNotKeepACallerSlowed` in `internal/server/fair`
- **Cost:** None known.
- **Found by:** A model that tested cb26539d.

## How it showed

With grants, a steady load of 1,500 references a second on two cores collapsed within two minutes. After a surge, runs had not recovered 80 s later.

## What caused it

We looked for something that grows, and profiles showed nothing. But the stacks of a collapsed node had 1,000 to 1,700 calls waiting for their tenant's places, while the cores were partly idle.

The governor slows a heavy tenant only if a light one is present. It tested for heavy before it decayed the counts, and for light afterwards. So a sole tenant at 1 to 1.33 times its allowance was both, and its calls came to cost 64 places each. Refused and waiting calls counted as use too, so its retries kept it there.

## How it was fixed

Both tests use the same counts. Only a call that gets its places counts, and it is priced at that moment. So a tenant is slowed to its allowance, and no further.

Each run was `tidemark-lab bench --grants --heartbeats --node-cores A-B --layers 30000 --working-set 10000 --holds 2000 --holders 200 --duration 10s --rate R --then SURGE,R,R,R`, with the nodes on two cores of a quiet machine. Three such ran side by side, and the two commits took turns.

| Served each second, and a pin's p99 | cb26539d | 5a5dc177 |
|---|---|---|
| In a surge of 6,000 | 2,834; 3,465; 4,523 | 5,243; 4,704; 4,742 |
| Worst p99 at 1,500 after it | 2,056; 32; 20 ms | 27; 33; 29 ms |
| In a surge of 8,000 | 3,211; 4,117; 5,396 | 5,594; 5,619; 5,080 |
| Least at 2,200 after it | 1,449; 2,141; 2,033 | 2,178; 2,168; 2,152 |
| Worst p99 there | 5 s in all three | 42; 34; 38 ms |

A steady 1,500 collapsed on neither commit there, because that machine is faster. On busy cores, a steady 2,200 was served at 57% before, 88% with the first change, and 98% with both, in one run each. The second change was not measured by itself on the quiet machine.

Whether one hot shard can stop the others was not examined.

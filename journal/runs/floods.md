# Tenants: floods, and what security costs

These figures are from commit ffa6397, on 8-core virtual machines. [The journal](tenants.md) has every run.

## Floods

A quiet tenant starts 100 sandboxes a second, while another floods the same shard and never backs off. The quiet one's p99 for `Pin` and `AddLayers` should stay under 50 ms. None of its calls failed.

```sh
make build && go run ./lab/flood -duration 3s -shards 1 -flood-cores 2
```

| Flood | The p99 in three runs, in ms |
|---|--:|
| None | 5.0, 7.0, 10.3 |
| Twenty hosts of one tenant pin | 33, 23, **55** |
| A thief floods every call at once | **164, 75, 52** |

In earlier runs with four shards, no flood of a single call took it over 23 ms. But the thief took a tenant with 600 sandboxes a second over 50 ms in 7 trials of 9, and up to 2 s.

## Capacity

**TLS, grants and quotas cost about 22% of the capacity,** where the aim is 10%. With three cores for the nodes, the median of five searches was 2,767 references a second without them, and that of six was 2,150 with them.
The searches ranged from 2,132 to 4,604, and from 1,726 to 2,872. The load generator pays for TLS too, and may have been the limit.

```sh
TMPDIR=/dev/shm bin/tidemark-lab bench --node-cores 0-2 --clients 200 --workers 2 \
    --layers 200000 --working-set 20000 --holds 10000 --rate 3000 --find-capacity --duration 170s    # and with --grants
```

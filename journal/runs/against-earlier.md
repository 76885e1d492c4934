# Against earlier versions and plain PostgreSQL

Measured on 2027-01-05, on otherwise idle virtual machines with 32 AMD EPYC cores and one disk, on shared hosts. One machine ran
everything: three nodes with four shards and real syncs, one store and the load. Each version was driven by its own binary, and every run
loaded a new catalog. No run that ended had a violation.

**On one machine, the present code is slower near its limit than `8dea747`.** It holds about twice the rate of the baseline, `294d02c`, or more.
We have not looked for the cause of the loss.

Two recent commits were measured. `cf67bd0` was built without cgo. `ad0b50d` went back to cgo, and changed how a client repeats abandoned requests.
It came too late for a search, and has only [the runs at 18,000/s](#at-18000-references-a-second).

These runs are smaller than [the standard workload](../../lab/bench/README.md): the catalog had 2 million layers, 20,000 of them real, and the store kept its objects in
memory. Do not compare their figures with those in [one-machine.md](one-machine.md). Times are in ms. "Waited" is how long the machine's 32 processors together
waited for the host's, during the whole run. For `8dea747` and `cf67bd0`, it covers a run at 8,000/s and the search after it.

```sh
make lab    # for 8dea747 and 294d02c: make build, and then bin/tidemark in place of bin/tidemark-lab
size="--layers 2000000 --working-set 20000 --workers 8"
run() {
    dir=$(mktemp -d)
    objects=$(mktemp -d -p /dev/shm)
    ln -s $objects $dir/store1
    bin/tidemark-lab bench $size --dir $dir "$@"
    rm -rf $dir $objects
}
run --rate 8000 --warmup 10s --duration 15s
run --rate 12000 --find-capacity --duration 98s    # for 294d02c: --rate 6000 and --duration 70s
run --rate 18000 --warmup 10s --duration 15s

make system-packages
go build -C lab/baselines -o ../../bin/baselines .
bin/baselines -stores 1 -bench "$size --find-capacity --rate 6000 --duration 70s" plain
```

## Capacity

| In the order run | Held | Not held | Pin p99 | Add p99 | Nodes' cores | A node's peak | Waited |
|---|--:|--:|--:|--:|--:|--:|--:|
| `8dea747` | 17,909/s | 18,804/s | 21 | 24 | 11.3 | 1,658 MiB | 31 s |
| `cf67bd0` | 17,056/s | 17,909/s | 40 | 47 | 12.6 | 2,635 MiB | 3 s |
| `294d02c` | 8,528/s | 9,402/s | 42 | 49 | 14.5 | 1,447 MiB | 8 s |
| Plain PostgreSQL | 7,330/s | 7,696/s | 41 | 41 | | | 6 s |
| `8dea747` | 20,732/s | 21,769/s | 36 | 40 | 11.8 | 1,534 MiB | 51 s |
| `cf67bd0` | 17,434/s | 18,306/s | 32 | 39 | 12.9 | 2,537 MiB | 66 s |
| `294d02c` | 5,772/s | 8,528/s | 37 | 45 | 15.0 | 1,453 MiB | 25 s |
| Plain PostgreSQL | 7,410/s | 7,781/s | 35 | 35 | | | 3 s |
| `8dea747` | 22,857/s | 24,000/s | 39 | 43 | 11.9 | 1,549 MiB | 17 s |
| `cf67bd0` | 16,871/s | 18,600/s | 26 | 32 | 12.3 | 2,664 MiB | 10 s |
| `294d02c` | 5,772/s | 8,528/s | 20 | 23 | 13.8 | 1,401 MiB | 1 s |
| Plain PostgreSQL | 8,081/s | 8,485/s | 39 | 39 | | | 1 s |

- **`cf67bd0` held 0.82 times the rate of `8dea747`,** by their medians of 17,056/s and 20,732/s. It was lower in all three pairs.
- **It held 2.0 to 3.0 times the rate of `294d02c`.** Quote the lower figure. Two of the baseline's searches ran out of time between 5,772/s and 8,528/s, and the other held 8,528/s.
- **It held 2.3 times the rate of plain PostgreSQL,** whose median was 7,410/s. The aim was five times, so this is a miss. The plain design is that of `cf67bd0`, and [peers.md](peers.md) describes it.

A long step was 14 s for `8dea747` and `cf67bd0`, and 10 s for the other two. Every long step came after steps that overloaded the system.
These searches rank the systems, and are no claim of a rate that lasts.

## At 8,000 references a second

| In the order run | Pin p50 | Pin p99 | Add p99 | Cores: nodes, store, load | A node's peak | Waited |
|---|--:|--:|--:|--:|--:|--:|
| `8dea747` | 4.7 | 8.8 | 11.2 | 8.6, 3.4, 6.3 | 1,451 MiB | 31 s |
| `cf67bd0` | 6.1 | 10.3 | 12.7 | 7.4, 2.9, 5.5 | 2,362 MiB | 3 s |
| `8dea747` | 5.3 | 10.6 | 14.5 | 8.9, 3.3, 6.2 | 1,444 MiB | 51 s |
| `cf67bd0` | 6.7 | 12.0 | 16.9 | 8.8, 3.3, 6.0 | 2,444 MiB | 66 s |
| `8dea747` | 4.9 | 9.7 | 13.1 | 8.6, 3.4, 6.3 | 1,433 MiB | 17 s |
| `cf67bd0` | 6.1 | 10.6 | 16.0 | 7.5, 3.0, 5.4 | 2,376 MiB | 10 s |

Every run held the rate, with no miss. By the medians, the nodes of `cf67bd0` used 13% less CPU, though the ranges overlap. Its pins took about 1 ms longer, and a node took
0.9 GiB more memory. The p99 of reclamation was 1.3 s, against 0.3 s. `294d02c` had no run at a fixed rate; the table of capacities has its figures at the rates that it held.

## At 18,000 references a second

These ran on another machine of the same kind.

| In the order run | Held | Pin p50 | Pin p99 | Add p99 | Cores: nodes, store, load | A node's peak | Waited |
|---|---|--:|--:|--:|--:|--:|--:|
| `8dea747` | **no result** | | | | | | 4 s |
| `ad0b50d` | yes | 11.1 | 33.3 | 40.7 | 12.9, 6.1, 7.1 | 1,772 MiB | 3 s |
| `8dea747` | yes | 10.2 | 28.4 | 31.5 | 11.6, 6.3, 7.4 | 1,439 MiB | 8 s |
| `ad0b50d` | **no** | 11.8 | 44.3 | 50.9 | 13.0, 6.1, 7.0 | 1,775 MiB | 9 s |
| `8dea747` | yes | 9.0 | 18.9 | 24.3 | 11.1, 6.2, 7.5 | 1,440 MiB | 2 s |
| `ad0b50d` | yes | 10.5 | 28.4 | 33.8 | 12.9, 6.0, 7.1 | 1,739 MiB | 3 s |

The first run was stopped at our limit of 57 s, and its output was lost. The others took 42 to 47 s, so it may have gone badly.

**`ad0b50d` held 18,000/s in two runs of three, and its nodes used 14% more CPU than those of `8dea747`.** Its p99 was higher in both complete pairs, and a node took 0.3 GiB more memory.
So going back to cgo did not close the gap. None of the five runs had a miss.

## The searches' steps

Each rate tried, and its p99 for pins and for adds, or for plain PostgreSQL the worse of the two. `L` marks a long step, and `!` one that was not held.

```
8dea747  12000:8/12 24000:29/34 48000:4784/4817! 48000:1483/1384! 33941:104/120! 28541:146/168! 26172:58/63! L24000:5014/5014! L22857:268/299! L20732:96/114! L17056:26/28 L18804:56/60! L17909:21/24
cf67bd0  12000:13/19 24000:18/28 48000:741/950! 48000:1810/2114! 33941:244/369! 28541:72/86! 26172:101/116! L24000:230/264! L22857:257/319! L20732:138/155! L17056:40/47 L18804:53/64! L17909:47/55!
294d02c  6000:13/17 12000:29/41 24000:5014/5014! 24000:3949/4817! 16971:864/946! 14271:369/401! 13086:295/307! L12000:311/344! L11429:1008/1204! L10366:73/86! L8528:42/49 L9402:87/103!
plain    6000:13 12000:247! 12000:199! 8485:28 10091:144! 9253:83! L8485:175! L8081:109! L7330:41 L7696:100!
8dea747  12000:9/11 24000:26/33 48000:264/395! 48000:3604/3604! 33941:365/391! 28541:121/126! 26172:63/69! L24000:136/147! L22857:146/148! L20732:36/40 L21769:67/69!
cf67bd0  12000:11/19 24000:71/83! 24000:56/70! 16971:26/36 20182:24/30 22008:97/103! L20182:141/172! L19221:45/53! L17434:32/39 L18306:63/71!
294d02c  6000:12/16 12000:28/40 24000:5014/5014! 24000:4882/5014! 16971:565/860! 14271:87/127! 13086:85/118! L12000:120/161! L11429:1098/1270! L10366:72/80! L8528:44/52! L5772:37/45
plain    6000:12 12000:272! 12000:317! 8485:65! 7135:23 7781:26 L7781:79! L7410:35
8dea747  12000:7/10 24000:22/29 48000:352/393! 48000:1098/1130! 33941:169/181! 28541:58/65! 26172:48/54! L24000:152/158! L22857:39/43
cf67bd0  12000:10/16 24000:52/62! 24000:30/42 48000:926/1180! 33941:228/346! 28541:156/164! 26172:42/50 L26172:414/537! L24926:868/926! L22609:741/860! L18600:45/55! L12589:14/19 L15302:23/29 L16871:26/32
294d02c  6000:12/15 12000:29/38 24000:5014/5014! 24000:4686/4686! 16971:840/954! 14271:249/255! 13086:85/97! L12000:114/143! L11429:578/635! L10366:44/52! L8528:73/82! L5772:20/23
plain    6000:8 12000:153! 12000:165! 8485:21 10091:98! 9253:49! L8485:84! L8081:39
```

# Two billion layers on many machines

## The questions

This version had never run on more than one machine, nor with more than 20 million layers. [An earlier one](runs/catalog.md#sixty-machines) held no more on sixty machines than on six.

| Question | Why one machine cannot answer it | The smallest cluster that can |
|---|---|---|
| Do four times the machines hold three times the rate? | On 32 cores the generator and the store fill the machine first, and loopback hides what relays and more peers cost in packets. | Three machines are the least that have three replicas, so three against twelve. Twelve is also just large enough for hosts to relay. |
| Do 2 billion layers fit, serve 80,000 references a second, and fail over within the limits? | Their three replicas take about 700 GB of memory, and one machine has 128. | A machine has at most 32 GiB of disk, which holds about 100 million layers with their logs. That makes sixty. The buckets get 300 to 400 GB of bases and log, which needs sixteen more disks. |
| What are [the stalls of 0.6 s](earlier-audits.md#on-separate-machines)? | They have been seen only between machines. | The same runs, with `lab/probe` on every machine. |

# Making a checkpoint durable sooner

## The problem

A checkpoint builds its layer, hashes it, adds its row, uploads it and has it sealed, one step after another. With the store 20 ms away, 100 MB/s a stream and four cores,
10 MiB took 48 ms to build and 81 ms to upload, and 1 GiB took 3.1 s and 1.3 s. One stalled request cost a checkpoint 62 s, and a restore 122 s.

# A benchmark that can show ten times the capacity

At saturation the local store took 341 µs of CPU for a reference, and the generator 300 µs. With a catalog that cost nothing, they would have filled 32 cores at 50,000 references a second.

The store is now `lab/bench/memstore`. The workers still use the SDK, with a leaner HTTP client for that store.

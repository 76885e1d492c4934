# Rules that cost microseconds

With the rows in memory, most of a decision's time went to allocation and decoding. Views now have typed methods with
buffers of their own, and a chain is read by following parents, with no copies of ancestors.
The typed interface that was planned instead is in `lab/alternatives/typed-tables`.

# A recount before every deletion

Condemning goes by the reference rows, which are an index. A recount reads the rows that they stand for.

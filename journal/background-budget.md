# A budget for background work

## The problem

Every shard listed and read its objects at a pace of its own, so the store's bill grew with the layers and with the shards.
At 200 million layers the scan alone came to $2,900 a month. Parsing its 32 listings at once also took a core from the calls.

package schema

// CatalogFull refuses a new layer, snapshot, sandbox, name or rule, because a replica's node is running out of memory.
const CatalogFull Refusal = 60

const catalogFullText = "the catalog's nodes are short of memory; have an admin add memory or nodes, or delete snapshots, and use a new token"

# A slow registry held up every import

- **Status:** fixed
- **Tests:** `TestASlowRegistryHoldsUpNoOtherImport` in `internal/agent`
- **Cost:** Imports can take three eighths of `--max-memory`, and twelve cores.
- **Found by:** A model that tested cb26539d.

## How it showed

A silent registry cost another tenant's import 117 s.

## What caused it

One lock covered each import, with its downloads.

## How it was fixed

Imports take turns within a namespace, and three run at once. Downloading before the lock would need room for every layer. A least rate would fail slow imports that succeed today. Three slow tenants can still hold up a fourth.

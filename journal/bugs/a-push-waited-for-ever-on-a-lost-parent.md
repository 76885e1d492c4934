# A push on a parent with a lost layer never ended

- **Status:** fixed
- **Tests:** `TestAPushFailsOnDamageThatARestoreHasMet` in `test`
- **Cost:** If the layer comes back after more than 30 s, the caller must publish again.

## How it showed

A model that tested cb26539d found it. Once a layer of the parent was known to be missing or damaged, `push --parent` neither ended nor named the layer.

## The cause

That refusal is `unavailable`, because the object may come back, and the Go client repeated every such refusal without end.

## The fix

The client returns the refusal once it has lasted for 30 s, as `ErrMissing`, so push exits with 5. The refusal names the layer, unless another shard has it.
It is still `unavailable`, so a repeat keeps its token and cannot make a second snapshot.

Failing at once would fail pushes whenever a store denies an object by mistake for a moment.

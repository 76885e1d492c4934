# Two READMEs claimed one name

- **Status:** fixed
- **Tests:** None runs both on one cluster.
- **Cost:** None known.
- **Found by:** A model that tested cb26539d.

## How it showed

The second example ended with `name_moved`.

## What caused it

Both created `acme/app:latest`, only if it was new.

## How it was fixed

The TypeScript one has its own name.

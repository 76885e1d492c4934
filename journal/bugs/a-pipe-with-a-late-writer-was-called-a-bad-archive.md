# A pipe with a late writer was called a bad archive

- **Status:** fixed
- **Tests:** `TestANamedPipeWaitsForItsWriter` in `internal/image`
- **Cost:** None known.
- **Found by:** A model that tested cb26539d.

## How it showed

`import` failed at once.

## What caused it

A pipe that is opened without blocking reads as empty until it has a writer.

## How it was fixed

The import first polls for bytes or a hang-up. A blocking open could not be cancelled.

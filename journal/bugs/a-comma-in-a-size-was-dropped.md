# A comma in a size was dropped

- **Status:** fixed
- **Tests:** `TestASizeWithACommaIsRefused` in `internal/cli`
- **Cost:** `1,024MiB` is refused too.
- **Found by:** A model that tested this round's fixes.

## How it showed

`1,5GiB` gave a quota, a volume's file or a limit of the agent ten times the size that was meant.

## What caused it

The library that reads sizes drops every comma.

## How it was fixed

A size with a comma is refused, and `quota` reads its size through the same function as the other commands. Allowing commas between thousands was rejected, because `1,500GiB` has both meanings.

# Flags were read otherwise than they were written

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestFlagsMeanWhatTheySay` in `internal/cli`
- **Cost:** Numbers such as `0x10` are refused.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

`retention set --keep-last 010` kept eight snapshots. Of two `--label` flags with one name, only the last counted.

## What caused it

The library for flags reads a leading zero as octal, and overwrites a key of a map.

## How it was fixed

Every number on the command line is decimal, and every command refuses a label that is given two values.

## Review

A second engineer found three more ways, and saw the test fail for each. Of a list with several lines, as from `--label "$(cat labels)"`, only the first counted, so `prune` or a rule selected more than it was told to.
A quote at the end of a label's value was cut off, and quotes around a pair hid it from the check for two values. Several lines are now refused, in every list of strings, and a value keeps its quotes.

# `salvage --disk` dropped a root key that only the disks had

- **Status:** fixed
- **Tests:** `TestASalvageKeepsARootKeyThatOnlyTheDisksHave` in `test`
- **Cost:** A disk whose root keys conflict with the bucket's is refused.
- **Found by:** A model that tested cb26539d.

## How it showed

`tidemark/` went back to before `keys add-root`. The salvage named no loss, and said to use empty directories. Later snapshots could then never be decrypted, in 2 of 2 runs.

## The cause

It took rows and revocations from the disks, and not the keyring. Only the guide's last line said to put that back.

## The fix

It takes the longest keyring, and writes it to the bucket once the operator has agreed, before any new log. The path of a given-up replica now leads to its node's keyring, and to its revocations, which were missed too.

## Other options, and limits

A bucket whose keyring is missing, or does not open, is still refused. That loses nothing.

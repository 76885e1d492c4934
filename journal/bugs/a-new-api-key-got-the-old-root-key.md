# A new API key got the old root key

- **Status:** fixed
- **Tests:** `TestAKeyThatIsMadeAfterANewRootOutlivesTheOldRoot` in `test`
- **Cost:** One more read for each new key. No key is made while the bucket's keyring is damaged.
- **Found by:** A model that tested cb26539d.

## How it showed

A script that followed the guide made keys under the leaked root key, and its next step ended them.

## What caused it

Nodes read the keyring every 2 s.

## How it was fixed

`CreateApiKey` waits for a reading that began after the call, and so does the revocation of a root key that seems to be the newest. Having `add-root` wait for the nodes would have missed a stalled one.

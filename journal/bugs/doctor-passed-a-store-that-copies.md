# Doctor passed a store on which an upload could copy any object

- **Bugs:** K57
- **Status:** fixed
- **Tests:** `TestDoctorFindsAStoreOnWhichAnUploadCanCopy` in `test`
- **Cost:** A node with TLS makes four more requests to each bucket when it starts.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed

On a stand-in store that obeys an unsigned `X-Amz-Copy-Source`, a host copied another layer with its upload's URL, and `doctor` found nothing wrong.

## What caused it

Nothing tried that header.

## How it was fixed

`doctor` tries it on objects of its own, and fails the store if the copy is made.

A node with TLS tries it too when it first checks a bucket, and does not use one that copies. Without TLS every caller may read everything anyway.

## Review

A second engineer read the change and found no fault. No new test was tried.
A third saw the test fail without the node's check, and removed an early return by which it could have passed without testing anything.

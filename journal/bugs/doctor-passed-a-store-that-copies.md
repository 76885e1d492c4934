# Doctor passed a store on which an upload could copy any object

- **Bugs:** K57
- **Status:** fixed
- **Tests:** `TestDoctorFindsAStoreOnWhichAnUploadCanCopy` in `test`
- **Cost:** None.

## How it showed

On a stand-in store that obeys an unsigned `X-Amz-Copy-Source`, a host copied another layer with its upload's URL, and `doctor` found nothing wrong.

## What caused it

Nothing tried that header.

## How it was fixed

`doctor` tries it on objects of its own, and fails the store if the copy is made.

## What is left

A node does not try it, so run `doctor` on a new kind of store. No real store is known to allow the copy.

## Review

A second engineer read the change and found no fault. No new test was tried.

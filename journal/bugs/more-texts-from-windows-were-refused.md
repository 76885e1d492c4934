# Some more texts in UTF-16, or with a byte order mark or CR, were refused

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestATextInUTF16IsNoSavedVM` in `internal/base/vmstate`, `TestTheIssuedFileMayBeInUTF16` in `internal/security/certs`, `TestVariablesMayComeFromFilesThatWindowsHasSaved` in `internal/cli`
- **Cost:** None.

## How it showed

A text in UTF-16 beside a disk counted as a saved VM. `certs revoke --issued` found no credential in such a file. The command line refused `TIDEMARK_NODE` with a CR, and `TIDEMARK_API_KEY` with a byte order mark.

## Cause

These readers did not go through package `textfile`.

## Fix

They do now.

The Python SDK refused the mark in both variables too, since Python does not count it as white space. It now drops it. `TestAnSDKsVariablesMayComeFromFilesThatWindowsHasSaved` in `test/sdk` shows that.

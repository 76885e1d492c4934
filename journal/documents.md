# Documents that a newcomer can use

## The problem

The documents were about thirty files in one folder, with no index, tutorial or glossary. Guides for users were mixed with test reports and their history. Many
sentences were so compressed that they made sense only to somebody who knew the code, and they used about 45 private words.

## What we chose

- **Folders by the reader's purpose:** how-to guides, reference, internals and evidence. The files kept their names, and were moved in a commit of their own, so that Git follows them.
  We did not split each guide into a part that explains and a part that lists. That would have separated runbooks from the warnings that go with them.
- **The tutorial is its own test.** `test/docs` runs its `sh` blocks unchanged, and requires the lines of its `text` blocks to appear in the output, apart from IDs and times.
  The other way was a script from which the page is generated. Then people would edit one file and read another.
- **The tutorial's guest is a shell loop that counts.** The Debian guest of `make demo-vm` takes its commands as JSON on a serial port, which would have needed more plumbing
  than the lesson. A count that goes on from 6 shows a resume at a glance. The cost is that the tutorial's VM has no disk.
- **`make quick` leaves packages out by name,** so that a new package is in it by default. `go test -short` would need a condition in hundreds of tests.
- **The pictures are plain SVG,** which needs no renderer, and can be edited as text.

## What failed

The first version of the guest's loop called `sleep`, which the guest's shell did not find. The kernel panicked, and the checkpoint and the resume
then both succeeded, on a dead VM. So the test does not trust exit codes alone: it requires the second VM's count to go on from the first one's.

## What is left

Three words still have two meanings, because the API and the settings use them: *grant* (a signed permission, and the making of a reference), *agent* (the host's daemon,
and the fence agent) and *restore* (of a snapshot, and of the catalog). The glossary says so. The program's messages still use some older words, and the glossary translates them.

## The second pass: a short manual

The manual had grown to 49,000 words, because each fix added its special case, and the guarantees listed every test. The aim was 17,000.

- **What went:** names of tests, facts that stood on several pages, what `--help` or an error already says, and how a mechanism works where the reader can do nothing about it.
- **What stayed:** each runbook, format and limit. That is why the aim was missed. Meeting it would have meant dropping those, or going back to compressed sentences.
- **The changelog follows the order of an upgrade,** and not the parts of the product, because some steps must come before others.
- **Earlier runs moved to [runs/](runs/) unchanged.** The evidence keeps the latest figure of each kind.

Checking the pages against the program found one example that could not work: it signed a grant with a sandbox's name in place of its ID. No test runs that page's commands.

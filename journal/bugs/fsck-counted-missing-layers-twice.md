# fsck counted missing layers twice, and named only 100

**Found by** a model that tested cb26539d.

**How it showed.** With 150 missing layers on a shard, `fsck` counted 200 problems and named 100. `gc accept-loss` says that `fsck` names what it will give up.

**Cause.** The scan and the sample each added their finds to the report. The sample looked for duplicates among the report's 100 examples.

**Fix.** Both only record findings, and `noteMissing` alone reports them, at the end. A report now names as many problems as fit in 768 KiB, which is about 10,000, and the command says how many more there are.

**What is left.** There is no paging beyond that, so a shard with more missing layers has some that nothing names.

**Test.** `TestFsckCountsAndNamesEachMissingLayerOnce` in `internal/collector`.

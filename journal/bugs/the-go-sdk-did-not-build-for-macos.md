# The Go SDK did not build for macOS

**Who found it.** A model that reviewed the fixes to cb26539d. No release had the bug.

**How it showed.** `GOOS=darwin go build ./client/... ./files/... ./layer/...` passed at cb26539d, and failed afterwards.

**The cause.** Two fixes used names that exist only on Linux, in packages that the SDK imports: `statx` in `dirs`, and file systems' magic numbers in `holes`.

**The fix.** `dirs.Identity`, which the SDK does not use, is built only for Linux. `holes` states its three numbers. That costs nothing.

**The test.** `TestTheSDKBuildsForMacOS` in `client`. It only compiles: nothing has been run on macOS.

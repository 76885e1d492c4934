// Package version says which build is running.
package version

import "runtime/debug"

// release is set by the linker, for builds that cannot see the repository.
var release string

// String returns the release, or else the version that Go derived from the tag or commit.
func String() string {
	if info, ok := debug.ReadBuildInfo(); ok && release == "" {
		return info.Main.Version
	}
	return release
}

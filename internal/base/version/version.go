// Package version says which build is running.
package version

import "runtime/debug"

// Release is the number of this release. The Makefile reads this line to name the packages.
const Release = "0.4.0"

// String returns the release, with the commit if the build recorded one, as in "0.4.0+1a2b3c4d".
func String() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return Release + "+" + setting.Value[:min(8, len(setting.Value))]
			}
		}
	}
	return Release
}

package vmm

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"runtime"
	"slices"
	"strings"
)

// QEMU's device vmgenid draws a new VM generation ID at each start. When a resumed guest sees its ID change, it
// reseeds its random generator, so forks do not read the same bytes. journal/generation-ids.md has the trials.
const generationDevice = "vmgenid"

// machinesWithID matches the types of x86 machine that tell their guest where the ID is. The default, which has no
// name here, is one. Types before 2.5 refuse the device, and microvm accepts it to no effect.
var machinesWithID = regexp.MustCompile(`^(|pc|q35|pc-(q35|i440fx)-([^12].*|[12]\d.*|2\.[5-9]|2\.1\d))$`)

// machineIn returns the type of machine that some arguments of QEMU choose, or "" for the default.
func machineIn(arguments []string) string {
	var machine string
	for i := 1; i < len(arguments); i++ {
		if !slices.Contains([]string{"-M", "--M", "-machine", "--machine"}, arguments[i-1]) {
			continue
		}
		for position, option := range strings.Split(arguments[i], ",") {
			name, isType := strings.CutPrefix(option, "type=")
			isBare := position == 0 && !strings.Contains(option, "=")
			if isType || isBare {
				machine = name
			}
		}
	}
	return machine
}

// mentions reports whether some argument of QEMU contains a text.
func mentions(arguments []string, text string) bool {
	return slices.ContainsFunc(arguments, func(argument string) bool { return strings.Contains(argument, text) })
}

// generationArguments returns what gives a generation ID to the machine that the arguments describe. A VM that was
// saved without the device resumes with it too, and finds it at its next boot.
func generationArguments(arguments []string) []string {
	canTakeID := runtime.GOARCH == "amd64" && machinesWithID.MatchString(machineIn(arguments))
	mayHaveDevice := mentions(arguments, generationDevice) || mentions(arguments, "-readconfig") // QEMU refuses a second one
	if !canTakeID || mayHaveDevice {
		return nil
	}
	return []string{"-device", generationDevice}
}

// hasGenerationID reports whether the guest of a saved state has been told where its generation ID is.
func hasGenerationID(state []byte) bool {
	// The device's section has its name, instance 0 and version 1, and then only that address.
	_, address, _ := bytes.Cut(state, []byte("\x07"+generationDevice+"\x00\x00\x00\x00\x00\x00\x00\x01"))
	return len(address) >= 8 && binary.LittleEndian.Uint64(address) != 0
}

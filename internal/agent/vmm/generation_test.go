package vmm

import (
	"runtime"
	"strings"
	"testing"
)

func TestOnlyAMachineThatCanUseAGenerationIDIsGivenOne(t *testing.T) {
	for arguments, want := range map[string]bool{
		"-nodefaults":                          true,
		"-M q35,accel=kvm":                     true,
		"-machine accel=tcg -M pc-q35-10.0":    true,
		"--machine usb=off,type=pc-i440fx-7.2": true,
		"-M pc-i440fx-2.12":                    true,
		"-M pc-i440fx-2.4":                     false,
		"-M pc-i440fx-1.7":                     false,
		"-M microvm,acpi=on -machine pit=off":  false,
		"-M virt":                              false,
		"-M q35 -device vmgenid,guid=auto":     false,
		"-readconfig machine.cfg":              false,
	} {
		given := generationArguments(strings.Fields(arguments)) != nil
		if given != (want && runtime.GOARCH == "amd64") {
			t.Errorf("%s: the device is added: %v", arguments, given)
		}
	}
}

package vmm

import (
	"strings"
	"testing"
)

func TestANewQEMUIsToldToOpenItsMemoryReadOnly(t *testing.T) {
	for version, want := range map[string]bool{"": false, "7.2.22": false, "8.1.5": false, "8.2.0": true, "9.0.0": true, "10.1.0": true} {
		arguments := strings.Join(Launch{Memory: "memory", Version: version}.Arguments(3), " ")
		if strings.Contains(arguments, "mem-path=memory,readonly=on,rom=off ") != want {
			t.Errorf("QEMU %q gets %s", version, arguments)
		}
	}
}

func TestANewQEMUIsGivenItsStateByPath(t *testing.T) {
	for version, want := range map[string]string{"7.2.22": "fd:3", "8.1.5": "fd:3", "8.2.0": "file:/vm/state", "11.0.0": "file:/vm/state"} {
		arguments := strings.Join(Launch{State: "/vm/state", Version: version}.Arguments(3), " ")
		if !strings.HasSuffix(arguments, " -incoming "+want) {
			t.Errorf("QEMU %q gets %s", version, arguments)
		}
	}
}

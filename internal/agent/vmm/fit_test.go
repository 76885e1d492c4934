package vmm

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func TestCheckGivesTheReason(t *testing.T) {
	describe := func() Description {
		return Description{VMM: "firecracker", Version: "1.15.0", CPU: CPU{Architecture: "amd64", Vendor: "AuthenticAMD", Features: []string{"AVX", "AVX512F"}}}
	}
	for _, c := range []struct {
		name   string
		change func(saved, here *Description)
		reason string
	}{
		{"a patch release", func(_, here *Description) { here.Version = "1.15.3" }, ""},
		{"no VMM named", func(_, here *Description) { here.VMM = "" }, ""},
		{"more features", func(saved, _ *Description) { saved.CPU.Features = []string{"AVX"} }, ""},
		{"an emulated processor", func(saved, here *Description) {
			saved.Emulated = true
			here.CPU = CPU{}
		}, ""},
		{"another release", func(_, here *Description) { here.Version = "1.1.5" }, "saved by firecracker 1.15.0, and this is firecracker 1.1.5"},
		{"another VMM", func(_, here *Description) { here.VMM = QEMU }, "this is qemu"},
		{"another vendor", func(_, here *Description) { here.CPU.Vendor = "GenuineIntel" }, "this host has GenuineIntel"},
		{"fewer features", func(_, here *Description) { here.CPU.Features = []string{"AVX"} }, "lacks AVX512F"},
	} {
		saved := describe()
		here := describe()
		c.change(&saved, &here)
		err := Check(saved, here)
		if errors.Is(err, ErrMisfit) != (c.reason != "") || !strings.Contains(fmt.Sprint(err), c.reason) {
			t.Errorf("%s: want %q, and got %v", c.name, c.reason, err)
		}
	}
}

func TestFirecrackersFitByTheirSnapshotFormats(t *testing.T) {
	for versions, fits := range map[[2]string]bool{
		{"1.16.1", "1.16.2"}: false, {"1.16.2", "1.16.1"}: false, {"1.16.2", "1.17.0"}: false, {"1.15.1", "1.16.0"}: false,
		{"1.17.0", "1.18.0"}: true, {"1.16.2", "1.16"}: true, {"1.18.0", "1.19.0"}: false,
	} {
		err := Check(Description{VMM: "firecracker", Version: versions[0]}, Description{VMM: "firecracker", Version: versions[1]})
		if (err == nil) != fits {
			t.Errorf("%v: %v", versions, err)
		}
	}
}

package firecracker

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
)

func TestAConfigBecomesRequestsAndListsWhatItNamesOnTheHost(t *testing.T) {
	var config Config
	err := json.Unmarshal([]byte(`{"machine-config": {"vcpu_count": 2}, "vsock": {"uds_path": "v"}, "boot-source": {"kernel_image_path": "k"},
		"drives": [{"drive_id": "root", "path_on_host": "disk"}], "network-interfaces": [{"iface_id": "eth0", "host_dev_name": "tap0"}]}`), &config)
	if err != nil {
		t.Fatal(err)
	}
	puts, err := config.requests(256 << 20)
	const want = "[{/machine-config map[mem_size_mib:256 track_dirty_pages:true vcpu_count:2]} {/boot-source map[kernel_image_path:k]} " +
		"{/drives/root map[drive_id:root path_on_host:disk]} {/network-interfaces/eth0 map[host_dev_name:tap0 iface_id:eth0]} " +
		"{/vsock map[uds_path:v]} {/actions map[action_type:InstanceStart]}]"
	if fmt.Sprint(puts) != want {
		t.Errorf("the requests are %v, %v", puts, err)
	}
	names := slices.Sorted(slices.Values(config.hostNames()))
	if !slices.Equal(names, []string{`host_dev_name "tap0"`, `path_on_host "disk"`, `uds_path "v"`}) {
		t.Errorf("it names %q", names)
	}
}

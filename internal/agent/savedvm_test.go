package agent_test

import (
	"encoding/binary"
	"os"
	"testing"
)

func TestMemoryOfAnotherNameIsNotPairedWithANewerDisk(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	firecracker := binary.LittleEndian.AppendUint64(nil, 0x0710_1984_8664_0000)
	for name, saved := range map[string]struct {
		memory, state string
		header        []byte
	}{
		"cloud-hypervisor": {"memory-ranges", "state.json", []byte(`{"snapshots":`)},
		"firecracker":      {"mem_file", "snapshot_file", firecracker},
		"packed":           {"mem_file", "snapshot_file", append([]byte{0}, firecracker...)},
		"qemu":             {"ram", "devices", []byte("QEVM\x00\x00\x00\x03")},
	} {
		content := files{saved.memory: noise(mib), saved.state: append(saved.header, noise(999)...), "disk": noise(mib)}
		h.open(name, w.push(content))
		w.writeAt(h.Path(name, "disk"), content["disk"], noise(page), 0)
		h.wantRefusal(2, "older than its disks; remove "+saved.state, "checkpoint", name)
		h.wantRefusal(2, "no file called state", "checkpoint", name, "--no-vm")
		w.wantSnapshot(h.volume("checkpoint", name, "--as-is"), content)
		w.check(os.Remove(h.Path(name, saved.state)))
		h.checkpoint(name)
	}

	h.open("plain", w.push(files{"disk": noise(mib), "second": noise(mib), "state.json": []byte("{}"), "kernel": noise(999)}))
	h.checkpoint("plain")
}

package agent_test

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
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

	stream := append([]byte("QEVM\x00\x00\x00\x03"), noise(999)...)
	crowded := files{"ram": noise(mib), "disk": noise(mib), "saved": append(firecracker, noise(999)...)}
	for i := range 70 {
		crowded[fmt.Sprint("note", i)] = noise(10)
	}
	for name, content := range map[string]files{
		"stream-with-memory": {"disk": noise(mib), "saved": stream},
		"odd-sizes":          {"ram": noise(page), "disk": noise(page), "saved": append(firecracker, noise(999)...)},
		"renamed-json":       {"ram": noise(mib), "disk": noise(mib), "saved": []byte(`{"snapshots":{"cpu-manager":{}}}`)},
		"crowded":            crowded,
	} {
		h.open(name, w.push(content))
		h.wantRefusal(2, "older than its disks; remove saved", "checkpoint", name)
		h.wantRefusal(2, "would not fit this checkpoint; remove saved", "checkpoint", name, "--qmp", filepath.Join(t.TempDir(), "qmp"))
	}

	h.open("plain", w.push(files{"disk": noise(mib), "second": noise(mib), "state.json": []byte("{}"), "kernel": noise(999)}))
	h.checkpoint("plain")
}

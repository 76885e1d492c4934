package agent_test

import (
	"maps"
	"strings"
	"testing"
)

// markedState returns a state that begins as QEMU's do.
func markedState() []byte { return append([]byte("QEVM\x00\x00\x00\x03"), noise(100)...) }

// crashedWith returns a host whose volume "vm" was opened with the content, and has a synced write to its disk from before a reboot.
func crashedWith(t *testing.T, content files, flags ...string) host {
	w := newWorld(t, 1)
	h := w.newHost()
	h.boot(recoveredCard)
	h.volume(append([]string{"open", "vm", w.push(content)}, flags...)...)
	h.writeAndCrash(content)
	return h
}

// renamed returns the content with another name for its file state.
func renamed(content files, name string) files {
	content = maps.Clone(content)
	content[name] = content["state"]
	delete(content, "state")
	return content
}

func TestARescueDropsNoStateThatMayBeData(t *testing.T) {
	for name, c := range map[string]struct {
		state  []byte
		memory string
		keptAs string
	}{
		"text":           {[]byte("step 17"), "", "state"},
		"empty":          {[]byte{}, "", "state"},
		"binary":         {noise(999), "", "state.recovered"},
		"like a mark":    {[]byte(`{"snapshots": []}`), "memory", "state.recovered"},
		"binary, mapped": {append(noise(mib+1), make([]byte, mib)...), "memory", "state.recovered"},
	} {
		t.Run(name, func(t *testing.T) {
			content := files{"disk": guestDisk(mib), "memory": noise(mib), "state": c.state}
			h := crashedWith(t, content, "--memory", c.memory)
			h.wantRefusal(2, "give --as-is", "checkpoint", "vm", "--no-vm")
			if c.keptAs != "state" {
				content = renamed(content, c.keptAs)
			}
			h.w.wantSnapshot(h.volume("checkpoint", "vm", "--as-is"), content)
			h.w.check(h.closeIfSaved("vm"))
		})
	}
}

func TestARescueLeavesNoOutdatedVMToResume(t *testing.T) {
	content := files{"disk": noise(4 * page), "state": markedState(), "state.recovered": []byte("of an earlier rescue")}
	h := crashedWith(t, content)
	h.w.wantSnapshot(h.volume("checkpoint", "vm", "--as-is"), renamed(content, "state.recovered-2"))
}

func TestARescueThatFailsKeepsTheStateForTheNext(t *testing.T) {
	for name, between := range map[string]func(host){
		"at once":         func(host) {},
		"after a restart": func(h host) { h.KillServer() },
		"after a reboot":  func(h host) { h.KillAll(); h.boot(recoveredCard) },
	} {
		t.Run(name, func(t *testing.T) {
			content := files{"disk": guestDisk(mib), "memory": noise(mib), "state": noise(999)}
			h := crashedWith(t, content)
			h.wantRefusal(2, "labels", "checkpoint", "vm", "--as-is", "--label", strings.Repeat("x", 300)+"=x")
			between(h)
			h.wantRefusal(2, "give --as-is", "checkpoint", "vm", "--no-vm")
			h.w.wantSnapshot(h.volume("checkpoint", "vm", "--as-is"), renamed(content, "state.recovered"))
		})
	}
}

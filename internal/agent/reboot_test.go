package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
)

// boot starts the agent on a pretended machine, with a new boot ID. The machine's
// network card has the given address, or there is no card if that is empty.
func (h host) boot(address string) {
	h.w.Helper()
	h.prepareBoot(address)
	h.start()
}

func (h host) prepareBoot(address string) {
	h.w.Helper()
	id := filepath.Join(h.w.TempDir(), "boot_id")
	h.w.check(os.WriteFile(id, fmt.Appendf(nil, "%x\n", noise(16)), 0o600))
	commands := "mount --bind " + id + " /proc/sys/kernel/random/boot_id; mount -t tmpfs none /sys/class"
	if address != "" {
		commands += "; mkdir -p /sys/class/net/eth0/device; echo " + address + " > /sys/class/net/eth0/address"
	}
	h.isolate(commands)
}

// insidePath is Path for an agent that has a mount namespace of its own.
func (h host) insidePath(volume, name string) string {
	return fmt.Sprintf("/proc/%d/root%s", h.Status().ServerPid, h.Path(volume, name))
}

func (w *world) isFenced(id string) bool {
	for holder, err := range w.sdk.Holders(w.ctx, "") {
		w.check(err)
		if holder.Id == id {
			return holder.Fenced
		}
	}
	return false
}

// The cluster wants credentials, so this also shows that a host's is enough for an agent.
func TestARebootedHostFencesItsEarlierLife(t *testing.T) {
	w := startWorld(t, 1, withCertificates)
	content := files{"disk": noise(mib)}
	snapshot := w.push(content)
	credential := filepath.Join(t.TempDir(), "host.pem")
	w.run("certs", "issue", "host", "web-17", "--dir", w.cluster.Authority(), "--out", credential)
	h := w.newHost("--host", "web-17", "--credential", credential)
	h.boot("02:00:00:00:00:01")
	earlier := h.Status().Holder
	h.open("vm", snapshot)
	w.check(os.WriteFile(h.insidePath("vm", "disk"), []byte("never saved"), 0o600))
	h.KillAll()

	h.boot("02:00:00:00:00:01")
	h.KillServer() // the duty to fence must outlive this too
	w.eventually("the earlier life is fenced", func() bool { return w.isFenced(earlier) && w.holds(earlier) == 0 })
	if w.isFenced(h.Status().Holder) {
		t.Fatal("the host has fenced its present life")
	}
	_, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "vm", Snapshot: snapshot})
	if err == nil || !strings.Contains(err.Error(), "the machine has restarted") {
		t.Fatalf("a volume that lost its writes was opened as if nothing had happened: %v", err)
	}
	h.close("vm")
	h.open("vm", snapshot)
	w.writeAt(h.insidePath("vm", "disk"), content["disk"], noise(page), 0)
	w.wantSnapshot(h.checkpoint("vm"), content)
}

func TestACopiedStateDirectoryFencesNobody(t *testing.T) {
	const card = "02:00:00:00:00:01"
	for name, c := range map[string]struct {
		originalCard, cloneCard string
		originalIsSilent        bool
	}{
		"a perfect clone of a host that sends heartbeats": {card, card, false},
		"a clone of a silent host, on other hardware":     {card, "02:00:00:00:00:02", true},
		"a clone of a silent host, on unknown hardware":   {"", "", true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			content := files{"disk": noise(mib)}
			original := w.newHost("--host", "twin")
			original.boot(c.originalCard)
			holder := original.Status().Holder
			original.open("vm", w.push(content))
			clone := w.newHost("--host", "twin")
			clone.cloneDiskPerfectly(original)
			if c.originalIsSilent {
				original.KillAll() // its VMs could run on, from their page cache
			}

			clone.boot(c.cloneCard)
			if c.originalIsSilent {
				clone.awaitProblem("agent_earlier_life_unfenced")
			} else {
				clone.wantInLog("came from a machine that is still running")
				original.KillAll()
			}
			time.Sleep(4 * moment)
			if w.isFenced(holder) || w.holds(holder) != 1 {
				t.Fatal("the clone has ended the original's holds")
			}
		})
	}
}

// A restore gives the earlier life's holder a new ID, and forgets that it sent heartbeats.
func TestAHostThatIsOffDuringARestoreFencesItsEarlierLife(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost("--host", "web-17")
	h.boot("02:00:00:00:00:01")
	h.open("vm", w.push(files{"disk": noise(mib)}))
	backup := w.backUp()
	h.KillAll()
	w.restore(backup)
	h.boot("02:00:00:00:00:01")

	present := h.Status().Holder
	for holder, err := range w.sdk.Holders(w.ctx, "web-17") {
		w.check(err)
		if holder.Id != present {
			w.eventually("the earlier life is fenced", func() bool { return w.isFenced(holder.Id) && w.holds(holder.Id) == 0 })
		}
	}
	if w.isFenced(present) {
		t.Fatal("the host has fenced its present life")
	}
}

// Each new leader of shard 0 counts every holder's silence from zero. That is no sign of life.
func TestARebootDuringFailoversFencesTheEarlierLife(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost()
	h.boot("02:00:00:00:00:01")
	earlier := h.Status().Holder
	h.open("vm", w.push(files{"disk": noise(page)}))
	time.Sleep(time.Second) // for a heartbeat
	h.KillAll()

	node := w.cluster.Nodes()[0]
	settings, err := config.Load(node.Config)
	w.check(err)
	settings.Hosts.SuspectAfter = 9 * time.Second // so that no leader lasts for three heartbeats
	w.check(settings.Save(node.Config))
	restart := func() {
		node.Stop()
		w.check(node.Start())
		w.check(node.Ready(w.ctx))
	}
	gaveUp := func() bool {
		log, err := os.ReadFile(h.Log)
		w.check(err)
		return strings.Contains(string(log), "came from a machine that is still running")
	}
	restart()
	h.boot("02:00:00:00:00:01")
	for range 10 {
		restart()
		if w.isFenced(earlier) || gaveUp() {
			break
		}
		time.Sleep(2 * time.Second)
	}
	w.eventually("the agent has decided", func() bool { return w.isFenced(earlier) || gaveUp() })
	if !w.isFenced(earlier) {
		t.Fatalf("the agent takes its earlier life for another machine's, and leaves its %d holds for ever", w.holds(earlier))
	}
}

// While the catalog is stalled it hears nobody, and a host may then take a moment to call it again.
func TestACloneFencesNobodyAfterAStallOfTheCatalog(t *testing.T) {
	const card, heartbeat = "02:00:00:00:00:01", 2 * time.Second
	w := newWorld(t, 1)
	node := w.cluster.Nodes()[0]
	settings, err := config.Load(node.Config)
	w.check(err)
	settings.Hosts.SuspectAfter = 6 * heartbeat
	w.check(settings.Save(node.Config))
	node.Stop()
	w.check(node.Start())
	w.check(node.Ready(w.ctx))

	original := w.newHost("--host", "twin")
	original.boot(card)
	status := original.Status()
	original.open("vm", w.push(files{"disk": noise(page)}))
	clone := w.newHost("--host", "twin")
	clone.cloneDiskPerfectly(original)
	clone.boot(card)

	w.check(syscall.Kill(int(status.ServerPid), syscall.SIGSTOP))
	node.Freeze()
	time.Sleep(4 * heartbeat)
	node.Thaw()
	time.Sleep(heartbeat / 2)
	w.check(syscall.Kill(int(status.ServerPid), syscall.SIGCONT))
	time.Sleep(4 * heartbeat)
	if w.isFenced(status.Holder) || w.holds(status.Holder) != 1 {
		t.Fatal("the clone has ended the original's holds")
	}
}

package agent_test

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/lab/freeport"
)

// startPeer starts a host that fetches from other hosts. It has a credential if the cluster wants one.
func (w *world) startPeer(name string) host {
	addresses, err := freeport.Addresses(1)
	w.check(err)
	flags := []string{"--host", name, "--peer-address", addresses[0], noFill}
	if w.cluster.Admin() != "" {
		credential := filepath.Join(w.TempDir(), "host.pem")
		w.run("certs", "issue", "host", name, "--dir", w.cluster.Authority(), "--out", credential)
		flags = append(flags, "--credential", credential)
	}
	return w.startHost(flags...)
}

// awaitFetchFrom has new hosts read the disk of their volume "vm" until one gets some of it from a peer, and returns that host.
// The first will, unless the machine is so busy that the peer passes for dead.
func (w *world) awaitFetchFrom(peer host, want []byte, openOn func(name string) host) (reader host) {
	w.Helper()
	tries := 0
	w.eventually("a host has fetched from its peer", func() bool {
		tries++
		reader = openOn(fmt.Sprint("reader", tries))
		time.Sleep(moment) // reads do not wait to learn of peers
		w.wantFile(reader.Path("vm", "disk"), want)
		return reader.Status().BytesFromPeers > 0 && peer.Status().BytesToPeers > 0
	})
	return reader
}

func TestHostsWithGrantsFetchFromEachOtherAndOutliveEachOther(t *testing.T) {
	w := startWorld(t, 1, withGrants)
	output := strings.Fields(w.run("api-key", "create", "scheduler", "--write", "ml", "--read", "default", "--sign-grants"))
	signer, err := client.NewSigner(output[len(output)-1])
	w.check(err)
	disk := noise(16 * mib)
	snapshot := w.push(files{"disk": disk})
	openOn := func(name string) host {
		h := w.startPeer(name)
		grant, err := signer.Sign(client.Grant{Host: name, Snapshot: snapshot, Namespace: "ml", Deadline: time.Now().Add(time.Hour)})
		w.check(err)
		_, err = h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "vm", Grant: grant})
		w.check(err)
		return h
	}
	first := openOn("first")
	w.wantFile(first.Path("vm", "disk"), disk)
	second := w.awaitFetchFrom(first, disk, openOn)

	frozen := int(first.Status().ServerPid)
	w.check(syscall.Kill(frozen, syscall.SIGSTOP))
	defer syscall.Kill(frozen, syscall.SIGCONT)
	second.KillServer()
	w.wantFile(openOn("third").Path("vm", "disk"), disk)
}

func TestAMovedVolumeGetsItsOwnLayersFromItsLastHost(t *testing.T) {
	w := newWorld(t, 1)
	last := w.startPeer("last")
	disk := make([]byte, 16*mib)
	last.open("vm", w.push(files{"disk": disk}))
	w.writeAt(last.Path("vm", "disk"), disk, noise(len(disk)), 0)
	saved := last.volume("checkpoint", "vm")
	last.close("vm")
	w.awaitFetchFrom(last, disk, func(name string) host {
		next := w.startPeer(name)
		next.open("vm", saved)
		return next
	})
}

func TestAnAgentWhosePortIsTakenSaysSoAndServesItsVolumes(t *testing.T) {
	w := newWorld(t, 1)
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	w.check(err)
	defer taken.Close()
	h := w.startHost("--peer-address", fmt.Sprint("[127.0.0.1]:", taken.Addr().(*net.TCPAddr).Port)) // as the chart writes it
	complains := func() bool {
		return slices.ContainsFunc(h.Status().Problems, func(p *api.Problem) bool { return p.Kind == "agent_cannot_serve_peers" })
	}
	w.eventually("the agent has the problem", complains)
	disk := noise(mib)
	h.open("vm", w.push(files{"disk": disk}))
	w.wantFile(h.Path("vm", "disk"), disk)
	taken.Close()
	w.eventually("the problem is over", func() bool { return !complains() })

	for _, bad := range []string{"7410", ":7410", "0.0.0.0:7410", "host", "host:0", "http://host:7410", "host:7410/path"} {
		output, err := w.tidemark("agent", "--mount", w.TempDir(), "--state", w.TempDir(), "--peer-address", bad)
		if err == nil || !strings.Contains(output, "--peer-address: the address") {
			t.Errorf("the address %q gave %v: %s", bad, err, output)
		}
	}
}

func TestAPermitNeedsTheProofOfAHoldOnTheLayer(t *testing.T) {
	w := newWorld(t, 1)
	holder, err := w.sdk.Register(w.ctx, "host", "boot")
	w.check(err)
	pin := func() *client.Hold {
		hold, err := holder.Pin(w.ctx, w.push(files{"disk": noise(mib)}))
		w.check(err)
		return hold
	}
	own, other := pin(), pin()
	ask := func(address string, layers ...string) (*api.FindPeersResponse, error) {
		return own.FindPeers(w.ctx, &api.FindPeersRequest{Address: address, Layers: layers})
	}
	_, err = ask("127.0.0.1:1", own.Head())
	w.check(err)
	reply, err := ask("127.0.0.1:2", own.Head())
	w.check(err)
	if len(reply.Peers) != 1 || reply.Peers[0].Address != "127.0.0.1:1" {
		t.Errorf("the second reader finds %v", reply.Peers)
	}
	for what, layers := range map[string][]string{
		"another hold's layer": {own.Head(), other.Head()}, "no layer": nil, "a layer twice": {own.Head(), own.Head()},
	} {
		_, err = ask("127.0.0.1:2", layers...)
		w.wantError(what, err, api.InvalidArgument)
	}
	_, err = w.sdk.Raw().FindPeers(w.ctx, &api.FindPeersRequest{Hold: own.ID(), Address: "127.0.0.1:2", Layers: []string{own.Head()}})
	w.wantError("no proof", err, api.InvalidArgument)
}

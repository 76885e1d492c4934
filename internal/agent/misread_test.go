package agent_test

import (
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/client/agentclient"
)

func TestZerosAreHolesOnlyForReadersThatAsk(t *testing.T) {
	w := newWorld(t, 1)
	content := slices.Concat(make([]byte, mib), noise(mib))
	snapshot := w.push(files{"disk": content, "memory": content})
	for start, h := range map[int64]host{0: w.startHost(), mib: w.startHost("--show-holes")} {
		h.open("vm", snapshot)
		for _, name := range []string{"disk", "memory"} {
			if got := w.dataIn(h.Path("vm", name), os.O_RDONLY); !slices.Equal(got, []int64{start, 2 * mib}) {
				t.Errorf("%s has data at %v, and not from %d on", name, got, start)
			}
		}
	}
}

func TestOnlyAFirecrackerMayEmptyAMemoryDiff(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := files{"memory": noise(mib)}
	h.open("vm", w.push(content))
	diff := h.Path("vm", "memory.diff")
	w.wantError("replacing the diff", os.WriteFile(diff, noise(page), 0o600), syscall.EINVAL)
	if !h.playFirecracker("vm", "empty:memory.diff") {
		t.Error("a Firecracker was refused")
	}
	w.wantFile(diff, content["memory"])
}

func TestAnUnknownFileBesideAGuestsDiskMayBeItsState(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := files{"disk": noise(mib), "saved": noise(999), "notes": []byte("some text")}
	copy(content["disk"][510:], "\x55\xaa")
	h.open("vm", w.push(content))
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), page)
	h.wantRefusal(2, "older than its disks; remove saved", "checkpoint", "vm")
	w.wantSnapshot(h.volume("checkpoint", "vm", "--as-is"), content)
	w.check(os.Remove(h.Path("vm", "saved")))
	h.checkpoint("vm")
}

func TestTheAgentRefusesUnknownJSONFields(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	client := http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("unix", filepath.Join(h.State, agentclient.SocketName))
	}}}
	defer client.CloseIdleConnections()
	for _, kind := range []string{"application/json", "application/json; charset=utf-8"} {
		for body, want := range map[string]int{`{}`: http.StatusOK, `{"misspelt":1}`: http.StatusBadRequest} {
			reply, err := client.Post("http://agent/tidemark.v1.AgentService/ListVolumes", kind, strings.NewReader(body))
			w.check(err)
			reply.Body.Close()
			if reply.StatusCode != want {
				t.Errorf("%s as %s: got %s", body, kind, reply.Status)
			}
		}
	}
}

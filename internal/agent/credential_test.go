package agent_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"
)

// A release that is refused for its credential is repeated once the host has a good one.
func TestAVolumeThatIsClosedUnderABadCredentialLeaksNoHold(t *testing.T) {
	w := startWorld(t, 1, withCertificates)
	snapshot := w.push(files{"disk": noise(mib)})
	credential := filepath.Join(t.TempDir(), "host.pem")
	said := w.run("certs", "issue", "host", "web-17", "--dir", w.cluster.Authority(), "--out", credential)
	issued, _ := os.ReadFile(filepath.Join(w.cluster.Authority(), "issued.txt"))
	id := regexp.MustCompile(`\bhost-\w{20}\b`).FindString(said + " " + string(issued))
	h := w.startHost("--host", "web-17", "--credential", credential)
	holder := h.Status().Holder
	h.open("vm", snapshot)

	w.run("certs", "revoke", id, "--yes")
	h.awaitProblem("agent_catalog_unreachable")
	h.close("vm")
	time.Sleep(time.Second) // for the release to be refused
	w.run("certs", "issue", "host", "web-17", "--dir", w.cluster.Authority(), "--out", credential+".new")
	w.check(os.Rename(credential+".new", credential))
	w.eventually("the agent has no problem", func() bool { return len(h.Status().Problems) == 0 })
	w.eventually("the hold is released", func() bool { return w.holds(holder) == 0 })
}

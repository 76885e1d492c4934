package agent_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
)

func TestAForkIsGrantedAfterItsOriginalsExtensionWasLost(t *testing.T) {
	s := newSchedulerIn(startWorld(t, 3, withGrants, answeringThroughOutages))
	w, h := s.w, s.host
	content := files{"disk": noise(4 * page)}
	const firstGrant = 15 * time.Second
	lapses := time.Now().Add(firstGrant)
	h.volume("open", "vm", "--grant", s.signed(client.Grant{Snapshot: w.push(content)}, firstGrant))
	h.volume("create", "enrolled", "disk=1MiB", "--grant", s.signed(client.Grant{}, time.Hour))
	h.checkpoint("enrolled") // It is shipped after the host's ticket.
	server := int(h.Status().ServerPid)
	time.Sleep(time.Until(lapses))
	w.loseDisks(true, func() {
		h.volume("extend", "vm", s.signed(client.Grant{}, time.Hour))
		w.check(syscall.Kill(server, syscall.SIGSTOP))
	})
	w.startAndRecover()
	w.check(syscall.Kill(server, syscall.SIGCONT))
	h.volume("open", "fork", "--fork-of", "vm")
	w.wantFile(h.Path("fork", "disk"), content["disk"])
}

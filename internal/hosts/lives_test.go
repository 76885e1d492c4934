package hosts

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

const kernelsBoot = "0b9c5a52-7f43-4c1e-9d58-3a6e1f20c7d4"

func (f *fleet) registerLife(host, boot string) string {
	reply, err := f.shard.Jobs().RegisterHost(f.Context(), &api.RegisterHostRequest{Host: host, BootId: boot})
	f.check(err)
	return reply.Holder
}

func (f *fleet) send(req *api.HeartbeatRequest) {
	_, err := f.watch.Heartbeat(f.Context(), req)
	f.check(err)
}

func TestAnEarlierBootsSuspectDoesNotShortenTheWaitForItsMachine(t *testing.T) {
	f := newFleet(t, 3)
	f.send(&api.HeartbeatRequest{Holder: f.registerLife("m", "earlier")})
	f.holders = append([]string{f.registerLife("m", "present")}, f.holders...)
	f.pass(6*time.Minute, 0)
	f.pass(4*time.Minute, 1)
	f.want("wwwss")
	f.same(f.round(), "")
	f.pass(2*time.Minute, 1)
	f.round()
	f.want("wwwff")
}

func TestAnotherLifeOfTheSameBootDoesNotShieldADeadMachine(t *testing.T) {
	f := newFleet(t, 3)
	f.send(&api.HeartbeatRequest{Holder: f.registerLife("m", kernelsBoot+".2")})
	f.registerLife("m/cli", kernelsBoot+".m-0123456789ab")
	f.send(&api.HeartbeatRequest{Holder: f.registerLife("n", "boot.1")})
	f.registerLife("n/cli", "boot.2") // Another program's boot IDs are compared whole.
	f.pass(6*time.Minute, 0)
	f.same(f.round(), "m")
	f.want("wwwffsu")
}

func TestAHostWhoseCredentialIsRefusedIsNotPoweredOff(t *testing.T) {
	f := newFleet(t, 7)
	heardWith := func(host, id, root string, left time.Duration) {
		credential := &api.HeartbeatCredential{Id: id, Root: root, ExpiresUnixMs: f.Wall().Add(left).UnixMilli()}
		f.send(&api.HeartbeatRequest{Holder: f.registerLife(host, "boot"), Credential: credential})
	}
	heardWith("expired", "a", "", time.Second)
	heardWith("revoked", "stolen", "", time.Hour)
	heardWith("revoked-root", "b", "stolen", time.Hour)
	heardWith("renewed", "c", "", time.Second)
	heardWith("renewed", "d", "", time.Hour)
	f.failOver()
	f.fencer.Revoked = func(id string) bool { return id == "stolen" }
	f.pass(6*time.Minute, 0)
	f.same(f.round(), "renewed")
	if why := f.list()[0].NotFencedBecause; !strings.Contains(why, "has expired") {
		t.Errorf("the reason is %q", why)
	}
}

func TestTheNumberOfTheLastHeartbeatOutlastsAFailover(t *testing.T) {
	f := newFleet(t, 3)
	f.send(&api.HeartbeatRequest{Holder: f.holders[0], Beat: 7})
	f.send(&api.HeartbeatRequest{Holder: f.holders[1], Beat: 8})
	f.pass(3*interval, 1)
	if stored := f.list()[0].Beat; stored != 7 {
		t.Errorf("a silent holder's row has %d", stored)
	}
	f.pass(storeBeatsEvery, 1)
	f.failOver()
	if stored := f.list()[1].Beat; stored != 8 {
		t.Errorf("a living holder's row has %d", stored)
	}
}

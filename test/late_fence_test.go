package test

import (
	"github.com/tidemark/tidemark/api"
)

// lateTriesEndNoHolds repeats refused requests once their host is silent, as if those tries had been held up.
func lateTriesEndNoHolds(w *world) {
	host, die := w.keepAlive("cut-off")
	hold, err := host.Pin(w.ctx, w.publish("", 1).Id)
	w.check(err)
	raw := w.sdk.Raw()
	fence := &api.FenceHostRequest{Token: token(), Holder: host.ID()}
	bareFence := &api.FenceHostRequest{Holder: host.ID()}
	release := &api.ReleaseRequest{Hold: hold.ID(), ForAnother: true, ForAnotherToken: token()}
	w.wantError(failure(raw.FenceHost(w.ctx, fence)), api.HolderAlive)
	w.wantError(failure(raw.FenceHost(w.ctx, bareFence)), api.HolderAlive)
	w.wantError(failure(raw.Release(w.ctx, release)), api.HolderAlive)

	die()
	w.wantError(failure(raw.FenceHost(w.ctx, bareFence)), api.InvalidArgument) // It is repeated until the host counts as silent.
	w.wantError(failure(raw.FenceHost(w.ctx, fence)), api.HolderAlive)
	w.wantError(failure(raw.Release(w.ctx, release)), api.HolderAlive)
	w.wantError(failure(raw.Release(w.ctx, &api.ReleaseRequest{Hold: hold.ID(), ForAnother: true})), api.InvalidArgument)
	w.expect(len(w.holds(host)) == 1, "the hold has ended")

	w.cli(0, "release", hold.ID())
	w.check(w.sdk.Fence(w.ctx, host.ID(), "it is off"))
}

package postgres

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
)

// A probe that has failed connects again, to the first primary of the URL. If that is the new one, the
// leases must follow. Otherwise nodes read two rosters, and keep ending each other's epochs.
func TestLeasesFollowAProbeThatReconnectsToTheNewPrimary(t *testing.T) {
	d := startDatabase(t)
	o := d.options("a", 1)
	o.Config.Postgres.URL = strings.Replace(o.Config.Postgres.URL, d.primary.Listen, d.standbys[0].Listen+","+d.primary.Listen, 1)
	e := d.open(o)
	d.check(e.prepare(t.Context()))
	var failures probeFailures
	probedServer := func() string {
		var conn *pgx.Conn
		d.await("a probe commits", func() bool {
			conn = e.checkPrimary(t.Context(), nil, &failures)
			return conn != nil
		})
		defer hangUp(conn)
		return serverOf(conn.PgConn())
	}
	old := probedServer()
	leases, err := e.renew(t.Context(), nil)
	d.check(err)

	d.failOver()
	promoted := probedServer()
	leases, err = e.renew(t.Context(), leases)
	d.check(err)
	defer hangUp(leases)
	if got := e.roster.Load().server; got != promoted || got == old {
		t.Fatalf("the node commits on the server %s, and has its leases on %s", promoted, got)
	}
}

package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/base/clock"
)

// After a failover, the old primary may run on and still call itself a primary, though no standby
// acknowledges its commits any more. So each node commits a probe now and then. A node leaves a
// server only when its probes there have hung or failed for probeTimeout on end, and one succeeds on
// another. So a standby that was promoted by mistake does not attract nodes away from a primary that works.
const (
	probeEvery   = time.Second
	probeTimeout = 3 * time.Second
)

// serverKey is where a connection keeps the time at which its server started. That
// tells servers apart even when they share a name or a proxy.
const serverKey = "tidemark server"

func serverOf(conn *pgconn.PgConn) string {
	server, _ := conn.CustomData()[serverKey].(string) // acceptPrimary has set it
	return server
}

// acceptPrimary refuses a standby, whose rows may be older than a commit that has
// been acknowledged, and the server to avoid. The next host in the URL is then tried.
func acceptPrimary(ctx context.Context, conn *pgconn.PgConn, avoid string) error {
	result := conn.ExecParams(ctx, `SELECT pg_is_in_recovery(), extract(epoch FROM pg_postmaster_start_time())`, nil, nil, nil, nil).Read()
	if result.Err != nil {
		return result.Err
	}
	standby := string(result.Rows[0][0]) == "t"
	server := string(result.Rows[0][1])
	switch {
	case standby:
		return errors.New("the server is a standby")
	case server == avoid:
		return errors.New("the server is an old primary that cannot commit")
	}
	conn.CustomData()[serverKey] = server
	return nil
}

// avoided returns the old primary that this node has left, or "".
func (e *Engine) avoided() string { return *e.oldPrimary.Load() }

// followPrimary keeps the node on a server that can commit, until ctx ends.
func (e *Engine) followPrimary(ctx context.Context) {
	var conn *pgx.Conn
	var failures probeFailures
	for clock.Sleep(ctx, probeEvery) {
		conn = e.checkPrimary(ctx, conn, &failures)
	}
	hangUp(conn)
}

// probeFailures say on which server the latest probes have all failed, and since when.
type probeFailures struct {
	server string
	since  time.Time
}

// checkPrimary probes the current server, and switches to another if only that one can commit. It
// returns the connection to use next time, or nil.
func (e *Engine) checkPrimary(ctx context.Context, conn *pgx.Conn, failures *probeFailures) *pgx.Conn {
	if conn == nil {
		var err error
		conn, err = e.connectAvoiding(ctx, e.avoided())
		if err != nil {
			e.oldPrimary.Store(new("")) // it may be the only primary again
			return nil
		}
	}
	began := time.Now()
	err := e.probe(ctx, conn)
	if err == nil {
		*failures = probeFailures{}
		e.settleOn(conn)
		return conn
	}
	old := serverOf(conn.PgConn())
	hangUp(conn)
	if failures.server != old {
		*failures = probeFailures{server: old, since: began}
	}
	if time.Since(failures.since) < probeTimeout {
		return nil
	}
	other, err := e.connectAvoiding(ctx, old)
	if err == nil {
		err = e.probe(ctx, other)
	}
	if err != nil {
		hangUp(other)
		return nil
	}
	e.primary.Store(&old)
	e.settleOn(other)
	return other
}

// settleOn records the server on which a probe has committed. If that is a new one, all connections leave the
// last. Otherwise the leases could stay behind, and nodes with different rosters would end each other's epochs.
func (e *Engine) settleOn(conn *pgx.Conn) {
	server := serverOf(conn.PgConn())
	last := e.primary.Swap(&server)
	if last == nil || *last == server {
		return
	}
	e.Log.Warn("leaving a primary that cannot commit for one that can", "to", conn.PgConn().Conn().RemoteAddr())
	e.oldPrimary.Store(last)
	e.pool.Reset()
}

// findPrimary is followPrimary for a recovery, which has no loop of probes, and whose database may have no schema yet.
// It leaves the engine's next connections on a server that can commit.
func (e *Engine) findPrimary(ctx context.Context) error {
	const tries = 10
	avoid := e.avoided()
	var failure error
	for failed := 0; failed < tries; {
		conn, err := e.connectAvoiding(ctx, avoid)
		if err != nil && avoid != "" {
			avoid = "" // it may be the only primary, and merely slow
			continue
		}
		if err != nil {
			return fmt.Errorf("connecting to PostgreSQL: %w", err)
		}
		server := serverOf(conn.PgConn())
		failure = probeWithoutSchema(ctx, conn)
		hangUp(conn)
		if failure == nil || hasCode(failure, codeNoPrivilege) { // A role that may make no temporary table cannot tell.
			e.oldPrimary.Store(&avoid)
			e.pool.Reset()
			return nil
		}
		avoid = server
		failed++
	}
	return fmt.Errorf("no primary in postgres.url can commit; check that its standbys are up, and that it is not read-only: %w", failure)
}

// probeWithoutSchema leaves nothing behind. It changes the system's tables, so its commit waits for the standbys.
func probeWithoutSchema(ctx context.Context, conn *pgx.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := conn.Exec(ctx, `CREATE TEMPORARY TABLE tidemark_probe () ON COMMIT DROP`)
	return err
}

// connectAvoiding tries the last host and then the URL's others, and remembers the one that works.
func (e *Engine) connectAvoiding(ctx context.Context, server string) (conn *pgx.Conn, err error) {
	settings := e.pool.Config().ConnConfig
	settings.RuntimeParams["application_name"] = "tidemark probe"
	settings.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error { return acceptPrimary(ctx, conn, server) }
	e.preferLastHost(&settings.Config)
	for _, host := range hostsOf(&settings.Config) {
		setHosts(&settings.Config, []*pgconn.FallbackConfig{host})
		conn, err = pgx.ConnectConfig(ctx, settings)
		if err == nil {
			e.lastHost.Store(host)
			break
		}
	}
	return conn, err
}

// preferLastHost puts first the host that the probe last connected to. Otherwise a host that is
// frozen or powered off could use up a new connection's whole timeout.
func (e *Engine) preferLastHost(settings *pgconn.Config) {
	last := e.lastHost.Load()
	if last == nil {
		return
	}
	var first, rest []*pgconn.FallbackConfig
	for _, host := range hostsOf(settings) {
		if host.Host == last.Host && host.Port == last.Port {
			first = append(first, host)
		} else {
			rest = append(rest, host)
		}
	}
	setHosts(settings, append(first, rest...))
}

func hostsOf(settings *pgconn.Config) []*pgconn.FallbackConfig {
	first := &pgconn.FallbackConfig{Host: settings.Host, Port: settings.Port, TLSConfig: settings.TLSConfig}
	return append([]*pgconn.FallbackConfig{first}, settings.Fallbacks...)
}

func setHosts(settings *pgconn.Config, hosts []*pgconn.FallbackConfig) {
	settings.Host = hosts[0].Host
	settings.Port = hosts[0].Port
	settings.TLSConfig = hosts[0].TLSConfig
	settings.Fallbacks = hosts[1:]
}

// probe commits a row of the node's own. Renewing a lease would not do, because a
// commit to unlogged tables waits for no standby.
func (e *Engine) probe(ctx context.Context, conn *pgx.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var b pgx.Batch
	b.Queue(`SELECT tidemark.require_durable($1)`, e.standbys())
	b.Queue(`INSERT INTO tidemark.probes VALUES ($1, now()) ON CONFLICT (url) DO UPDATE SET at = now()`, e.Config.URL)
	return conn.SendBatch(ctx, &b).Close()
}

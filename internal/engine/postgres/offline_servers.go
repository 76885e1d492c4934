package postgres

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/engine"
)

// A server is what one host of a URL has of a database that no node uses.
type server struct {
	address  string
	settings *pgx.ConnConfig
	// started tells servers apart, as under serverKey.
	started   string
	isStandby bool
	ends      []engine.Position // of each shard's log
}

// lacksPartOf compares the terms and the indexes separately. An old primary can go on to later terms, in which it acknowledges nothing.
func (s server) lacksPartOf(other server) bool {
	for id, end := range other.ends {
		if id >= len(s.ends) || s.ends[id].Term < end.Term || s.ends[id].Index < end.Index {
			return true
		}
	}
	return false
}

// askServers asks every host of a URL, and returns each server once.
func askServers(ctx context.Context, settings *pgx.ConnConfig) (servers []server, failures []error) {
	var addresses []string
	attempts := map[string][]*pgconn.FallbackConfig{} // A host may be tried with TLS, and then without.
	for _, host := range hostsOf(&settings.Config) {
		address := net.JoinHostPort(host.Host, strconv.Itoa(int(host.Port)))
		if attempts[address] == nil {
			addresses = append(addresses, address)
		}
		attempts[address] = append(attempts[address], host)
	}
	for _, address := range addresses {
		s := server{address: address, settings: settings.Copy()}
		setHosts(&s.settings.Config, attempts[address])
		s.settings.ConnectTimeout = timeout
		if err := s.ask(ctx); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", address, err))
		} else if !slices.ContainsFunc(servers, func(known server) bool { return known.started == s.started }) {
			servers = append(servers, s)
		}
	}
	return servers, failures
}

func (s *server) ask(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 12*timeout)
	defer cancel()
	return readServer(ctx, s.settings, func(tx pgx.Tx, shards []StoredShard) error {
		for _, shard := range shards {
			s.ends = append(s.ends, shard.At)
		}
		return tx.QueryRow(ctx, `SELECT pg_is_in_recovery(), extract(epoch FROM pg_postmaster_start_time())::text`).Scan(&s.isStandby, &s.started)
	})
}

// chooseServer returns the only primary, or with none a standby, if it has all that the others have.
// A node knows an old primary by a commit that hangs there. A reader cannot, so it does not choose between two.
func chooseServer(servers []server) (server, error) {
	candidates := slices.DeleteFunc(slices.Clone(servers), func(s server) bool { return s.isStandby })
	if len(candidates) > 1 {
		return server{}, errUndecided("several of its servers are primaries", candidates)
	}
	if len(candidates) == 0 {
		candidates = servers
	}
	for _, s := range candidates {
		if !slices.ContainsFunc(servers, s.lacksPartOf) {
			return s, nil
		}
	}
	return server{}, errUndecided("a standby has writes that another server lacks, as after a failover or while nodes run", servers)
}

func errUndecided(why string, servers []server) error {
	var addresses []string
	for _, s := range servers {
		addresses = append(addresses, s.address)
	}
	return fmt.Errorf("%s; of %s, leave in the URL only the one that was promoted last, or else its standbys", why, strings.Join(addresses, ", "))
}

package postgres

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/config"
)

// A trigger gives the warning, because a real one takes two billion transactions.
func TestAWarningOfWraparoundStopsNoShard(t *testing.T) {
	d := startDatabase(t)
	s := d.shard(d.options("a", 1), 0)
	d.exec(d.connect(d.primary),
		`CREATE FUNCTION warn() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			RAISE WARNING 'database "other" must be vacuumed within 30000000 transactions';
			RETURN NULL;
		END $$`,
		`CREATE TRIGGER warn AFTER UPDATE ON tidemark.shards EXECUTE FUNCTION warn()`)
	if _, err := s.Begin(t.Context()); err != nil {
		t.Errorf("no epoch begins: %v", err)
	}
}

func TestANodeSendsOnlyStartupParametersThatPgBouncerAccepts(t *testing.T) {
	accepted := []string{"application_name", "client_encoding", "datestyle", "standard_conforming_strings", "timezone"}
	c := config.Default()
	c.Postgres.URL = "postgres://tidemark@127.0.0.1:6432/tidemark"
	e, err := Open(Options{Config: c}) // It does not connect.
	if err != nil {
		t.Fatal(err)
	}
	defer e.pool.Close()
	for name := range e.pool.Config().ConnConfig.RuntimeParams {
		if !slices.Contains(accepted, name) {
			t.Errorf("PgBouncer refuses a connection that begins with %s", name)
		}
	}
}

package localpg

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/config"
)

// create makes a data directory under another name first, so that an interrupted start leaves
// nothing that looks complete.
func create(ctx context.Context, s config.LocalPostgres, bin, data string) error {
	draft := data + ".new"
	fill := initPrimary
	if s.Primary != "" {
		fill = copyPrimary
	}
	if err := os.RemoveAll(draft); err != nil {
		return err
	}
	if err := fill(ctx, s, bin, draft); err != nil {
		return err
	}
	if err := os.Rename(draft, data); err != nil {
		return err
	}
	return dirs.Sync(filepath.Dir(data))
}

func initPrimary(ctx context.Context, s config.LocalPostgres, bin, data string) error {
	secret := data + ".password"
	if err := os.WriteFile(secret, []byte(s.Password), 0o600); err != nil {
		return err
	}
	defer os.Remove(secret)
	return run(ctx, filepath.Join(bin, "initdb"), "--pgdata", data, "--username", role, "--pwfile", secret,
		"--auth", "scram-sha-256", "--data-checksums", "--no-locale", "--encoding", "UTF8", "--no-instructions")
}

func copyPrimary(ctx context.Context, s config.LocalPostgres, bin, data string) error {
	for {
		err := makeSlot(ctx, s) // it fails until the primary has started
		if err == nil {
			break
		}
		if !clock.Sleep(ctx, 100*time.Millisecond) {
			return ctx.Err()
		}
	}
	host, port, _ := net.SplitHostPort(s.Primary)
	if err := run(ctx, filepath.Join(bin, "pg_basebackup"), "--pgdata", data, "--host", host, "--port", port,
		"--slot", s.Name, "--checkpoint", "fast", "--no-password"); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(data, "standby.signal"), nil, 0o600)
}

// makeSlot has the primary keep its log for as long as this standby needs it.
func makeSlot(ctx context.Context, s config.LocalPostgres) error {
	conn, err := pgx.Connect(ctx, URL(s.Primary, s.Password))
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, `SELECT pg_create_physical_replication_slot($1::text, true)
		WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1::text)`, s.Name)
	return err
}

func run(ctx context.Context, program string, args ...string) error {
	if output, err := exec.CommandContext(ctx, program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", program, err, output)
	}
	return nil
}

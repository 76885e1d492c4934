// Package plain is the design that most teams would write: real tables in PostgreSQL, one
// transaction for each grant, row locks, and a queue of layers to review. It serves as much of
// Tidemark's API as `tidemark-lab bench` uses, over the same transports, so that both get the same
// work and the same checks.
//
// It does less than Tidemark, and always to its own advantage. It has no full mark, no bucket scan
// and no tombstones, and it records neither refusals nor what a token asked for.
package plain

import (
	"context"
	_ "embed"
	"errors"
	"maps"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgconn/ctxwatch"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

//go:embed schema.sql
var schemaSQL string

const (
	repository  = ids.Repository("plain")
	tokenWindow = 3 * time.Minute // as in the standard workload
)

// A Server is the whole service. It keeps nothing in memory.
type Server struct {
	api.UnimplementedRepositoryServiceHandler
	api.UnimplementedAdminServiceHandler
	api.UnimplementedPeerServiceHandler
	api.UnimplementedSandboxServiceHandler

	url     string
	db      *pgxpool.Pool
	buckets []s3.Bucket
}

// Create makes the tables in an empty database. The server is to be reached at url.
func Create(ctx context.Context, url, database string, connections int, buckets []s3.Bucket) (*Server, error) {
	settings, err := pgxpool.ParseConfig(database)
	if err != nil {
		return nil, errors.New("the database's URL is malformed")
	}
	settings.MinConns = int32(connections)
	settings.MaxConns = int32(connections)
	// Statements are prepared. Plan each once, and never for a table that was empty at the time.
	maps.Copy(settings.ConnConfig.RuntimeParams, map[string]string{
		"plan_cache_mode": "force_generic_plan", "enable_seqscan": "off", "enable_bitmapscan": "off",
		"enable_hashjoin": "off", "enable_mergejoin": "off", "max_parallel_workers_per_gather": "0",
	})
	// A caller that gives up must not cost a connection, or a short overload
	// would turn into a storm of logins.
	settings.ConnConfig.BuildContextWatcherHandler = func(c *pgconn.PgConn) ctxwatch.Handler {
		return &pgconn.DeadlineContextWatcherHandler{Conn: c.Conn(), DeadlineDelay: 10 * time.Second}
	}
	s := &Server{url: url, buckets: buckets}
	s.db, err = pgxpool.NewWithConfig(ctx, settings)
	if err != nil {
		return nil, err
	}
	if _, err := s.db.Exec(ctx, schemaSQL); err != nil {
		s.db.Close()
		return nil, err
	}
	return s, nil
}

func (s *Server) bucket(serial uint64) s3.Bucket {
	return s.buckets[ids.Layer{Serial: serial}.Bucket(len(s.buckets))]
}

// Close ends the server's connections.
func (s *Server) Close() { s.db.Close() }

// Handler serves the API.
func (s *Server) Handler() http.Handler {
	serveMux := http.NewServeMux()
	uncompressed := connect.WithCompressMinBytes(1 << 20)
	serveMux.Handle(api.NewRepositoryServiceHandler(s, uncompressed))
	serveMux.Handle(api.NewAdminServiceHandler(s, uncompressed))
	serveMux.Handle("GET "+mux.Path, mux.NewHandler(s,
		func(ctx context.Context, _ string, _ http.Header, call func(context.Context) error) (string, error) {
			return "", call(ctx)
		}))
	return serveMux
}

// explain turns the database's error into the API's.
func explain(err error) error {
	const raised = "P0001"
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == raised {
		return api.Errorf(api.Reason(e.Message), "refused")
	} else if err != nil {
		return api.Errorf(api.Unavailable, "%v", err)
	}
	return nil
}

func invalid(err error) error { return api.Errorf(api.InvalidArgument, "%v", err) }

// GetTopology says that there is one node and one shard.
func (s *Server) GetTopology(context.Context, *api.GetTopologyRequest) (*api.GetTopologyResponse, error) {
	return &api.GetTopologyResponse{Repository: string(repository), Nodes: []string{s.url}, Leaders: []string{s.url}}, nil
}

// RegisterHost implements the API.
func (s *Server) RegisterHost(ctx context.Context, req *api.RegisterHostRequest) (*api.RegisterHostResponse, error) {
	var holder ids.Holder
	err := s.db.QueryRow(ctx, `INSERT INTO holders (host, boot_id) VALUES ($1, $2)
		ON CONFLICT (host, boot_id) DO UPDATE SET fenced = holders.fenced RETURNING id`, req.Host, req.BootId).Scan(&holder.Number)
	return &api.RegisterHostResponse{Holder: holder.String()}, explain(err)
}

// FenceHost implements the API.
func (s *Server) FenceHost(ctx context.Context, req *api.FenceHostRequest) (*api.FenceHostResponse, error) {
	holder, err := ids.ParseHolder(req.Holder)
	if err != nil {
		return nil, invalid(err)
	}
	_, err = s.db.Exec(ctx, `SELECT fence($1)`, holder.Number)
	return &api.FenceHostResponse{}, explain(err)
}

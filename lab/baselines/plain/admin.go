package plain

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// ListSnapshots gives a whole namespace as one page.
func (s *Server) ListSnapshots(ctx context.Context, req *api.ListSnapshotsRequest) (*api.ListSnapshotsResponse, error) {
	rows, _ := s.db.Query(ctx, `SELECT id, head, labels FROM snapshots WHERE namespace = $1 ORDER BY id`, req.Namespace)
	snapshots, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (*api.Snapshot, error) {
		var id, head uint64
		var labels map[string]string
		err := row.Scan(&id, &head, &labels)
		return &api.Snapshot{Id: ids.Snapshot{Serial: id}.String(), Head: layerID(head), Namespace: req.Namespace, Labels: labels}, err
	})
	return &api.ListSnapshotsResponse{Snapshots: snapshots}, explain(err)
}

// GetSnapshot says only whether the snapshot is there.
func (s *Server) GetSnapshot(ctx context.Context, req *api.GetSnapshotRequest) (*api.GetSnapshotResponse, error) {
	id, err := ids.ParseSnapshot(req.Snapshot)
	if err != nil {
		return nil, invalid(err)
	}
	tag, err := s.db.Exec(ctx, `SELECT FROM snapshots WHERE id = $1`, id.Serial)
	if err == nil && tag.RowsAffected() == 0 {
		return nil, api.Errorf(api.SnapshotDeleted, "refused")
	}
	return &api.GetSnapshotResponse{Snapshot: &api.Snapshot{Id: req.Snapshot}}, explain(err)
}

// ListHolders returns every holder in one page, so that the benchmark can see
// that nobody else uses the server.
func (s *Server) ListHolders(ctx context.Context, _ *api.ListHoldersRequest) (*api.ListHoldersResponse, error) {
	rows, _ := s.db.Query(ctx, `SELECT host, boot_id FROM holders`) // CollectRows returns its error
	holders, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (*api.Holder, error) {
		holder := &api.Holder{}
		return holder, row.Scan(&holder.Host, &holder.BootId)
	})
	return &api.ListHoldersResponse{Holders: holders}, explain(err)
}

// GetCollector answers from the server's statistics, because counting rows
// would slow the run that it is asked in.
func (s *Server) GetCollector(ctx context.Context, _ *api.GetCollectorRequest) (*api.GetCollectorResponse, error) {
	r := &api.GetCollectorResponse{}
	err := s.db.QueryRow(ctx, `SELECT pg_stat_get_live_tuples('layers'::regclass), pg_stat_get_live_tuples('holds'::regclass),
		pg_stat_get_live_tuples('reviews'::regclass), pg_stat_get_live_tuples('doomed'::regclass)`).
		Scan(&r.Layers, &r.Holds, &r.Proposed, &r.Condemned)
	return r, explain(err)
}

// LoadFiller copies a batch into the tables.
func (s *Server) LoadFiller(ctx context.Context, req *api.LoadFillerRequest) (*api.LoadFillerResponse, error) {
	var top ids.Layer
	var err error
	if req.Parent != "" {
		top, err = ids.ParseLayer(req.Parent)
		if err != nil {
			return nil, invalid(err)
		}
	}
	var first uint64
	err = pgx.BeginFunc(ctx, s.db, func(tx pgx.Tx) error {
		var above int
		if err := tx.QueryRow(ctx, `SELECT nextval('filler_serials'), coalesce((SELECT depth FROM layers WHERE id = $1 FOR KEY SHARE), 0)`,
			top.Serial).Scan(&first, &above); err != nil {
			return err
		}
		var layers, snapshots [][]any
		depths := make([]int, len(req.Layers))
		for i, f := range req.Layers {
			id := first + uint64(i)
			parent := top.Serial
			depths[i] = above + 1
			if f.Back > 0 {
				parent = id - uint64(f.Back)
				depths[i] = depths[i-int(f.Back)] + 1
			}
			layers = append(layers, []any{id, parent, f.Size, depths[i], int(api.LayerState_LAYER_STATE_SEALED), schema.SyntheticName, f.Sha256})
			if f.Publish {
				snapshots = append(snapshots, []any{id, id, schema.SyntheticName})
			}
		}
		if _, err := tx.CopyFrom(ctx, pgx.Identifier{"layers"}, []string{"id", "parent", "size", "depth", "state", "kind", "sha256"}, pgx.CopyFromRows(layers)); err != nil {
			return err
		}
		_, err := tx.CopyFrom(ctx, pgx.Identifier{"snapshots"}, []string{"id", "head", "namespace"}, pgx.CopyFromRows(snapshots))
		return err
	})
	return &api.LoadFillerResponse{FirstSerial: first}, explain(err)
}

package plain

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const transferLife = time.Hour

type layer struct {
	id, parent uint64
	kind       string
	size       int64
	sum        []byte
}

func (l *layer) fields() []any { return []any{&l.id, &l.parent, &l.kind, &l.size, &l.sum} }
func (l *layer) key() string   { return repository.Key(ids.Layer{Serial: l.id}) }

func layerID(serial uint64) string {
	if serial == 0 {
		return ""
	}
	return ids.Layer{Serial: serial}.String()
}

func (l *layer) reply(state api.LayerState) *api.Layer {
	return &api.Layer{
		Id: layerID(l.id), Parent: layerID(l.parent), Key: l.key(), State: state,
		Spec: &api.LayerSpec{Kind: l.kind, Size: l.size, Sha256: hex.EncodeToString(l.sum)},
	}
}

func transfer(t s3.Transfer, err error) (*api.Transfer, error) {
	return &api.Transfer{Url: t.URL, Headers: t.Headers}, err
}

// A grant is what pins, adds and publishes have in common.
type grant struct {
	token  ids.Token
	holder ids.Holder
	made   uint64
	live   bool
}

func parseGrant(token, holder string) (g grant, err error) {
	var badHolder error
	g.token, err = ids.ParseToken(token)
	g.holder, badHolder = ids.ParseHolder(holder)
	return g, errors.Join(err, badHolder)
}

func (g *grant) hold(layer uint64) *api.Hold {
	return &api.Hold{
		Id: ids.Hold{Holder: g.holder.Number, Serial: g.made}.String(), Holder: g.holder.String(),
		Layer: layerID(layer), Token: g.token.String(), Released: !g.live,
	}
}

// Pin pins a snapshot.
func (s *Server) Pin(ctx context.Context, req *api.PinRequest) (*api.PinResponse, error) {
	g, err := parseGrant(req.Token, req.Holder)
	snapshot, badID := ids.ParseSnapshot(req.GetSnapshot())
	err = errors.Join(err, badID)
	if err != nil {
		return nil, invalid(err)
	}
	reply := &api.PinResponse{}
	var head uint64
	var b pgx.Batch
	b.Queue(`SELECT * FROM pin($1, $2, $3)`, [16]byte(g.token), g.holder.Number, snapshot.Serial).
		QueryRow(func(row pgx.Row) error { return row.Scan(&g.made, &head, &g.live) })
	b.Queue(`WITH RECURSIVE chain AS (
			SELECT * FROM layers WHERE id = (SELECT layers[1] FROM tokens WHERE token = $1)
			UNION ALL SELECT l.* FROM chain JOIN layers l ON l.id = chain.parent
		) SELECT id, parent, kind, size, sha256 FROM chain`, [16]byte(g.token)).Query(func(rows pgx.Rows) error {
		var l layer
		_, err := pgx.ForEachRow(rows, l.fields(), func() (err error) {
			sealed := l.reply(api.LayerState_LAYER_STATE_SEALED)
			reply.Chain = append(reply.Chain, sealed)
			if req.Presign {
				sealed.Transfer, err = transfer(s.bucket(l.id).PresignGet(sealed.Key, transferLife))
			}
			return err
		})
		return err
	})
	if err := s.db.SendBatch(ctx, &b).Close(); err != nil {
		return nil, explain(err)
	}
	reply.Hold = g.hold(head)
	if !g.live {
		reply.Chain = nil
	}
	slices.Reverse(reply.Chain)
	return reply, nil
}

// AddLayers implements the API. A replay says that its layers are open, whatever they are by then.
func (s *Server) AddLayers(ctx context.Context, req *api.AddLayersRequest) (*api.AddLayersResponse, error) {
	g, err := parseGrant(req.Token, req.Holder)
	var parent ids.Layer
	if req.Parent != "" && err == nil {
		parent, err = ids.ParseLayer(req.Parent)
	}
	var kinds []string
	var sizes []int64
	var sums [][]byte
	for _, spec := range req.Layers {
		sum, _ := hex.DecodeString(spec.Sha256)
		kinds = append(kinds, spec.Kind)
		sizes = append(sizes, spec.Size)
		sums = append(sums, sum)
		if len(sum) != 32 {
			err = errors.New("malformed sha256")
		}
	}
	if err != nil {
		return nil, invalid(err)
	}
	var added []uint64
	if err := s.db.QueryRow(ctx, `SELECT * FROM add_layers($1, $2, $3, $4, $5, $6)`,
		[16]byte(g.token), g.holder.Number, parent.Serial, kinds, sizes, sums).Scan(&g.made, &added, &g.live); err != nil {
		return nil, explain(err)
	}
	reply := &api.AddLayersResponse{}
	l := layer{id: parent.Serial}
	for i := 0; i < len(added) && err == nil; i++ {
		l = layer{added[i], l.id, kinds[i], sizes[i], sums[i]}
		reply.Layers = append(reply.Layers, l.reply(api.LayerState_LAYER_STATE_OPEN))
		if req.Presign && g.live {
			reply.Layers[i].Transfer, err = transfer(s.bucket(l.id).PresignPut(l.key(), l.size, [32]byte(l.sum), transferLife))
		}
	}
	reply.Hold = g.hold(l.id)
	return reply, explain(err)
}

// Publish implements the API.
func (s *Server) Publish(ctx context.Context, req *api.PublishRequest) (*api.PublishResponse, error) {
	g, err := parseGrant(req.Token, req.Holder)
	head, badID := ids.ParseLayer(req.Head)
	err = errors.Join(err, badID)
	if err != nil {
		return nil, invalid(err)
	}
	verified, err := s.verify(ctx, head.Serial)
	if err != nil {
		return nil, explain(err)
	}
	snapshot := &api.Snapshot{Head: req.Head, Namespace: cmp.Or(req.Namespace, "default"), Labels: req.Labels}
	err = s.db.QueryRow(ctx, `SELECT * FROM publish($1, $2, $3, $4, $5, $6)`,
		[16]byte(g.token), g.holder.Number, head.Serial, verified, snapshot.Namespace, req.Labels).Scan(&g.made, &g.live)
	snapshot.Id = ids.Snapshot{Serial: g.made}.String()
	snapshot.Deleted = !g.live
	return &api.PublishResponse{Snapshot: snapshot}, explain(err)
}

// verify asks the store about the open part of a chain, outside any transaction.
func (s *Server) verify(ctx context.Context, head uint64) (open []uint64, err error) {
	rows, _ := s.db.Query(ctx, `WITH RECURSIVE chain AS (
			SELECT * FROM layers WHERE id = $1 AND state = 1
			UNION ALL SELECT l.* FROM chain JOIN layers l ON l.id = chain.parent AND l.state = 1
		) SELECT id, parent, kind, size, sha256 FROM chain`, head)
	var checks errgroup.Group
	var l layer
	_, err = pgx.ForEachRow(rows, l.fields(), func() error {
		bucket := s.bucket(l.id)
		key := l.key()
		size := l.size
		sum := [32]byte(l.sum)
		open = append(open, l.id)
		checks.Go(func() error { return bucket.Verify(ctx, key, size, sum) })
		return nil
	})
	return open, errors.Join(err, checks.Wait())
}

// Release implements the API.
func (s *Server) Release(ctx context.Context, req *api.ReleaseRequest) (*api.ReleaseResponse, error) {
	hold, err := ids.ParseHold(req.Hold)
	if err != nil {
		return nil, invalid(err)
	}
	_, err = s.db.Exec(ctx, `WITH gone AS (DELETE FROM holds WHERE id = $1 RETURNING layer)
		INSERT INTO reviews (layer) SELECT layer FROM gone`, hold.Serial)
	return &api.ReleaseResponse{}, explain(err)
}

// DeleteSnapshot implements the API.
func (s *Server) DeleteSnapshot(ctx context.Context, req *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
	snapshot, err := ids.ParseSnapshot(req.Snapshot)
	if err != nil {
		return nil, invalid(err)
	}
	_, err = s.db.Exec(ctx, `WITH gone AS (DELETE FROM snapshots WHERE id = $1 RETURNING head)
		INSERT INTO reviews (layer) SELECT head FROM gone`, snapshot.Serial)
	return &api.DeleteSnapshotResponse{}, explain(err)
}

package retention

import (
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// displace deletes a snapshot as a rule does while a replica lacks its successor.
func (c *testCluster) displace(s, by *api.Snapshot) {
	c.nodeOf(s.Id).do(func(tx *catalog.Tx) {
		row := must(tx.Snapshot(must(ids.ParseSnapshot(s.Id))))
		tx.DisplaceSnapshot(row, []ids.Snapshot{must(ids.ParseSnapshot(by.Id))}, 0)
	})
}

// revive brings a snapshot back from its reserve, as a recovery does that finds its successor lost.
func (c *testCluster) revive(s, lost *api.Snapshot) {
	successor := must(ids.ParseSnapshot(lost.Id))
	c.nodeOf(lost.Id).do(func(tx *catalog.Tx) { tx.DropSnapshot(successor) })
	c.reportMoves()
	c.nodeOf(s.Id).do(func(tx *catalog.Tx) { tx.Revive(must(ids.ParseSnapshot(s.Id)).Serial, successor) })
}

// A checkpoint that comes back from its reserve is as safe from a stale host as it was before.
func TestARevivedCheckpointIsKeptFromAHostThatOverlappedItsVolume(t *testing.T) {
	withBothAgents(t, map[string]func(*movedSandbox){
		"ItsCopyIsLost": func(s *movedSandbox) {
			a := s.open("a", s.first)
			y := a.save()
			s.b.close()
			copied := s.squash(s.x, 0)
			s.reportMoves()
			s.revive(s.x, copied)
			s.wantLast(1, s.x, y)
			a.close()
			c := s.open("c", s.first)
			z := c.save()
			s.wantLast(1, z)
			c.close()
			s.remove(z)
			s.wantNoWriters("at the end")
		},
		"ItIsACopyItself": func(s *movedSandbox) {
			first := s.squash(s.x, 0)
			s.pass(upgradeGrace + window)
			y := s.open("a", s.first).save()
			s.b.close()
			second := s.squash(first, 1)
			s.revive(first, second)
			s.wantLast(1, first, y)
		},
		"ItsVolumeWasOpenOnAShardThatHasForgottenIt": func(s *movedSandbox) {
			next := s.b.saveOn(s.nodes[0], true)
			s.reportMoves()
			y := s.open("a", s.first).saveOn(s.nodes[1], true)
			s.displace(s.x, next)
			s.nodes[0].do(func(tx *catalog.Tx) { // as a forced start would
				id := must(tx.Snapshot(must(ids.ParseSnapshot(next.Id)))).Origin.Writer
				w, _ := tx.Writer(id)
				tx.DeleteRow(schema.HoldKey(w.Hold))
				tx.DeleteRow(schema.WriterKey(id))
			})
			s.revive(s.x, next)
			s.wantLast(1, s.x, y)
		},
		"ItsNextIsLostOnAnotherShard": func(s *movedSandbox) {
			y := s.open("a", s.first).save()
			next := s.b.saveOn(s.nodes[0], true)
			s.b.close()
			s.reportMoves()
			s.displace(s.x, next)
			s.revive(s.x, next)
			s.wantLast(1, s.x, y)
		},
	})
}

// The volume goes on as another writer after the reserve has copied its row, and only the shard that is forced remembers that.
func TestARevivedCheckpointIsKeptWhileItsVolumeIsOpenAsAnotherWriter(t *testing.T) {
	s := moveSandbox(t, true)
	lossy := s.nodes[0]
	old := lossy.rows.Copy()
	copied := s.squash(s.x, 0)
	s.b.name, s.b.began = "adopted", s.now // its agent is upgraded
	s.remove(s.b.save())
	s.listWriters()
	s.reportMoves()
	lossy.forceStart(old, 1)
	s.nodes[1].do(func(tx *catalog.Tx) {
		tx.Revive(must(ids.ParseSnapshot(s.x.Id)).Serial, must(ids.ParseSnapshot(copied.Id)))
	})
	lossy.resume()
	s.wantLast(1, s.x)
	a := s.open("a", s.first)
	y := a.save()
	s.wantLast(1, s.x, y)
	s.b.close()
	s.wantLast(1, s.x, y)
	a.close()
	c := s.open("c", s.first)
	z := c.save()
	s.wantLast(1, z)
	c.close()
	s.remove(z)
	s.wantNoWriters("at the end")
}

// As above, but the first writer's ending has not been reported when the shard is forced.
func TestARevivedCheckpointIsKeptIfItsWritersEndingWasNotReported(t *testing.T) {
	bug := knownbug.Open(t, "revived-before-report")
	s := moveSandboxAmong(t, 3, true)
	lossy := s.nodes[0]
	old := lossy.rows.Copy()
	copied := s.squash(s.x, 0)
	s.b.name, s.b.began = "adopted", s.now // its agent is upgraded
	s.remove(s.b.saveOn(s.nodes[1], false))
	lossy.forceStart(old, 1)
	s.nodes[1].do(func(tx *catalog.Tx) {
		tx.Revive(must(ids.ParseSnapshot(s.x.Id)).Serial, must(ids.ParseSnapshot(copied.Id)))
	})
	lossy.resume()
	s.wantLast(1, s.x)
	s.open("a", s.first).save()
	if !s.keepsLast(s.x) {
		bug.Errorf("the rule deleted the last checkpoint that the open volume had left")
	}
}

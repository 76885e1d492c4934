package policy

import (
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// A Publication has the fields of a catalog.Publish that decide a new snapshot's key and times.
type Publication struct {
	Token     ids.Token
	Key       OfferedKey
	Namespace string
	Confined  bool
	TTL       int64
	Created   int64
	After     int64
	Marks     []schema.Mark
	Origin    schema.Origin
	Holdings  Holdings
	CopyOf    *Original

	BeganConfirmed bool
}

// AdmitSnapshot gives a new snapshot its key, its time of creation and its expiry. It
// refuses a snapshot that has the wrong key, or for which the namespace has no room.
func AdmitSnapshot(tx *schema.Tx, s *schema.Snapshot, req Publication) error {
	head, _ := tx.LayerOrLink(s.Head.Serial)
	wrapped, err := KeyFor(&tx.View, head, req.Key)
	if err != nil {
		return err
	}
	s.Key = wrapped
	created, err := creationTime(tx, req, head)
	if err != nil {
		return err
	}
	if err := HasRoomForSnapshot(tx, req.Namespace); err != nil {
		return err
	}
	s.Created = created
	setLifetime(tx, s, req)
	setMarks(s, req)
	if req.agesDescendants(head) {
		NotePublished(tx, &head, created)
	}
	return nil
}

// HasRoomForSnapshot returns nil if a namespace's quota allows one more.
func HasRoomForSnapshot(tx *schema.Tx, namespace string) error {
	return WithinQuota(tx, OneSnapshot, tenants.Namespace(namespace))
}

// ListSnapshot adds a new snapshot to the indexes and the counts. None of them is a reference.
func ListSnapshot(tx *schema.Tx, s *schema.Snapshot) {
	serial := s.ID.Serial
	tx.PutKey(schema.NamespaceKey(s.Namespace, serial))
	tx.IndexCheckpoint(s)
	for _, l := range s.Labels {
		tx.PutKey(schema.LabelKey(s.Namespace, l).Serial(serial))
	}
	IndexExpiry(tx, s)
	tx.State.Counts.Snapshots++
	CountSnapshot(tx, s)
}

// UnlistSnapshot undoes ListSnapshot, for a snapshot that is being deleted.
func UnlistSnapshot(tx *schema.Tx, s *schema.Snapshot) {
	id := s.ID
	for _, l := range s.Labels {
		tx.DeleteRow(schema.LabelKey(s.Namespace, l).Serial(id.Serial))
	}
	tx.DeleteRow(schema.NamespaceKey(s.Namespace, id.Serial))
	tx.UnindexCheckpoint(s)
	UnindexExpiry(tx, s)
	tx.ForgetReleased(s)
	tx.State.Counts.Snapshots--
	UncountSnapshot(tx, s)
}

// IndexExpiry lists a snapshot under its time of expiry, if it has one.
func IndexExpiry(tx *schema.Tx, s *schema.Snapshot) {
	if s.Expires != 0 {
		tx.PutKey(schema.ExpiryKey(s.Expires, s.ID.Serial))
	}
}

// UnindexExpiry undoes IndexExpiry.
func UnindexExpiry(tx *schema.Tx, s *schema.Snapshot) {
	if s.Expires != 0 {
		tx.DeleteRow(schema.ExpiryKey(s.Expires, s.ID.Serial))
	}
}

package shard

import (
	"context"
	"strconv"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// This file carries marks between requests and rows. See policy/marks.go.

// marks checks the marks of a publish. Like its origin, they are not in the fingerprint.
func (f *form) marks(req *api.PublishRequest) []schema.Mark {
	if len(req.Marks) > 1+policy.MostMarks {
		f.reject("marks", "send those of one pin, which are at most %d", 1+policy.MostMarks)
		return nil
	}
	if req.Fork && len(req.Marks) > 0 {
		f.reject("marks", "a fork sends none")
	}
	marks := parseMarks(req.Marks)
	for _, m := range marks {
		if m.Writer == 0 || m.Step < 0 {
			f.reject("marks", "send them as a pin returned them")
		}
	}
	return marks
}

// inheritsMarks reports whether a publish leaves it to the node to find its marks.
func inheritsMarks(req *api.PublishRequest) bool {
	switch {
	case len(req.Marks) > 0, req.Fork, req.CopyOf != "":
		return false
	case req.BeganUnixMs == policy.LongAgo: // it says that it comes after nothing
		return false
	}
	return req.Writer != "" || req.BeganUnixMs == 0
}

// pinnedMarks returns the marks of the snapshot that a hold has pinned, if any. Its tombstone has them too.
func (s *Shard) pinnedMarks(ctx context.Context, hold schema.Hold) ([]*api.Mark, error) {
	if hold.Snapshot == 0 {
		return nil, nil
	}
	view := s.committed(ctx)
	snapshot, err := view.BriefSnapshot(ids.Snapshot{Shard: s.ID, Serial: hold.Snapshot})
	if err == schema.UnknownSnapshot {
		return nil, view.Err()
	}
	return marksReply(policy.MarksOf(snapshot)), view.Err()
}

// isFinishedPush reports whether a later push may displace a snapshot. A caller that has
// said nothing about its writer may be running a VM, for as long as it holds the head.
func isFinishedPush(view *schema.View, snapshot schema.Snapshot, publisher *api.Actor) bool {
	origin := snapshot.Origin
	if origin.Began == 0 || policy.HasNamedWriter(origin) {
		return false
	}
	if origin.Uploaded == 0 {
		return true
	}
	if view.CopyOf(snapshot).Of.Serial != 0 { // its original was not finished, and nothing here says who holds that one's head
		return false
	}
	holder, _ := ids.ParseHolder(publisher.GetHolder()) // Publish has checked it
	_, mayHold := policy.OldestHold(view, holder.Number, snapshot.Head)
	return !mayHold && view.ReleasedAt(snapshot) != 0
}

// showFinishedPush adds to a reply whether, and from when on, a push may displace the snapshot.
func showFinishedPush(reply *api.Snapshot, view *schema.View, snapshot schema.Snapshot) {
	if isFinishedPush(view, snapshot, reply.PublishedBy) {
		reply.FinishedPush = true
		reply.ReleasedUnixMs = view.ReleasedAt(snapshot)
	}
}

// needsNoWriters refuses the listings by which the keep-last of row format 10 chose what to delete. It would find no writer to be open.
func (f *form) needsNoWriters(req *api.ListSnapshotsRequest) {
	byRule := req.GetWithMissing()
	byPrune := req.GetOnlyIfIntact() && req.GetSizes()
	if req.GetKnowsWriters() && (byRule || byPrune) {
		f.reject("knows_writers", "this program's keep-last would delete the checkpoints of running volumes; upgrade it")
	}
}

func parseMarks(sent []*api.Mark) (marks []schema.Mark) {
	for _, m := range sent {
		marks = append(marks, schema.Mark{Writer: parseWriter(m.GetWriter()), Step: m.GetStep()})
	}
	return marks
}

func marksReply(marks []schema.Mark) (reply []*api.Mark) {
	for _, m := range marks {
		reply = append(reply, &api.Mark{Writer: formatWriter(m.Writer), Step: m.Step})
	}
	return reply
}

// parseWriter returns 0 for anything but a writer.
func parseWriter(text string) uint64 {
	writer, err := strconv.ParseUint(text, 16, 64)
	if err != nil {
		return 0
	}
	return writer
}

func formatWriter(writer uint64) string {
	if writer == 0 {
		return ""
	}
	return strconv.FormatUint(writer, 16)
}

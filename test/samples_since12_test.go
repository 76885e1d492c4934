package test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// storedSince12 has what the samples have since row format 12: work that was left in the middle of a protocol,
// and requests that may be repeated or come late. It is zero for earlier formats. The requests are kept in their
// wire format, so that a later version gets the very bytes that the sample's version has sent.
type storedSince12 struct {
	Adds      []storedAdd
	Boxes     []storedBox
	Sandboxes []string // see describeSandboxes
	Objects   []string // only Adds and Boxes keep these

	Undeleted, Refused string // live snapshots
	Trashed, Name      string // a snapshot that is in the trash for the second time, and its former name
	TrashedBox         string // the ID of a sandbox
	TrashedUntil       time.Time
	LateDeletions      [][]byte // of Undeleted and Refused
	LateUndeletion     []byte   // of Trashed
	LateNaming         []byte   // of a name that has moved since

	Unheld, UnheldObject string // a snapshot, and the key of its only layer
}

// A storedAdd is an AddLayers whose one layer has not been uploaded, and whose parent has no snapshot.
type storedAdd struct {
	What        string
	Request     []byte
	Data        []byte
	Hold, Layer string
}

// A storedBox is a sandbox whose source is deleted.
type storedBox struct {
	What     string
	ID, Name string
	Head     string // the layer that an open starts from
	Creation []byte

	Open   []byte // these three are zero unless it is open
	Hold   string
	Writer client.SandboxWriter
}

const (
	namespaceSince12 = "since-12"
	longestTrash     = 366 * 24 * time.Hour
)

func (w *world) encode(m proto.Message) []byte {
	data, err := proto.Marshal(m)
	w.check(err)
	return data
}

func decoded[T proto.Message](w *world, data []byte, into T) T {
	w.check(proto.Unmarshal(data, into))
	return into
}

// describeSandboxes returns a line for each sandbox of a namespace, and for each of its checkpoints.
func (w *world) describeSandboxes(namespace string) (lines []string) {
	for _, b := range listed(w, w.sdk.Sandboxes(w.ctx, namespace)) {
		lines = append(lines, fmt.Sprintln(b.Id, b.Name, b.Generation, b.Sequence, b.Head, b.BaseLayer, b.Writer, b.CreatedUnixMs, b.ExpiresUnixMs))
		for _, s := range listed(w, w.sdk.Checkpoints(w.ctx, b.Id)) {
			lines = append(lines, fmt.Sprintln(b.Id, s.Sequence, s.Id, s.Head))
		}
	}
	slices.Sort(lines)
	return lines
}

func (w *world) fillSince12() (stored storedSince12) {
	w.leaveAdds(&stored)
	w.leaveSandboxes(&stored)
	w.leaveDeletions(&stored)
	unheld := w.publishSince12()
	stored.Unheld = unheld.Id
	stored.UnheldObject = unheld.layers[0].Key
	stored.Sandboxes = w.describeSandboxes(namespaceSince12)
	return stored
}

func (w *world) publishSince12() saved {
	s, err := w.checkpoint(w.host, "", client.PublishOptions{Namespace: namespaceSince12})
	w.check(err)
	return s
}

func (stored *storedSince12) expectToGo(snapshots ...saved) {
	for _, s := range snapshots {
		for _, l := range s.layers {
			stored.Objects = append(stored.Objects, l.Key)
		}
	}
}

// leaveAdds leaves forwarded adds, and adds on a firm and on a tentative link.
func (w *world) leaveAdds(stored *storedSince12) {
	holder := w.register("adder", "first").ID()
	add := func(what string, req *api.AddLayersRequest) storedAdd {
		data := []byte(rand.Text())
		req.Token = token()
		req.Holder = holder
		req.Layers = []*api.LayerSpec{client.Bytes("disk", data).Spec}
		added := ask(w, w.sdk.Raw().AddLayers, req)
		return storedAdd{What: what, Request: w.encode(req), Data: data, Hold: added.Hold.Id, Layer: added.Layers[0].Id}
	}
	forward := func(what, parent string, from int) {
		eventually(w, "there is "+what, func() bool {
			a := add(what, &api.AddLayersRequest{Parent: parent})
			if shardOf(a.Layer) == from {
				ask(w, w.sdk.Raw().Release, &api.ReleaseRequest{Hold: a.Hold})
				return false
			}
			stored.Adds = append(stored.Adds, a)
			return true
		})
	}
	forward("a forwarded root", "", shardOf(holder))
	popular := w.popularOn(1)
	forward("a forwarded child", popular[0].Head, 1)

	firm, tentative, elsewhere := w.publishOn(0, ""), w.publishOn(0, ""), w.publishOn(2, "")
	enrolment := token()
	ticket := ask(w, w.sdk.Raw().TakeTicket, &api.TakeTicketRequest{Token: enrolment, Holder: holder}).Ticket
	stored.Adds = append(stored.Adds,
		add("a child on a firm link", &api.AddLayersRequest{Parent: firm.Head, Beside: elsewhere.Id, Durable: true}),
		add("a child on a tentative link", &api.AddLayersRequest{Parent: tentative.Head, Beside: elsewhere.Id, Ticket: ticket}))
	parents := append(popular, firm, tentative, elsewhere)
	w.delete(parents...)
	stored.expectToGo(popular[0], firm, tentative)
	ask(w, w.sdk.Raw().ReturnTicket, &api.ReturnTicketRequest{Holder: holder, Enrolment: enrolment}) // Nobody would answer its roll call.
}

// leaveSandboxes leaves forks in every state, each on another shard than its source.
func (w *world) leaveSandboxes(stored *storedSince12) {
	host := w.register("opener", "first")
	create := func(what, source, head string) (box storedBox) {
		eventually(w, "a sandbox lands on another shard", func() bool {
			req := &api.CreateSandboxRequest{Token: token(), Name: namespaceSince12 + "/" + token(), Source: source}
			made := ask(w, w.sdk.Raw().CreateSandbox, req).Sandbox
			if shardOf(made.Id) == shardOf(head) {
				w.deleteSandbox(made.Name)
				return false
			}
			box = storedBox{What: what, ID: made.Id, Name: made.Name, Head: head, Creation: w.encode(req)}
			return true
		})
		return box
	}
	open := func(box *storedBox) *boxWriter {
		req := &api.PinRequest{Token: token(), Holder: host.ID(), Target: &api.PinRequest_Sandbox{Sandbox: box.ID}}
		reply := ask(w, w.sdk.Raw().Pin, req)
		box.Open = w.encode(req)
		box.Hold = reply.Hold.Id
		box.Writer = client.SandboxWriter{ID: box.ID, Name: box.Name, Holder: host.ID(), Generation: w.sandbox(box.Name).Generation}
		return &boxWriter{SandboxWriter: box.Writer, w: w, host: host, namespace: namespaceSince12}
	}
	fromTemplate := func(what string) storedBox {
		template := w.publishSince12()
		box := create(what, template.Id, template.Head)
		w.delete(template)
		stored.expectToGo(template)
		return box
	}

	unopened := fromTemplate("a fork that was never opened")
	unsaved := fromTemplate("an open fork with no checkpoint")
	open(&unsaved)

	working := fromTemplate("an open fork with two checkpoints")
	writer := open(&working)
	working.Head = writer.save(writer.save(working.Head).Head).Head
	working.Writer = writer.SandboxWriter
	second := create("a fork of a fork", working.ID, working.Head)

	rolledBack := fromTemplate("a fork that was rolled back, deleted and undeleted")
	writer = w.openSandbox(host, rolledBack.Name, 0)
	writer.namespace = namespaceSince12
	rolledBack.Head = writer.save(rolledBack.Head).Head
	writer.save(rolledBack.Head)
	writer.close()
	w.check(failure(w.sdk.RollBackSandbox(w.ctx, w.sandbox(rolledBack.Name), 1)))
	deleted, err := w.sdk.DeleteSandbox(w.ctx, w.sandbox(rolledBack.Name), client.SandboxDeletion{TrashFor: time.Hour})
	w.check(err)
	w.check(failure(w.sdk.UndeleteSandbox(w.ctx, deleted)))

	stored.Boxes = []storedBox{unopened, unsaved, working, second, rolledBack}
}

// leaveDeletions leaves the trash, undeletions and a refusal, and the requests that these have overtaken.
func (w *world) leaveDeletions(stored *storedSince12) {
	raw := w.sdk.Raw()
	deletion := func(s saved) *api.DeleteSnapshotRequest {
		return &api.DeleteSnapshotRequest{Snapshot: s.Id, TrashForMs: time.Hour.Milliseconds(), Undeletions: new(uint64(0)), AfterRefusal: new(uint64(0))}
	}
	undeleted, refused, trashed := w.publishSince12(), w.publishSince12(), w.publishSince12()
	stored.Undeleted = undeleted.Id
	stored.Refused = refused.Id
	stored.Trashed = trashed.Id
	stored.LateDeletions = [][]byte{w.encode(deletion(undeleted)), w.encode(deletion(refused))}

	ask(w, raw.DeleteSnapshot, deletion(undeleted))
	w.check(failure(w.sdk.Undelete(w.ctx, undeleted.Id)))

	naming := &api.SetNameRequest{Token: token(), Name: namespaceSince12 + "/moved:1", Snapshot: refused.Id}
	ask(w, raw.SetName, naming)
	stored.LateNaming = w.encode(naming)
	w.expect(failure(w.sdk.Delete(w.ctx, refused.Id, client.Deletion{})) != nil, "a named snapshot to be deleted")
	named := w.publishSince12()
	w.name(naming.Name, named)

	ask(w, raw.DeleteSnapshot, deletion(trashed))
	undeletion := &api.UndeleteSnapshotRequest{Snapshot: trashed.Id}
	ask(w, raw.UndeleteSnapshot, undeletion)
	stored.LateUndeletion = w.encode(undeletion)
	stored.Name = namespaceSince12 + "/trashed:1"
	w.name(stored.Name, trashed)
	stored.TrashedUntil = w.trash(trashed.Id, client.Deletion{TrashFor: longestTrash, Names: []string{stored.Name}, Undeletions: new(uint64(1))})

	box, err := w.sdk.CreateSandbox(w.ctx, namespaceSince12+"/trashed", client.SandboxOptions{Source: named.Id})
	w.check(err)
	w.check(failure(w.sdk.DeleteSandbox(w.ctx, box, client.SandboxDeletion{TrashFor: longestTrash})))
	stored.TrashedBox = box.Id
}

func (w *world) checkSince12(stored storedSince12) {
	if stored.Unheld == "" {
		return
	}
	w.wantLines(w.describeSandboxes(namespaceSince12), stored.Sandboxes)
	isStored := func(key string) bool { return w.stored(&api.Layer{Key: key}) }
	for _, key := range stored.Objects {
		w.expect(isStored(key), "the loss of "+key)
	}
	w.checkLateRequests(stored)
	w.checkOldTrash(stored)
	for _, add := range stored.Adds {
		w.finishAdd(add)
	}
	for _, box := range stored.Boxes {
		w.goOnWith(box)
	}
	w.cli(0, "fsck")
	for _, box := range stored.Boxes {
		w.deleteSandbox(box.Name)
	}
	eventually(w, "the layers under the adds and the sandboxes are gone", func() bool { return !slices.ContainsFunc(stored.Objects, isStored) })
}

// checkLateRequests wants requests that were overtaken before the upgrade to change nothing after it.
// Each may be refused, or be given its first answer.
func (w *world) checkLateRequests(stored storedSince12) {
	over, err := client.Config{Credential: w.cluster.Admin()}.HTTP()
	w.check(err)
	defer over.CloseIdleConnections()
	// The SDK would follow a refusal with another request, which a late one cannot do.
	retry := connect.WithInterceptors(connect.UnaryInterceptorFunc(outlastElections))
	node := api.NewRepositoryServiceClient(over, w.cluster.Nodes()[0].URL, retry)
	before := w.describeCatalog([]string{namespaceSince12})
	answers := []error{
		failure(node.UndeleteSnapshot(w.ctx, decoded(w, stored.LateUndeletion, &api.UndeleteSnapshotRequest{}))),
		failure(node.SetName(w.ctx, decoded(w, stored.LateNaming, &api.SetNameRequest{}))),
	}
	for _, deletion := range stored.LateDeletions {
		answers = append(answers, failure(node.DeleteSnapshot(w.ctx, decoded(w, deletion, &api.DeleteSnapshotRequest{}))))
	}
	for _, err := range answers {
		reason, isStated := api.StatedReason(err)
		w.Log("a late request has got: ", reason)
		w.expect(err == nil || isStated, err)
	}
	w.wantLines(w.describeCatalog([]string{namespaceSince12}), before)
}

// checkOldTrash wants a user who has seen the present state to be able to change it.
func (w *world) checkOldTrash(stored storedSince12) {
	for _, id := range []string{stored.Undeleted, stored.Refused} {
		seen, _, err := w.sdk.Snapshot(w.ctx, id)
		w.check(err)
		w.trash(id, client.Deletion{Undeletions: &seen.Undeletions})
		w.wantError(failure(w.host.Pin(w.ctx, id)), api.SnapshotDeleted)
	}
	if time.Until(stored.TrashedUntil) < time.Hour { // A sample outlives the longest stay.
		return
	}
	w.check(failure(w.sdk.Undelete(w.ctx, stored.Trashed)))
	hold := w.pin(stored.Name)
	w.expect(hold.Snapshot() == stored.Trashed, "the name to come back on "+hold.Snapshot())
	w.check(errors.Join(readAll(w.ctx, hold), hold.Release(w.ctx)))

	box, err := w.sdk.UndeleteSandbox(w.ctx, w.sandbox(stored.TrashedBox))
	w.check(err)
	w.openSandbox(w.host, box.Name, 0).close()
}

// finishAdd repeats an add, uploads and publishes its layer, and deletes that again.
func (w *world) finishAdd(add storedAdd) {
	w.Log(add.What)
	req := decoded(w, add.Request, &api.AddLayersRequest{})
	req.Presign = true
	req.Ticket = nil // It has been returned.
	again := ask(w, w.sdk.Raw().AddLayers, req)
	w.expect(again.Hold.Id == add.Hold && again.Layers[0].Id == add.Layer, fmt.Sprint("a retry to add other layers: ", again))
	status, _ := w.transfer(http.MethodPut, again.Layers[0].Transfer, add.Data)
	w.expect(status == http.StatusOK, status)
	published := ask(w, w.sdk.Raw().Publish, &api.PublishRequest{Token: token(), Holder: req.Holder, Head: add.Layer, Namespace: namespaceSince12})
	ask(w, w.sdk.Raw().Release, &api.ReleaseRequest{Hold: add.Hold})

	hold := w.pin(published.Snapshot.Id)
	last := len(hold.Chain()) - 1
	data, err := hold.Read(w.ctx, last)
	w.check(errors.Join(err, readAll(w.ctx, hold)))
	w.expect(bytes.Equal(data, add.Data) && hold.Chain()[last].Parent == req.Parent, hold.Chain())
	w.check(hold.Release(w.ctx))
	w.delete(saved{Snapshot: published.Snapshot})
}

// goOnWith repeats a sandbox's creation and its open, lets its writer save and close it, and gives it to another.
func (w *world) goOnWith(box storedBox) {
	w.Log(box.What)
	again := ask(w, w.sdk.Raw().CreateSandbox, decoded(w, box.Creation, &api.CreateSandboxRequest{})).Sandbox
	w.expect(again.Id == box.ID, "a retry to create "+again.Id)
	if box.Open != nil {
		opened := ask(w, w.sdk.Raw().Pin, decoded(w, box.Open, &api.PinRequest{}))
		w.expect(opened.Hold.Id == box.Hold, "a retry that gets the hold "+opened.Hold.Id)
		w.wantError(failure(w.host.OpenSandbox(w.ctx, box.Name, 0)), api.SandboxTaken)
		writer := &boxWriter{SandboxWriter: box.Writer, w: w, host: w.sdk.Host(box.Writer.Holder), namespace: namespaceSince12}
		box.Head = writer.save(box.Head).Head
		writer.close()
		ask(w, w.sdk.Raw().Release, &api.ReleaseRequest{Hold: box.Hold})
	}
	next := w.openSandbox(w.host, box.Name, 0)
	next.namespace = namespaceSince12
	next.wantOpened(box.Head)
	next.save(box.Head)
	next.close()
}

// checkTheDoubtAboutOthers is for nodes that had wait_for_store = "never", and were killed. They may have lost a pin
// that no ticket covers, so no older layer may go until an operator says so.
func (w *world) checkTheDoubtAboutOthers(stored storedSince12) {
	layer := &api.Layer{Key: stored.UnheldObject}
	w.delete(saved{Snapshot: &api.Snapshot{Id: stored.Unheld}})
	later := w.publishOn(shardOf(stored.Unheld), "")
	w.delete(later)
	w.waitUntilGone(later.layers...)
	w.waitForMarks()
	w.expect(w.stored(layer), "the loss of a layer that a lost pin may hold")
	w.cli(0, "gc", "resume", "--unclean-stop", "--timeout", timeout.String())
	eventually(w, "the layer is gone", func() bool { return !w.stored(layer) })
}

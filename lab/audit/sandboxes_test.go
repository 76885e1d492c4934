package audit

import (
	"cmp"
	"slices"
	"time"
)

// trySandboxes has everybody who may not make a call try it on a sandbox of the namespace "ml". Then one
// who may makes it, and so shows that the others have changed nothing.
func (a *audit) trySandboxes(bearers map[string]bearer, holder string, hostsNeedGrants bool) {
	hosts := []string{"vm", "vm2", "v", "ml"}
	try := func(who, method string, req fields, want string) {
		for _, node := range a.nodes {
			a.expect("trespass", who+" calls "+method, a.answer(bearers[who].https, node, "SandboxService/"+method, req), want)
		}
	}
	const user, host = "ada", "vm"
	for _, admin := range []string{"", "admin"} {
		id := a.openSandbox(holder)
		asWriter := func() fields { return fields{"sandbox": id, "holder": holder, "generation": a.generationOf(id)} }
		change := func(req fields) func() fields {
			return func() fields {
				req["token"], req["sandbox"], req["expectedGeneration"] = token(), id, a.generationOf(id)
				return req
			}
		}
		for _, row := range []struct {
			method string
			req    func() fields
			by     string
			// anyHost says that hosts may too, unless they need grants.
			anyHost bool
			// stranger is what a user of other namespaces gets. An ID that is not theirs names nothing.
			stranger string
		}{
			{"CreateSandbox", func() fields { return fields{"token": token(), "name": "ml/" + token()} }, user, true, denied},
			{"GetSandbox", func() fields { return fields{"sandbox": id} }, user, true, "not_found"},
			{"ListSandboxes", func() fields { return fields{"namespace": "ml"} }, user, false, denied},
			{"ListCheckpoints", func() fields { return fields{"sandbox": id} }, user, false, "not_found"},
			{"ConfirmSandbox", asWriter, host, false, denied},
			{"CloseSandbox", asWriter, host, false, denied},
			{"RollBackSandbox", change(fields{"expectedSequence": 1, "toSequence": 1}), user, false, "not_found"},
			{"SetSandboxExpiry", func() fields { return fields{"token": token(), "sandbox": id, "ttlMs": 3600_000} }, user, false, "not_found"},
			{"DeleteSandbox", change(fields{"expectedSequence": 2, "trashForMs": 3600_000}), user, false, "not_found"},
			{"UndeleteSandbox", change(fields{}), user, false, "not_found"},
		} {
			for _, who := range append([]string{"ada", "bob"}, hosts...) {
				want := denied
				switch asHost := row.anyHost && slices.Contains(hosts, who); {
				case who == row.by:
					continue
				case asHost && hostsNeedGrants:
					want = "not_granted"
				case asHost:
					want = ""
				case who == "bob":
					want = row.stranger
				}
				try(who, row.method, row.req(), want)
			}
			try(cmp.Or(admin, row.by), row.method, row.req(), "")
		}
	}
}

// tryManySandboxes is trySandboxes for the calls whose parts each have an outcome.
func (a *audit) tryManySandboxes(bearers map[string]bearer) {
	var created struct{ Sandbox withID }
	a.must("SandboxService/CreateSandbox", fields{"token": token(), "name": "ml/" + token()}, &created)
	id := created.Sandbox.ID
	try := func(who, method string, req fields, want string) {
		req["token"] = token()
		for _, node := range a.nodes {
			var reply struct{ Results []struct{ Reason string } }
			var got string
			a.until(func() bool {
				got = a.try(bearers[who].https, 15*time.Second, node, "SandboxService/"+method, req, &reply)
				return got != noAnswer
			})
			for _, part := range reply.Results {
				got += part.Reason
			}
			a.expect("trespass", who+" calls "+method, got, want)
		}
	}
	deletion := fields{"requests": []fields{{"sandbox": id, "expectedGeneration": a.generationOf(id)}}}
	for _, host := range []string{"vm", "ml"} {
		try(host, "CreateSandboxes", fields{"names": []string{"ml/" + token()}}, denied)
		try(host, "DeleteSandboxes", deletion, denied)
	}
	try("bob", "CreateSandboxes", fields{"names": []string{"m/" + token(), "ml/" + token()}}, denied)
	try("bob", "CreateSandboxes", fields{"names": []string{"m/" + token()}, "source": id}, "not_found")
	try("bob", "DeleteSandboxes", deletion, "not_found")
	try("ada", "CreateSandboxes", fields{"names": []string{"ml/" + token()}}, "")
	a.must("SandboxService/GetSandbox", fields{"sandbox": id}, nil)
	try("ada", "DeleteSandboxes", deletion, "")
}

// openSandbox returns a new sandbox that has one checkpoint, and a holder as its writer.
func (a *audit) openSandbox(holder string) string {
	var created struct{ Sandbox withID }
	a.must("SandboxService/CreateSandbox", fields{"token": token(), "name": "ml/" + token()}, &created)
	id := created.Sandbox.ID
	var draft granted
	content := token()
	a.must("AddLayers", fields{"token": token(), "holder": holder, "beside": id, "presign": true, "layers": []fields{spec(content)}}, &draft)
	for _, l := range draft.Layers {
		a.put(l.Transfer, content)
	}
	a.must("Publish", fields{"token": token(), "holder": holder, "head": draft.Hold.Layer, "namespace": "ml", "checkpoint": fields{"sandbox": id}}, nil)
	a.must("Pin", fields{"token": token(), "holder": holder, "sandbox": id}, nil)
	return id
}

// generationOf also finds a sandbox in the trash.
func (a *audit) generationOf(id string) (generation string) {
	type sandbox struct{ ID, Generation string }
	for _, deleted := range []bool{false, true} {
		for _, box := range list[sandbox](a, "SandboxService/ListSandboxes", "sandboxes", fields{"namespace": "ml", "deleted": deleted}) {
			if box.ID == id {
				return box.Generation
			}
		}
	}
	return "0"
}

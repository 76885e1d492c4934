package audit

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"time"
)

// Grants are signed, and keys checked, as docs/how-to/grants.md and docs/how-to/encryption.md describe.

var b64 = base64.RawURLEncoding

// sign fills in a token, and a deadline for a grant that writes, unless the terms have them.
func sign(key string, terms fields) string {
	if terms["token"] == nil {
		terms["token"] = token()
	}
	if terms["namespace"] != nil && terms["deadline_unix_ms"] == nil {
		terms["deadline_unix_ms"] = time.Now().Add(time.Hour).UnixMilli()
	}
	claims, secret, _ := strings.Cut(strings.TrimPrefix(key, "tmk1."), ".")
	text, _ := json.Marshal(terms)      // it has only strings, numbers and maps of them
	bare, _ := b64.DecodeString(secret) // a node refuses a grant that is signed wrongly
	signed := "tmg1." + claims + "." + b64.EncodeToString(text)
	mac := hmac.New(sha256.New, bare)
	mac.Write([]byte(signed))
	return signed + "." + b64.EncodeToString(mac.Sum(nil))
}

// encryptedSpec declares a layer as encrypted under a new key.
func encryptedSpec(content string) (layer fields, key []byte) {
	key = make([]byte, 32)
	_, _ = rand.Read(key) // it never fails
	check := sha256.Sum256(append([]byte("tidemark key check"), key...))
	layer = spec(content)
	layer["kind"] = "disk;key=" + b64.EncodeToString(check[:9])
	return layer, key
}

type withKey struct {
	secret string
	next   http.RoundTripper
}

func (w withKey) RoundTrip(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	req.Header.Set("Authorization", "Bearer "+w.secret)
	return w.next.RoundTrip(req)
}

// A caller is a host with a certificate, or a user with an API key.
type caller struct {
	*fleet
	via    *http.Client
	name   string // of a host, or the ID of a key
	secret string
	holder string
}

func (f *fleet) newKey(scope fields) *caller {
	var reply struct {
		Key    withID
		Secret string
	}
	scope["name"] = "audit"
	f.must("AccessService/CreateApiKey", fields{"key": scope}, &reply)
	f.remember([]byte(reply.Secret[strings.LastIndex(reply.Secret, ".")+1:]))
	return &caller{fleet: f, via: &http.Client{Transport: withKey{reply.Secret, f.anonymous}}, name: reply.Key.ID, secret: reply.Secret}
}

func (c *caller) enrol(host string) *caller {
	var reply struct{ Holder string }
	c.require("RegisterHost", fields{"host": host, "bootId": "1"}, &reply)
	c.holder = reply.Holder
	return c
}

// with adds a new token and the caller's holder to a request, unless it has them.
func (c *caller) with(req fields) fields {
	all := fields{"token": token(), "holder": c.holder}
	maps.Copy(all, req)
	return all
}

func (c *caller) require(method string, req fields, reply any) {
	e := c.begin(event{Op: "call", Name: method, Holder: c.name})
	e.Err = c.callAs(c.via, method, req, reply)
	c.end(e)
}

// refused stands for any denial, where the documents do not say which.
const refused = "refused"

// expect records the outcome of a call beside the one that the documents promise.
func (c *caller) expect(want, what, method string, req fields, reply any) {
	e := c.begin(event{Op: "granting", Name: what, Holder: c.name, Want: want})
	e.Got = cmp.Or(c.callAs(c.via, method, req, reply), "ok")
	if want == refused && strings.Contains("not_granted permission_denied unauthenticated not_found", e.Got) {
		e.Got = refused
	}
	c.end(e)
}

type revealing struct {
	granted
	EncryptionKey []byte
}

// A draft is an encrypted layer that has been uploaded, and is still held.
type draft struct {
	hold    hold
	content string
	key     []byte
}

// draft adds and uploads a layer, and returns the reason if that is refused.
func (c *caller) draft(req fields) (draft, string) {
	d := draft{content: token()}
	var layer fields
	layer, d.key = encryptedSpec(d.content)
	req["layers"] = []fields{layer}
	req["encryptionKey"] = d.key
	req["presign"] = true
	var reply granted
	if reason := c.callAs(c.via, "AddLayers", req, &reply); reason != "" {
		return d, reason
	}
	d.hold = reply.Hold
	c.put(reply.Layers[0].Transfer, d.content)
	return d, ""
}

func (c *caller) mustDraft(req fields) draft {
	e := c.begin(event{Op: "call", Name: "AddLayers", Holder: c.name})
	d, reason := c.draft(c.with(req))
	e.Err = reason
	c.end(e)
	return d
}

// publishing returns the request that publishes a draft.
func (c *caller) publishing(d draft, more fields) fields {
	req := c.with(fields{"head": d.hold.Layer, "citedHolds": []string{d.hold.ID}})
	maps.Copy(req, more)
	return req
}

// save publishes one new layer in a namespace.
func (c *caller) save(namespace string, more fields) (string, draft) {
	d := c.mustDraft(fields{"namespace": namespace})
	req := c.publishing(d, more)
	req["namespace"] = namespace
	var reply granted
	c.require("Publish", req, &reply)
	c.require("Release", fields{"hold": d.hold.ID}, nil)
	return reply.Snapshot.ID, d
}

// tryGrants plays one sandbox of one tenant on a host, while that host and another try to get more.
func (f *fleet) tryGrants(ours, theirs, host, thief *caller) {
	scheduler := f.newKey(fields{"write": []string{"ours"}, "signsGrants": true})
	own, base := ours.save("ours", nil)
	foreign, secret := theirs.save("theirs", nil)
	f.remember(base.key)
	defer f.remove(own)
	defer f.remove(foreign)

	pinning := func(c *caller, key, snapshot string, terms fields) fields {
		terms["token"] = token()
		return c.with(fields{"token": terms["token"], "snapshot": snapshot, "presign": true, "grant": sign(key, terms)})
	}
	reading := func(snapshot string) fields { return fields{"host": host.name, "snapshot": snapshot} }
	forged := scheduler.secret[:strings.LastIndex(scheduler.secret, ".")] + "." + b64.EncodeToString(make([]byte, 32))
	host.expect(refused, "a pin with no grant", "Pin", host.with(fields{"snapshot": own}), nil)
	host.expect(refused, "a forged grant", "Pin", pinning(host, forged, own, reading(own)), nil)
	host.expect(refused, "a grant by a key that may sign none", "Pin", pinning(host, ours.secret, own, reading(own)), nil)
	host.expect(refused, "a grant for another snapshot", "Pin", pinning(host, scheduler.secret, foreign, reading(own)), nil)
	host.expect(refused, "a grant beyond its key", "Pin", pinning(host, scheduler.secret, foreign, reading(foreign)), nil)
	thief.expect(refused, "another host's grant", "Pin", pinning(thief, scheduler.secret, own, reading(own)), nil)
	theirs.expect(refused, "a pin of another tenant's", "Pin", theirs.with(fields{"snapshot": own}), nil)
	var deletion struct{ Unknown bool }
	theirs.expect("ok", "a deletion of another tenant's", "DeleteSnapshot", fields{"snapshot": own}, &deletion)
	f.note(event{Op: "granting", Name: "another tenant's snapshot is unknown to a deletion", Got: fmt.Sprint(deletion.Unknown), Want: "true"})
	ours.expect("ok", "a snapshot outlasts another tenant's deletion", "GetSnapshot", fields{"snapshot": own}, nil)
	theirs.expect(refused, "an expiry of another tenant's", "TenantService/SetExpiry", fields{"token": token(), "snapshot": own, "ttlMs": 1}, nil)
	theirs.expect(refused, "a rule for another tenant", "TenantService/SetRetention", fields{"token": token(), "namespace": "ours", "rule": fields{"olderThanMs": 1}}, nil)
	var visible struct{ Namespaces []struct{ Name string } }
	theirs.require("TenantService/ListNamespaces", fields{}, &visible)
	for _, n := range visible.Namespaces {
		f.note(event{Op: "granting", Name: "a user lists only their own namespaces", Got: n.Name, Want: "theirs"})
	}

	terms := fields{"host": host.name, "snapshot": own, "namespace": "ours", "labels": fields{"sandbox": "1"}}
	pin := pinning(host, scheduler.secret, own, terms)
	var vm revealing
	host.expect("ok", "a pin with a grant", "Pin", pin, &vm)
	f.note(event{Op: "granting", Name: "a pin reveals the layer's key", Got: digest(vm.EncryptionKey), Want: digest(base.key)})
	cited := []string{vm.Hold.ID}
	host.expect(refused, "a grant under another token", "Pin", host.with(fields{"snapshot": own, "grant": pin["grant"]}), nil)
	host.expect(refused, "a pin beyond the cited hold", "Pin", host.with(fields{"snapshot": foreign, "citedHolds": cited}), nil)
	host.expect(refused, "a layer beyond the cited hold", "Pin", host.with(fields{"layer": secret.hold.Layer, "citedHolds": cited}), nil)
	host.expect(refused, "a look beyond the cited hold", "GetSnapshot", fields{"snapshot": foreign, "citedHolds": cited}, nil)
	thief.expect(refused, "citing another host's hold", "Pin", thief.with(fields{"snapshot": own, "citedHolds": cited}), nil)
	thief.expect(refused, "reading another host's hold", "GetHold", fields{"hold": vm.Hold.ID}, nil)
	thief.expect(refused, "releasing another host's hold", "Release", fields{"hold": vm.Hold.ID}, nil)

	child := host.mustDraft(fields{"parent": vm.Hold.Layer, "citedHolds": cited})
	host.expect(refused, "a publish in another namespace", "Publish", host.publishing(child, fields{"namespace": "theirs"}), nil)
	host.expect(refused, "a publish with another label", "Publish", host.publishing(child, fields{"labels": fields{"sandbox": "2"}}), nil)
	host.expect("wrong_key", "a publish with a wrong key", "Publish", host.publishing(child, fields{"encryptionKey": secret.key}), nil)
	var published granted
	publish := host.publishing(child, nil)
	host.expect("ok", "a publish under a grant", "Publish", publish, &published)
	defer f.remove(published.Snapshot.ID)

	lapsed := pick([]string{scheduler.name, "grant-" + terms["token"].(string)})
	f.revokeEverywhere(lapsed)
	host.expect("grant_lapsed", "a publish after a revocation", "Publish", host.publishing(child, nil), nil)
	host.expect("ok", "a retry after a revocation", "Publish", publish, nil)
	if lapsed == scheduler.name {
		scheduler.expect("unauthenticated", "a revoked key", "GetSnapshot", fields{"snapshot": own}, nil)
		host.expect("grant_lapsed", "a new grant by a revoked key", "Pin", pinning(host, scheduler.secret, own, reading(own)), nil)
	}
	var renewed revealing
	host.expect("ok", "renewing after a revocation", "GetHold", fields{"hold": vm.Hold.ID}, &renewed)
	f.readsAs(renewed.Chain, base.content)
	host.require("Release", fields{"hold": child.hold.ID}, nil)
	host.require("Release", fields{"hold": vm.Hold.ID}, nil)
	host.expect(refused, "citing a released hold", "Pin", host.with(fields{"snapshot": own, "citedHolds": cited}), nil)
	var again revealing
	host.expect("ok", "a retry after the release", "Pin", pin, &again)
	f.note(event{Op: "secret", Name: "a released hold reveals no key", Got: b64.EncodeToString(again.EncryptionKey)})

	deadline := time.Now().Add(time.Second)
	terms = fields{"host": host.name, "snapshot": own, "namespace": "ours", "deadline_unix_ms": deadline.UnixMilli()}
	var brief granted
	if f.callAs(host.via, "Pin", pinning(host, f.scheduler, own, terms), &brief) == "" {
		time.Sleep(time.Until(deadline) + clockError)
		_, reason := host.draft(host.with(fields{"parent": brief.Hold.Layer, "citedHolds": []string{brief.Hold.ID}}))
		f.note(event{Op: "granting", Name: "a write after the deadline", Got: reason, Want: "grant_lapsed"})
		host.require("Release", fields{"hold": brief.Hold.ID}, nil)
	}
}

// revokeEverywhere returns when every node that is in the cluster has said that it refuses the credential.
func (f *fleet) revokeEverywhere(id string) {
	f.must("AccessService/Revoke", fields{"credential": id}, nil)
	for _, node := range f.nodes {
		f.await("every node learns of a revocation", func() bool {
			var reply struct{ Credentials []string }
			if f.try(f.https, time.Second, node, "AccessService/ListRevoked", fields{}, &reply) == "" {
				return strings.Contains(strings.Join(reply.Credentials, " "), id)
			}
			return *elsewhere != "" && f.isLost(node)
		})
	}
}

// isLost says whether a node has been silent for so long that no shard lists it.
func (f *fleet) isLost(node string) bool {
	s := f.status()
	for _, n := range s.Nodes {
		if n.URL == node && n.Error == "" {
			return false
		}
	}
	return s.ailments() == ""
}

// readsAs reads a chain of one layer through its URL.
func (f *fleet) readsAs(chain []layer, content string) {
	e := f.begin(event{Op: "granting", Name: "a hold reads on", Want: content})
	f.until(func() bool {
		if len(chain) == 0 {
			return true
		}
		status, body := f.send(plain, 5*time.Second, http.MethodGet, chain[0].Transfer.URL, chain[0].Transfer.Headers, nil)
		e.Got = string(body)
		return status != 0 && status < http.StatusInternalServerError
	})
	f.end(e)
}

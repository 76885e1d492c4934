package audit

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// This client was written from docs/how-to/api.md, and shares no code with the SDK.

type fields = map[string]any

// noAnswer is the reason of a try whose outcome is open.
const noAnswer = "no answer"

// A dial outlives its request. To a destroyed machine it would keep its socket for minutes.
var dial = (&net.Dialer{Timeout: 5 * time.Second}).DialContext

var plain = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024, DialContext: dial}}

// presenting returns a client that shows a credential, as curl would.
func presenting(credential string) (*http.Client, error) {
	if credential == "" {
		return plain, nil
	}
	pair, err := tls.LoadX509KeyPair(credential, credential)
	if err != nil {
		return nil, err
	}
	last := len(pair.Certificate) - 1
	authority, err := x509.ParseCertificate(pair.Certificate[last])
	if err != nil {
		return nil, err
	}
	config := &tls.Config{RootCAs: x509.NewCertPool(), GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }}
	config.RootCAs.AddCert(authority)
	return &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024, DialContext: dial, TLSClientConfig: config}}, nil
}

func token() string { return tokenAt(time.Now()) }

func tokenAt(made time.Time) string {
	t := fmt.Sprintf("%012x", made.UnixMilli())
	return fmt.Sprintf("%s-%s-7%03x-8%03x-%012x", t[:8], t[8:], rand.N(1<<12), rand.N(1<<12), rand.Int64N(1<<48))
}

func digest(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

func pick[T any](from []T) T { return from[rand.N(len(from))] }

func (a *audit) send(via *http.Client, limit time.Duration, method, url string, headers map[string]string, body []byte) (status int, reply []byte) {
	ctx, cancel := context.WithTimeout(a.ctx, limit)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil
	}
	for name, value := range headers {
		req.Header.Set(name, value)
	}
	resp, err := via.Do(req)
	if err != nil {
		return 0, nil
	}
	defer resp.Body.Close()
	reply, err = io.ReadAll(resp.Body)
	if err != nil {
		return 0, nil
	}
	return resp.StatusCode, reply
}

func (a *audit) encode(method string, req fields) []byte {
	if a.onlyTickets && slices.Contains([]string{"Pin", "AddLayers", "Release"}, method) {
		req = maps.Clone(req)
		req["durable"] = true
	}
	body, _ := json.Marshal(req) // it has only strings, numbers and maps of them
	return body
}

// try sends a call once, and returns the reason for which it failed, or "". A
// method of another service than the repository's is written AdminService/Check.
func (a *audit) try(via *http.Client, limit time.Duration, node, method string, req fields, reply any) string {
	body := a.encode(method, req)
	if !strings.Contains(method, "/") {
		method = "RepositoryService/" + method
	}
	status, text := a.send(via, limit, http.MethodPost, node+"/tidemark.v1."+method, map[string]string{"Content-Type": "application/json"}, body)
	var failure struct{ Message string }
	switch status {
	case http.StatusOK:
		if reply != nil && json.Unmarshal(text, reply) != nil {
			return "unreadable: " + string(text)
		}
		return ""
	case http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusConflict:
		_ = json.Unmarshal(text, &failure) // without a reason, the text stands for one
		if reason, _, ok := strings.Cut(failure.Message, ":"); ok {
			return reason
		}
		return "unreadable: " + string(text)
	}
	a.retries.Add(1)
	return noAnswer
}

// call repeats a call on any node until it is answered. It hangs up on one try
// in ten at once, so that replies are lost and copies race with each other.
func (a *audit) call(method string, req fields, reply any) string {
	return a.callAs(a.https, method, req, reply)
}

// callAs is like call, with another caller's credential.
func (a *audit) callAs(via *http.Client, method string, req fields, reply any) string {
	for timeout := 500 * time.Millisecond; a.ctx.Err() == nil; timeout += 100 * time.Millisecond {
		limit := timeout
		if rand.N(10) == 0 {
			limit = rand.N(2 * time.Millisecond)
		}
		if reason := a.try(via, limit, pick(a.nodes), method, req, reply); reason != noAnswer {
			return reason
		}
		if limit == timeout {
			time.Sleep(20 * time.Millisecond)
		}
	}
	return noAnswer
}

// begun returns a token for a setting, by rule 10 of the guide to the API.
func (a *audit) begun(expiryOf string) string {
	made := token()
	a.call("TenantService/BeginChange", fields{"token": made, "expiryOf": expiryOf, "ignoreDate": true}, nil)
	return made
}

// must is for a call that nothing may refuse. A failure is in the record, where it breaks a rule.
func (a *audit) must(method string, req fields, reply any) (succeeded bool) {
	e := a.begin(event{Op: "call", Name: method})
	e.Err = a.call(method, req, reply)
	return a.end(e).Err == ""
}

// list is listWhole for a caller that leaves a failure to the rule about calls.
func list[T any](a *audit, method, key string, req fields) []T {
	all, _ := listWhole[T](a, method, key, req)
	return all
}

// listWhole returns the items under one key of all pages of a listing, up to the first page that fails.
func listWhole[T any](a *audit, method, key string, req fields) (all []T, isWhole bool) {
	for {
		var page map[string]json.RawMessage
		var items []T
		var next string
		if !a.must(method, req, &page) {
			return all, false
		}
		// An empty field is left out, and then its variable stays empty.
		_ = json.Unmarshal(page[key], &items)
		_ = json.Unmarshal(page["nextPageToken"], &next)
		all = append(all, items...)
		if next == "" {
			return all, true
		}
		req["pageToken"] = next
	}
}

type (
	withID   struct{ ID string }
	snapshot struct {
		ID      string
		Head    string
		Labels  map[string]string
		Deleted bool
	}
	hold struct {
		ID, Layer string
		Released  bool
	}
	holder struct {
		ID, Host, FenceReason string
		Suspect, Fenced       bool
	}
	layer struct {
		ID, Parent, State, Key string
		Spec                   struct{ SHA256 string }
		Transfer               transfer
	}
	transfer struct {
		URL     string
		Headers map[string]string
		Parts   []transfer
	}
)

func spec(content string) fields {
	return fields{"kind": "disk", "size": len(content), "sha256": digest([]byte(content))}
}

// put uploads, and says if its first try was answered. If not, that may yet land.
func (a *audit) put(to transfer, content string) (atOnce bool) {
	tries := 0
	a.until(func() bool {
		tries++
		status, _ := a.send(plain, 5*time.Second, http.MethodPut, to.URL, to.Headers, []byte(content))
		return status == http.StatusOK || status == http.StatusPreconditionFailed
	})
	return tries == 1
}

func (a *audit) register(host, boot string) string {
	var reply struct{ Holder string }
	a.must("RegisterHost", fields{"host": host, "bootId": boot}, &reply)
	a.note(event{Op: "register", Name: host, Holder: reply.Holder})
	return reply.Holder
}

func (a *audit) holds(holder string) (ids []string) {
	for _, h := range list[withID](a, "ListHolds", "holds", fields{"holder": holder}) {
		ids = append(ids, h.ID)
	}
	return ids
}

// publish makes a snapshot of one layer, with bytes that no other has.
func (a *audit) publish(holder, namespace string, labels map[string]string) string {
	content := token()
	var added struct {
		Hold   hold
		Layers [1]layer
	}
	a.must("AddLayers", fields{"token": token(), "holder": holder, "presign": true, "layers": []fields{spec(content)}}, &added)
	a.put(added.Layers[0].Transfer, content)
	var reply struct{ Snapshot withID }
	a.must("Publish", fields{"token": token(), "holder": holder, "head": added.Hold.Layer, "namespace": namespace, "labels": labels}, &reply)
	a.must("Release", fields{"hold": added.Hold.ID}, nil)
	a.note(event{Op: "publish", Snapshot: reply.Snapshot.ID, Got: content})
	return reply.Snapshot.ID
}

func (a *audit) remove(id string) {
	e := a.begin(event{Op: "delete", Snapshot: id})
	e.Err = a.call("DeleteSnapshot", fields{"snapshot": id}, nil)
	a.end(e)
}

// interrupted is the error of a command that the audit itself ended.
const interrupted = "interrupted"

func (a *audit) cli(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(a.ctx, a.binary, args...)
	cmd.Env = append(os.Environ(), "TIDEMARK_CLUSTER="+a.cluster.Path(), "TIDEMARK_CREDENTIAL="+a.credential, "TIDEMARK_HOLDER=", "TIDEMARK_STATE="+filepath.Join(a.dir, "state"))
	return cmd
}

// command runs the CLI, and returns its output and how it failed. A signal, if
// there is one, comes at any moment of a typical run.
func (a *audit) command(signal os.Signal, args ...string) (out, failure string) {
	var stdout, stderr strings.Builder
	cmd := a.cli(args...)
	cmd.Stdout = &stdout
	cmd.Stderr = &stderr
	if err := cmd.Start(); err != nil {
		return "", err.Error()
	}
	signalled := func() bool { return false }
	if signal != nil {
		timer := time.AfterFunc(rand.N(rand.N(400*time.Millisecond)+1), func() { _ = cmd.Process.Signal(signal) })
		signalled = func() bool { return !timer.Stop() }
	}
	if err := cmd.Wait(); signalled() && err != nil {
		failure = interrupted
	} else if err != nil {
		failure = fmt.Sprintf("%v: %s", err, &stderr)
	}
	return strings.TrimSpace(stdout.String()), failure
}

func (a *audit) mustRun(args ...string) {
	e := a.begin(event{Op: "call", Name: strings.Join(args, " ")})
	_, e.Err = a.command(nil, args...)
	a.end(e)
}

package flood

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// This file has a flood for each remaining call that a host, a user or a stranger can make.

func newToken() string { return ids.NewToken().String() }

func (a caller) register(ctx context.Context) (*api.RegisterHostResponse, error) {
	return a.json.RegisterHost(ctx, &api.RegisterHostRequest{Host: a.name + "/flood", BootId: rand.Text()})
}

// registerAndFence makes shard 0 deliver fences to every shard, until the host has no holders left.
func (a caller) registerAndFence(ctx context.Context) error {
	registered, err := a.register(ctx)
	if err == nil {
		_, err = a.json.FenceHost(ctx, &api.FenceHostRequest{Holder: registered.Holder, Reason: "flood"})
	}
	return err
}

func (a caller) heartbeat(ctx context.Context) error {
	_, err := a.mux.Heartbeat(ctx, &api.HeartbeatRequest{Holder: a.ID()})
	return err
}

func (a caller) listHolders(ctx context.Context) error {
	_, err := a.json.ListHolders(ctx, &api.ListHoldersRequest{Host: a.name, PageSize: 1000})
	return err
}

// renew asks for 58 URLs in JSON.
func (a caller) renew(ctx context.Context) error {
	_, err := a.json.GetHold(ctx, &api.GetHoldRequest{Hold: a.hold.ID(), CountShared: true})
	return err
}

// releaseUnknown names a holder that was never issued, which makes a node ask shard 0.
func (a caller) releaseUnknown(ctx context.Context) error {
	_, err := a.mux.Release(ctx, &api.ReleaseRequest{Hold: ids.Hold{Holder: 1 << 30, Serial: 1}.String()})
	return err
}

func (a caller) getLayer(ctx context.Context) error {
	_, err := a.mux.GetLayer(ctx, &api.GetLayerRequest{Layer: a.hold.Head(), CitedHolds: []string{a.hold.ID()}})
	return err
}

func (a caller) getSnapshot(ctx context.Context) error {
	_, err := a.user.GetSnapshot(ctx, &api.GetSnapshotRequest{Snapshot: a.Snapshot})
	return err
}

func (a caller) getName(ctx context.Context) error {
	_, err := a.user.GetName(ctx, &api.GetNameRequest{Name: a.Namespace + "/app:0"})
	return err
}

// begin returns a token for a setting.
func (a caller) begin(ctx context.Context, expiryOf string) string {
	token := newToken()
	_, _ = a.rules.BeginChange(ctx, &api.BeginChangeRequest{Token: token, ExpiryOf: expiryOf, IgnoreDate: true}) // if this fails, so does the setting
	return token
}

// setName takes four commits on two shards.
func (a caller) setName(ctx context.Context) error {
	name := a.Namespace + "/moved:" + rand.Text()[:2]
	_, err := a.user.SetName(ctx, &api.SetNameRequest{Token: a.begin(ctx, ""), Name: name, Snapshot: a.Snapshot})
	return err
}

func (a caller) publishAndDelete(ctx context.Context) error {
	published, err := a.mux.Publish(ctx, &api.PublishRequest{Token: newToken(), Holder: a.ID(), Head: a.hold.Head(), CitedHolds: []string{a.hold.ID()}})
	if err == nil {
		_, err = a.user.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: published.Snapshot.Id})
	}
	return err
}

func (a caller) setExpiry(ctx context.Context) error {
	_, err := a.rules.SetExpiry(ctx, &api.SetExpiryRequest{Token: a.begin(ctx, a.Snapshot), Snapshot: a.Snapshot, TtlMs: time.Hour.Milliseconds()})
	return err
}

func (a caller) getUsage(ctx context.Context) error {
	_, err := a.rules.GetNamespace(ctx, &api.GetNamespaceRequest{Namespace: a.Namespace})
	return err
}

func (a caller) listNamespaces(ctx context.Context) error {
	_, err := a.rules.ListNamespaces(ctx, &api.ListNamespacesRequest{PageSize: 1000})
	return err
}

var largeText = strings.Repeat("x", 900<<10)

func (a caller) sendLargeRequest(ctx context.Context) error {
	_, err := a.json.Pin(ctx, &api.PinRequest{Token: newToken(), Holder: a.ID(), Grant: largeText})
	return err
}

func (a caller) scrape(ctx context.Context) error { return get(ctx, a.asHost, a.node+"/metrics") }

func (a caller) askIfReady(ctx context.Context) error {
	return get(ctx, a.asStranger, a.node+"/readyz")
}

// loadConsole needs no credential, and the node keeps its connection open.
func (a caller) loadConsole(ctx context.Context) error { return get(ctx, a.asStranger, a.node+"/") }

// ping sends HTTP/2 pings, with no credential. They reach no handler.
func (a caller) ping(ctx context.Context) error {
	const (
		preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
		frame   = "\x00\x00\x08\x06\x00\x00\x00\x00\x00flooding"
	)
	dialer := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}}}
	conn, err := dialer.DialContext(ctx, "tcp", strings.TrimPrefix(a.node, "https://"))
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	go io.Copy(io.Discard, conn)
	pings := strings.Repeat(frame, 500)
	_, err = io.WriteString(conn, preface)
	for err == nil {
		_, err = io.WriteString(conn, pings)
	}
	return err
}

func get(ctx context.Context, over *http.Client, url string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	resp, err := over.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	_, err = io.Copy(io.Discard, resp.Body)
	if resp.StatusCode != http.StatusOK {
		return errors.New(resp.Status)
	}
	return err
}

package main

import (
	"bytes"
	"net"
	"net/netip"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// endpointsTemplate prints the names that Kubernetes gives to headless services and to their pods, each with an address.
const endpointsTemplate = `{{range .items}}{{$service := printf "%s.%s.svc.cluster.local." (index .metadata.labels "kubernetes.io/service-name") .metadata.namespace}}
{{- range .endpoints}}{{if .conditions.ready}}
{{$service}} {{index .addresses 0}}{{if .hostname}}
{{.hostname}}.{{$service}} {{index .addresses 0}}{{end}}{{end}}{{end}}{{end}}`

// serveNames stands in for CoreDNS, which would need an image and kube-proxy.
func serveNames(address string) error {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	var names atomic.Pointer[map[string]netip.Addr]
	names.Store(new(readNames()))
	go func() {
		for range time.Tick(2 * time.Second) {
			names.Store(new(readNames()))
		}
	}()
	for packet := make([]byte, 1500); ; {
		n, from, err := conn.ReadFrom(packet)
		if err != nil {
			return err
		}
		var query dnsmessage.Message
		if query.Unpack(packet[:n]) != nil || len(query.Questions) != 1 {
			continue
		}
		if reply, err := answer(query, *names.Load()).Pack(); err == nil {
			_, _ = conn.WriteTo(reply, from) // the pod asks again
		}
	}
}

func readNames() map[string]netip.Addr {
	listing, _ := exec.Command("kubectl", "get", "endpointslices", "-A", "-o", "go-template="+endpointsTemplate).Output() // the next try may succeed
	names := map[string]netip.Addr{}
	for line := range bytes.Lines(listing) {
		name, text, _ := strings.Cut(strings.TrimSpace(string(line)), " ")
		if address, err := netip.ParseAddr(text); err == nil {
			names[name] = address
		}
	}
	return names
}

func answer(query dnsmessage.Message, names map[string]netip.Addr) *dnsmessage.Message {
	question := query.Questions[0]
	reply := &dnsmessage.Message{Header: dnsmessage.Header{ID: query.ID, Response: true, Authoritative: true}, Questions: query.Questions}
	address, known := names[question.Name.String()]
	if !known {
		reply.RCode = dnsmessage.RCodeNameError
	} else if question.Type == dnsmessage.TypeA {
		header := dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET}
		reply.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: address.As4()}}}
	}
	return reply
}

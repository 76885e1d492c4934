package main

import (
	"crypto/tls"
	"flag"
	"log"
	"path/filepath"
	"strings"

	"github.com/tidemark/tidemark/internal/security/certs"
)

// scheduler is the admin under whose name the guests create and delete sandboxes.
const scheduler = "scheduler"

// runCerts makes a throwaway authority, and a credential for each machine.
func runCerts(args []string) {
	f := flag.NewFlagSet("certs", flag.ExitOnError)
	dir := f.String("dir", "", "a new `folder`")
	nodes := f.String("nodes", "", "the `addresses` of the catalog's machines, with commas between them")
	hosts := f.String("hosts", "", "the `addresses` of the hosts")
	f.Parse(args)
	if *dir == "" || *nodes == "" || *hosts == "" {
		log.Fatal("give -dir, -nodes and -hosts")
	}
	makeCerts(*dir, strings.Split(*nodes, ","), strings.Split(*hosts, ","))
}

func makeCerts(dir string, nodes, hosts []string) {
	must(0, certs.Init(dir))
	for role, names := range map[certs.Role][]string{certs.Node: nodes, certs.Host: hosts, certs.Admin: {scheduler}} {
		for _, name := range names {
			must(certs.Issue(dir, certs.Order{Role: role, Name: name}, credentialIn(dir, role, name)))
		}
	}
}

func credentialIn(dir string, role certs.Role, name string) string {
	return filepath.Join(dir, string(role)+"-"+name+".pem")
}

// urlOf returns the URL of the node at HOST:PORT.
func (p *plan) urlOf(node string) string {
	if p.Certs == "" {
		return "http://" + node
	}
	return "https://" + node
}

// schedulerTLS returns nil for a run with no credentials.
func (p *plan) schedulerTLS() *tls.Config {
	if p.Certs == "" {
		return nil
	}
	return must(certs.Load(credentialIn(p.Certs, certs.Admin, scheduler))).ClientTLS()
}

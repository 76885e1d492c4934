// Packets estimates what nodes send to hosts and to each other for a reference, under several designs and up to 200 nodes.
// It is arithmetic on random arrivals, and runs none of the product. journal/cells.md has its table, and what it leaves out.
package main

import "fmt"

var designs = []design{
	{name: "Relays", paths: relays},
	{name: "Relays, and releases ride on", paths: relays, ridesOn: true},
	{name: "That, with one packet in each beat", paths: relays, ridesOn: true, onePacket: true},
	{name: "Direct to the volumes' leaders, with one packet", paths: direct, ridesOn: true, onePacket: true},
	{name: "Cells, with 60% of calls for other cells", paths: cells(0.6), ridesOn: true},
	{name: "Cells, with 10%", paths: cells(0.1), ridesOn: true},
}

var loads = []load{
	{nodes: 7, hosts: 200, rate: 600, shards: 14},
	{nodes: 16, hosts: 100, rate: 600, shards: 2},
	{nodes: 18, hosts: 10_000, rate: 40_000, shards: 60},
	{nodes: 18, hosts: 10_000, rate: 40_000},
	{nodes: 60, hosts: 20_000, rate: 80_000},
	{nodes: 200, hosts: 125_000, rate: 500_000},
}

func main() {
	for _, l := range loads {
		fmt.Printf("%g nodes, %g shards, %g hosts, %g references a second\n", l.nodes, l.shardsInUse(), l.hosts, l.rate)
		for _, d := range designs {
			c := d.cost(l)
			fmt.Printf("  %-48s %5.1f packets (hosts %.1f, relays %.1f, Raft %.1f); %.0f connections a node\n",
				d.name, c.packets(), c.hosts, c.relays, c.raft, c.connections)
		}
	}
}

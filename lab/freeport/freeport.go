// Package freeport finds ports on loopback for other people's servers, such as Ceph and
// Prometheus, which must be told their ports before they start.
package freeport

import "net"

// Addresses returns n different addresses on which nothing listens. It does not reserve
// them, so start the server at once.
func Addresses(n int) ([]string, error) {
	var addresses []string
	for range n {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close() // only at the end, so that no port is chosen twice
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}

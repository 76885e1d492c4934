//go:build !linux

package poll

import (
	"errors"
	"net"
)

// Take fails, so each connection is read by a goroutine of its own.
func Take(*net.TCPConn) (*Conn, error) { return nil, errors.ErrUnsupported }

func unwatch(int) error                { return errors.ErrUnsupported }
func receive(int, []byte) (int, error) { return 0, errors.ErrUnsupported }
func send(int, []byte) (int, error)    { return 0, errors.ErrUnsupported }

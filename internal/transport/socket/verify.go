package socket

import (
	"io"
	"net/http"
)

// Verifying wraps a transport so that it repeats VerifyConnection for each reply, and for each read and
// write on an upgraded connection, because the other end's credential can be revoked while a
// connection stays open.
func Verifying(t *http.Transport) http.RoundTripper {
	if t.TLSClientConfig == nil || t.TLSClientConfig.VerifyConnection == nil {
		return t
	}
	return verifying{t}
}

type verifying struct{ *http.Transport }

func (v verifying) RoundTrip(req *http.Request) (*http.Response, error) {
	reply, err := v.Transport.RoundTrip(req)
	if err != nil || reply.TLS == nil {
		return reply, err
	}
	verify := func() error { return v.TLSClientConfig.VerifyConnection(*reply.TLS) }
	if err := verify(); err != nil {
		reply.Body.Close()
		return nil, err
	}
	if conn, upgraded := reply.Body.(io.ReadWriteCloser); upgraded {
		reply.Body = verifiedConn{conn, verify}
	}
	return reply, nil
}

type verifiedConn struct {
	io.ReadWriteCloser
	verify func() error
}

func (c verifiedConn) Read(p []byte) (int, error) {
	n, err := c.ReadWriteCloser.Read(p)
	if refusal := c.verify(); refusal != nil {
		return 0, refusal
	}
	return n, err
}

func (c verifiedConn) Write(p []byte) (int, error) {
	if err := c.verify(); err != nil {
		return 0, err
	}
	return c.ReadWriteCloser.Write(p)
}

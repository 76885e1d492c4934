package socket

import "net/http"

// Verifying wraps a transport so that it repeats VerifyConnection for each reply, because the other
// end's credential can be revoked while a connection stays open.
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
	if err := v.TLSClientConfig.VerifyConnection(*reply.TLS); err != nil {
		reply.Body.Close()
		return nil, err
	}
	return reply, nil
}

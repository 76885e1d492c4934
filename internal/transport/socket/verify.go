package socket

import "net/http"

// Verifying repeats a transport's VerifyConnection for each reply, because a
// connection can outlive the trust in its other end.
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

package s3

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tidemark/tidemark/internal/store/pace"
)

var errUnmentioned = errors.New("the store's reply does not mention the key")

func (s *Client) Delete(ctx context.Context, keys []string) []error {
	if err := s.Budget().Admit(ctx, len(keys)); err != nil {
		return slices.Repeat([]error{err}, len(keys))
	}
	reply := pace.Reply{Class: pace.ClassOf(ctx), Sent: time.Now()}
	said, failure := s.deleteAll(ctx, keys)
	errs := make([]error, len(keys))
	for i, key := range keys {
		err, mentioned := said[s.prefix+key]
		if !mentioned {
			err = errUnmentioned
		}
		errs[i] = s.failed("delete", key, cmp.Or(failure, err))
		if errs[i] == nil {
			reply.Accepted++
		} else if IsThrottled(errs[i]) {
			reply.Throttled = true
		}
	}
	s.Budget().Note(reply)
	return errs
}

// deleteAll returns what the store has said about each key. That counts for nothing if the whole request has failed.
func (s *Client) deleteAll(ctx context.Context, keys []string) (said map[string]error, _ error) {
	if len(keys) == 0 {
		return nil, nil
	}
	request := bytes.NewBufferString("<Delete><Quiet>false</Quiet>")
	for _, key := range keys {
		request.WriteString("<Object><Key>")
		_ = xml.EscapeText(request, []byte(s.prefix+key)) // a buffer cannot fail
		request.WriteString("</Key></Object>")
	}
	request.WriteString("</Delete>")
	reply, err := s.askBucket(ctx, http.MethodPost, url.Values{"delete": {""}}, request.Bytes())
	if err != nil {
		return nil, err
	}
	said = make(map[string]error, len(keys))
	return said, reply.each(func(e element) error {
		var entry deletion
		err := e.content.each(entry.set)
		switch {
		case said[entry.key] != nil:
		case string(e.name) == "Error" && entry.code != minio.NoSuchKey:
			said[entry.key] = minio.ErrorResponse{Code: entry.code, Message: entry.message}
		case string(e.name) == "Error", string(e.name) == "Deleted":
			said[entry.key] = s.deleted(entry)
		}
		return err
	})
}

// A deletion is what a reply says about one key.
type deletion struct {
	key, code, message string
	// isMarker says that the store has only hidden the object, behind a marker of that version.
	isMarker      bool
	markerVersion string
}

func (d *deletion) set(field element) (err error) {
	switch string(field.name) {
	case "Key":
		d.key, err = field.content.text()
	case "Code":
		d.code, err = field.content.text()
	case "Message":
		d.message, err = field.content.text()
	case "DeleteMarker":
		if flag := bytes.TrimSpace(field.content); len(flag) > 0 {
			d.isMarker, err = strconv.ParseBool(string(flag))
		}
	case "DeleteMarkerVersionId":
		d.markerVersion, err = field.content.text()
	}
	return err
}

package s3

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

func (s *Client) List(ctx context.Context, prefix, after string) (objects []Object, more bool, err error) {
	query := url.Values{"list-type": {"2"}, "encoding-type": {"url"}, "prefix": {s.prefix + prefix}, "delimiter": {""}, "max-keys": {strconv.Itoa(PageSize)}}
	if after != "" {
		query.Set("start-after", s.prefix+after)
	}
	for {
		page, err := s.listPage(ctx, query)
		if err != nil {
			return nil, false, s.failed("list", prefix, err)
		}
		objects = append(objects, page.objects...)
		if len(objects) >= PageSize {
			return objects[:PageSize], true, nil
		}
		if !page.truncated {
			return objects, false, nil
		}
		query.Set("continuation-token", page.token)
	}
}

// A page is one reply to a listing, which a store may make as short as it likes.
type page struct {
	objects         []Object
	truncated       bool
	token, encoding string
}

func (s *Client) listPage(ctx context.Context, query url.Values) (p page, _ error) {
	reply, err := s.askBucket(ctx, http.MethodGet, query, nil)
	if err != nil {
		return p, err
	}
	if err := reply.each(p.set); err != nil {
		return p, err
	}
	if p.truncated && p.token == "" {
		return p, errors.New("the store has more keys, but gave no token for them")
	}
	for i := range p.objects {
		key := p.objects[i].Key
		if p.encoding == "url" {
			key, err = url.QueryUnescape(key)
		}
		if err != nil {
			return p, err
		}
		p.objects[i].Key = strings.TrimPrefix(key, s.prefix)
	}
	return p, nil
}

func (p *page) set(field element) (err error) {
	switch string(field.name) {
	case "Contents":
		var o Object
		err = field.content.each(o.set)
		p.objects = append(p.objects, o)
	case "IsTruncated":
		p.truncated, err = strconv.ParseBool(string(bytes.TrimSpace(field.content)))
	case "NextContinuationToken":
		p.token, err = field.content.text()
	case "EncodingType":
		p.encoding, err = field.content.text()
	}
	return err
}

func (o *Object) set(field element) (err error) {
	switch string(field.name) {
	case "Key":
		o.Key, err = field.content.text()
	case "Size":
		o.Size, err = strconv.ParseInt(string(bytes.TrimSpace(field.content)), 10, 64)
	case "LastModified":
		var written time.Time
		err = written.UnmarshalText(field.content)
		o.Written = written.UnixMilli()
	}
	return err
}

// ObjectsUnder lists all objects whose keys have a prefix, in order, and takes that prefix off their keys.
func ObjectsUnder(ctx context.Context, bucket Bucket, prefix string) (all []Object, err error) {
	for after := ""; ; {
		objects, more, err := bucket.List(ctx, prefix, after)
		for _, o := range objects {
			after = o.Key
			o.Key = strings.TrimPrefix(o.Key, prefix)
			all = append(all, o)
		}
		if err != nil || !more {
			return all, err
		}
	}
}

// NamesUnder is ObjectsUnder without the objects' sizes and times.
func NamesUnder(ctx context.Context, bucket Bucket, prefix string) (names []string, err error) {
	objects, err := ObjectsUnder(ctx, bucket, prefix)
	for _, o := range objects {
		names = append(names, o.Key)
	}
	return names, err
}

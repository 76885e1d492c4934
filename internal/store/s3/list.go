package s3

import (
	"context"
	"strings"
)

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

package keyring

import "context"

// Read returns the root keys that the bucket has now. It is for commands, and writes nothing.
func Read(ctx context.Context, bucket Bucket, masterFile string) (*Ring, error) {
	masters, err := loadMasters(masterFile)
	if err != nil {
		return nil, err
	}
	stored, _, err := read(ctx, bucket)
	if err != nil {
		return nil, err
	}
	roots, _, err := stored.open(masters)
	if err != nil {
		return nil, err
	}
	return NewRing(roots[0], roots[1:]...), nil
}

package bucketlog

// Seal makes an object with any contents, as only a holder of the keys can.
func (a Archive) Seal(name, note string, contents []byte) ([]byte, error) {
	return a.seal(name, note, contents)
}

// Open is the reverse of Seal.
func (a Archive) Open(name string, data []byte) (note string, contents []byte, err error) {
	return a.open(name, data)
}

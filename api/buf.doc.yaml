version: v2
inputs:
  - directory: .
    exclude_paths: [peer.proto]
plugins:
  - local: ../.tools/protoc-gen-doc
    out: ../docs
    opt: reference.tmpl,reference.md
    strategy: all

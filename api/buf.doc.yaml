version: v2
inputs:
  - directory: .
    exclude_paths: [peer.proto, sandbox_peer.proto, ticket_peer.proto]
plugins:
  - local: ../.tools/protoc-gen-doc
    out: ../docs/reference
    opt: reference.tmpl,calls.md
    strategy: all

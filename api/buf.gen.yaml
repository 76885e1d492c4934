version: v2
plugins:
  - local: ../.tools/protoc-gen-go
    out: .
    opt: paths=source_relative
  - local: ../.tools/protoc-gen-connect-go
    out: .
    opt: [paths=source_relative, simple, package_suffix]

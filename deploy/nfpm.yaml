# The Debian and RPM packages of `make release`.
name: tidemark
version: ${VERSION}
arch: ${GOARCH}
maintainer: The Tidemark authors
description: A snapshot repository for microVM sandboxes that reclaims storage while users keep working
license: Apache-2.0
contents:
  - {src: dist/tidemark, dst: /usr/bin/tidemark}
  - {src: dist/tidemark-store, dst: /usr/bin/tidemark-store}
  - {src: deploy/tidemark.service, dst: /usr/lib/systemd/system/tidemark.service}
  - {src: deploy/node.toml, dst: /etc/tidemark/node.toml, type: config|noreplace, file_info: {mode: 0600}}
  - {src: deploy/tidemark-agent.service, dst: /usr/lib/systemd/system/tidemark-agent.service}
  - {src: deploy/agent.env, dst: /etc/tidemark/agent.env, type: config|noreplace}
  - {src: deploy/alerts.yml, dst: /usr/share/tidemark/alerts.yml}
  - {src: deploy/jail.sh, dst: /usr/share/tidemark/jail.sh}
  - {src: deploy/prometheus.yml, dst: /usr/share/tidemark/prometheus.yml}
  - {src: deploy/grafana.json, dst: /usr/share/tidemark/grafana.json}
  - {src: dist/completion.bash, dst: /usr/share/bash-completion/completions/tidemark}
  - {src: dist/completion.fish, dst: /usr/share/fish/vendor_completions.d/tidemark.fish}
  - {src: dist/completion.zsh, dst: /usr/share/zsh/vendor-completions/_tidemark, packager: deb}
  - {src: dist/completion.zsh, dst: /usr/share/zsh/site-functions/_tidemark, packager: rpm}
  - {src: LICENSE, dst: /usr/share/doc/tidemark/copyright}
  - {src: dist/NOTICES, dst: /usr/share/doc/tidemark/NOTICES}

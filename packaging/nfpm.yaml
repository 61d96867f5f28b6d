# The Debian package. "make dist" sets VERSION, ARCH and STAGE, the unpacked archive.
name: larchway
version: ${VERSION}
version_schema: none
arch: ${ARCH}
section: net
priority: optional
maintainer: The Larchway authors <larchway@larchway.example>
license: MIT
description: |
  tunnel whose session outlives the connections that carry it
  One binary is the client, the relay, the exit and the operator's tool.
  None of its systemd units is enabled by installing.
recommends:
  - ca-certificates
contents:
  - {src: "${STAGE}/larchway", dst: /usr/bin/larchway, expand: true}
  - {src: "${STAGE}/completions/larchway.bash", dst: /usr/share/bash-completion/completions/larchway, expand: true}
  - {src: "${STAGE}/completions/larchway.zsh", dst: /usr/share/zsh/vendor-completions/_larchway, expand: true}
  - {src: "${STAGE}/completions/larchway.fish", dst: /usr/share/fish/vendor_completions.d/larchway.fish, expand: true}
  - {src: packaging/systemd/*.service, dst: /usr/lib/systemd/system/}
  - {src: packaging/sysctl.conf, dst: /usr/share/larchway/sysctl.conf}
  - {src: packaging/recipes/*, dst: /usr/share/larchway/recipes/}
  - {src: packaging/prometheus/*, dst: /usr/share/larchway/prometheus/}
  - {src: packaging/move-hook.sample, dst: /usr/share/larchway/move-hook.sample}
  - {src: LICENSE, dst: /usr/share/doc/larchway/copyright}
  - {src: CHANGELOG.md, dst: /usr/share/doc/larchway/CHANGELOG.md}
  - {src: README.md, dst: /usr/share/doc/larchway/README.md}
  - {src: docs, dst: /usr/share/doc/larchway/docs, type: tree}
  - {dst: /etc/larchway, type: dir, file_info: {mode: 0700}}
scripts:
  postinstall: packaging/postinst
  preremove: packaging/prerm

# The Entware packages. "make entware" sets VERSION and PROGRAM.
name: larchway-client
version: ${VERSION}
version_schema: none
# Entware's names for processors include a kernel's version. One static program runs on them all, so postinst checks that it does.
arch: all
section: net
maintainer: The Larchway authors <larchway@larchway.example>
license: MIT
description: Serves a proxy that leads through a Larchway network
depends: [ca-bundle]
contents:
  - {src: "${PROGRAM}", dst: /opt/bin/larchway-client, expand: true}
  - {src: packaging/entware/S99larchway, dst: /opt/etc/init.d/S99larchway, file_info: {mode: 0755}}
  - {src: packaging/entware/larchway.conf, dst: /opt/etc/larchway.conf, type: config|noreplace, file_info: {mode: 0600}}
  - {src: LICENSE, dst: /opt/share/larchway/LICENSE}
scripts:
  postinstall: packaging/entware/postinst
  preremove: packaging/entware/prerm

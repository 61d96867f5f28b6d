# The OpenWrt packages. "make openwrt" sets VERSION and PROGRAM.
name: larchway-client
version: ${VERSION}
version_schema: none
# OpenWrt has a name for each model of processor, over twenty for ARM, and takes only
# an exact match. One static program runs on them all, so postinst checks that it does.
arch: all
section: net
maintainer: The Larchway authors <larchway@larchway.example>
license: MIT
description: Carries a router and its LAN through a Larchway network
depends: [ca-bundle, firewall4, kmod-tun, kmod-nft-bridge, kmod-nft-fib, kmod-nft-nat, kmod-nft-socket, kmod-nf-conntrack-netlink, kmod-inet-diag]
apk:
  arch: noarch
  scripts:
    postupgrade: packaging/openwrt/postinst
contents:
  - {src: "${PROGRAM}", dst: /usr/bin/larchway-client, expand: true}
  - {src: packaging/openwrt/larchway.init, dst: /etc/init.d/larchway, file_info: {mode: 0755}}
  - {src: packaging/openwrt/larchway.config, dst: /etc/config/larchway, type: config|noreplace, file_info: {mode: 0600}}
  - {src: packaging/openwrt/firewall-zone, dst: /etc/uci-defaults/90-larchway, file_info: {mode: 0755}}
  - {src: packaging/openwrt/larchway-fallback.sh, dst: /etc/nftables.d/larchway-fallback.sh}
  - {src: packaging/openwrt/keep, dst: /lib/upgrade/keep.d/larchway}
  - {src: LICENSE, dst: /usr/share/larchway/LICENSE}
scripts:
  postinstall: packaging/openwrt/postinst
  preremove: packaging/openwrt/prerm

#!/usr/bin/env bash
# Usage: packaging/release/gather.sh VERSION DIST URL
# Copies one version's downloads from DIST to DIST/release/VERSION, and adds their checksums. It prints the
# command that offers them on the accounts' pages, once DIST/release is served at URL. "make release" calls it.
set -euo pipefail
shopt -s nullglob
version=$1 url=${3%/}
[[ $url =~ ^https?://[^[:space:]\']+$ ]] || { echo "DOWNLOADS_URL must be such as https://example.org/larchway, and is \"$3\"" >&2 && exit 1; }
cd "$2"

android="Android=larchway-$version.apk"
if [[ ! ${KEYSTORE-} ]]; then
	android="Android (test build)=larchway-$version-test.apk"
	echo "KEYSTORE is not set, so this Android app can never be updated. See docs/operate/clients.md before you hand it out." >&2
fi
# A page has room for 16. The other files are beside these, and named in SHA256SUMS.
offers=(
	"$android"
	"Windows=larchway-setup-$version-amd64.exe"
	"Windows on Arm=larchway-setup-$version-arm64.exe"
	"macOS (Apple)=larchway-$version-darwin-arm64.tar.gz"
	"macOS (Intel)=larchway-$version-darwin-amd64.tar.gz"
	"Linux=larchway-$version-linux-amd64.tar.gz"
	"Linux (arm64)=larchway-$version-linux-arm64.tar.gz"
)
for arch in arm arm64 mipsle; do offers+=("OpenWrt ($arch)=openwrt/larchway-client_${version}_$arch.ipk"); done
for arch in aarch64 mips mipsel; do offers+=("Keenetic ($arch)=entware/larchway-client_${version}_entware-$arch.ipk"); done
for offer in "${offers[@]}"; do
	[[ -f ${offer#*=} ]] || { echo "$2/${offer#*=} has not been built" >&2 && exit 1; }
done
debs=(larchway_"$version"_*.deb)
((${#debs[@]} > 0)) || { echo "$2 has no Debian package of version $version" >&2 && exit 1; }

out=release/$version
rm -rf "$out"
mkdir -p "$out"
cp "${android#*=}" "larchway-setup-$version"-{amd64,arm64}.exe "larchway-$version"-{linux,darwin,windows}-*.{tar.gz,zip} \
	"${debs[@]}" {openwrt,entware}/larchway-client_"$version"_* "$out/"
cd "$out"
echo "$version" >VERSION
sum=(shasum -a 256)
! command -v sha256sum >/dev/null || sum=(sha256sum)
"${sum[@]}" larchway* VERSION >SHA256SUMS

echo "The downloads are in $2/$out. Serve $2/release at $url/, and then run:" >&2
printf 'larchway pages set NET'
for offer in "${offers[@]}" SHA256SUMS=SHA256SUMS; do
	file=${offer#*=}
	path=$version/${file##*/}
	printf " \\\\\n    --download '%s=%s/%s'" "${offer%%=*}" "$url" "${path//+/%2B}" # some hosts read + as a space
done
echo

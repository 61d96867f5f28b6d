#!/usr/bin/env bash
# Usage: packaging/android/build.sh VERSION FOLDER
# Builds the Android app into FOLDER. "make apk" calls it, and docs/operate/clients.md lists its variables.
set -euo pipefail
version=$1
mkdir -p "$2"
out=$(cd "$2" && pwd)
here=$(cd "$(dirname "$0")" && pwd)
readonly min_sdk=24 target_sdk=36

sdk=${ANDROID_HOME:-$("$here/debian-sdk.sh")}
newest() { printf '%s\n' "$@" | sort -V | tail -n 1; }
tools=$(newest "$sdk"/build-tools/*)
platform=$(newest "$sdk"/platforms/*/android.jar)
if [[ ! -x $tools/aapt2 || ! -f $platform ]]; then
	echo "$sdk needs build-tools and a platform; install them with sdkmanager" >&2
	exit 1
fi

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
apk=$out/larchway-$version.apk
if [[ ${KEYSTORE-} ]]; then
	: "${KEYSTORE_PASSWORD:?set it to the password of $KEYSTORE}"
else
	echo "KEYSTORE is not set, so this app gets a key that is thrown away, and can never be updated." >&2
	apk=$out/larchway-$version-test.apk KEYSTORE=$work/test.p12 KEY_ALIAS=test
	export KEYSTORE_PASSWORD=throwaway
	keytool -genkeypair -keystore "$KEYSTORE" -storepass:env KEYSTORE_PASSWORD -alias test -keyalg RSA -keysize 2048 -validity 10000 -dname CN=test
fi

# Without cgo, Go links for Android only on arm64. A static program for Linux serves on the others.
for abi in ${ABIS:-arm64-v8a armeabi-v7a x86_64}; do
	case $abi in
	arm64-v8a) target=(GOOS=android GOARCH=arm64) ;;
	armeabi-v7a) target=(GOOS=linux GOARCH=arm GOARM=7) ;;
	x86_64) target=(GOOS=linux GOARCH=amd64) ;;
	*) echo "ABIS may have arm64-v8a, armeabi-v7a and x86_64, but not $abi" >&2 && exit 1 ;;
	esac
	env CGO_ENABLED=0 "${target[@]}" go build -C "$here/../.." -trimpath -ldflags '-s -w' -tags nethttpomithttp2,singlerepair \
		-o "$work/lib/$abi/liblarchway.so" ./cmd/larchway-android
done

# Android takes an update only if its code is no lower. The commit's time in minutes keeps rising.
code=${VERSION_CODE:-$(($(git -C "$here" log -1 --format=%ct 2>/dev/null || date +%s) / 60))}
mkdir "$work/generated" "$work/classes"
"$tools/aapt2" compile --dir "$here/res" -o "$work/res.zip"
"$tools/aapt2" link -I "$platform" --manifest "$here/AndroidManifest.xml" \
	--rename-manifest-package "${APP_ID:-example.larchway}" --version-name "$version" --version-code "$code" \
	--min-sdk-version $min_sdk --target-sdk-version $target_sdk --java "$work/generated" -o "$work/raw.apk" "$work/res.zip"
javac -source 8 -target 8 -Xlint:all,-options -Werror -encoding UTF-8 -bootclasspath "$platform" -d "$work/classes" \
	"$here"/src/*.java "$work/generated/example/larchway/R.java"
jar cf "$work/classes.jar" -C "$work/classes" .
"$tools/d8" --release --min-api $min_sdk --lib "$platform" --output "$work" "$work/classes.jar"
(cd "$work" && zip -qrDX raw.apk classes.dex lib)
"$tools/zipalign" 4 "$work/raw.apk" "$work/aligned.apk"
"$tools/apksigner" sign --ks "$KEYSTORE" --ks-pass env:KEYSTORE_PASSWORD ${KEY_ALIAS:+--ks-key-alias "$KEY_ALIAS"} \
	--out "$work/signed.apk" "$work/aligned.apk"
"$tools/apksigner" verify "$work/signed.apk"
mv "$work/signed.apk" "$apk"
echo "$apk"

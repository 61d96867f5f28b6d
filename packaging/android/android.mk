# "make apk" writes the Android app to dist/. See docs/operate/clients.md.
.PHONY: apk
apk:
	packaging/android/build.sh $(version) dist

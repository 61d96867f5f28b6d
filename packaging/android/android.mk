# "make apk" writes the Android app to dist/. See docs/use/android.md.
.PHONY: apk
apk:
	packaging/android/build.sh $(version) dist

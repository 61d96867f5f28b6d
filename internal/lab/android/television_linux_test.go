package android

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

func TestTheAPKSuitsATelevision(t *testing.T) {
	apk := os.Getenv(apkVariable)
	if apk == "" {
		t.Skip("needs " + apkVariable)
	}
	bedtest.Need(t, "aapt2")
	dump := func(args ...string) string {
		return string(testkit.Must(exec.Command("aapt2", append(append([]string{"dump"}, args...), apk)...).Output()))
	}
	badging := dump("badging")
	for _, want := range []string{
		"\nlaunchable-activity: name='example.larchway.MainActivity'", "\nleanback-launchable-activity: name='example.larchway.MainActivity'",
		"banner='res/drawable/banner.xml'", "not-required: name='android.hardware.touchscreen'", "not-required: name='android.software.leanback'",
	} {
		if !strings.Contains(badging, want) {
			t.Errorf("the APK lacks %q:\n%s", want, badging)
		}
	}
	if strings.Contains(badging, " uses-feature: ") {
		t.Errorf("the APK needs a feature, which a television may lack:\n%s", badging)
	}

	// A remote's up and down keys reach every control if all are of kinds that take the focus, and stand in one column.
	layout := dump("xmltree", "--file", "res/layout/screen.xml")
	kinds := strings.Join(regexp.MustCompile(`E: \w+`).FindAllString(layout, -1), " ")
	column := regexp.MustCompile(`^E: FrameLayout E: ScrollView E: LinearLayout( E: (TextView|Button|Switch|EditText))+$`)
	if !column.MatchString(kinds) || strings.Contains(layout, ":focusable") {
		t.Errorf("the screen is not one column of ordinary controls:\n%s", layout)
	}
}

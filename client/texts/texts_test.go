package texts

import (
	"maps"
	"regexp"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
)

func TestEveryLanguageHasEveryTextWithItsArguments(t *testing.T) {
	argument, english := regexp.MustCompile(`\{\d\}`), Languages()[0]
	arguments := func(text string) []string { return slices.Sorted(slices.Values(argument.FindAllString(text, -1))) }
	for _, l := range Languages() {
		for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(l.Texts)), maps.Keys(english.Texts)) {
			if got, want := l.Texts[key], english.Texts[key]; got == "" || want == "" || !slices.Equal(arguments(got), arguments(want)) {
				t.Errorf("%s is %q in %s, and %q in English", key, got, l.Tag, want)
			}
		}
	}
}

func TestMatch(t *testing.T) {
	for preferred, want := range map[string]string{
		"": "en", "de": "en", "fa-IR": "fa", "ru_RU.UTF-8": "ru", "RU": "ru", "far": "en", "zh-Hans-CN": "zh", "zh_CN.GB18030": "zh",
		"uk, ru;q=0.9,en;q=0.8": "ru", "en-US,fa;q=0.5": "en", ",;*": "en",
	} {
		if got := Match(preferred).Tag; got != want {
			t.Errorf("%q gives %s, want %s", preferred, got, want)
		}
	}
}

func TestDescribe(t *testing.T) {
	now := time.Unix(1e9, 0)
	st := report.Status{Time: now, State: report.Connected, Warning: "The account expires at noon.", Allowance: report.Allowance{
		QuotaBytes: 50e9, LeftBytes: 12_340e6, Expires: now.Add(36 * time.Hour),
	}}
	for tag, want := range map[string]Summary{
		"en": {"Connected", "The tunnel is working.", st.Warning, "Data left: 12.3 GB of 50 GB", "Days left: 1.5"},
		"zh": {"已连接", "隧道工作正常。", "你的账户即将到期。", "剩余流量: 12.3 GB（共 50 GB）", "剩余天数: 1.5"},
		"ru": {"Подключено", "Туннель работает.", "Срок действия аккаунта скоро истечёт.", "Осталось трафика: 12,3 ГБ из 50 ГБ", "Осталось дней: 1,5"},
	} {
		if got := Match(tag).Describe(st); got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
	if got := Match("fa").number(12.34); got != "۱۲٫۳" {
		t.Errorf("12.34 is %q in Persian", got)
	}
	if got := Match("fa").Describe(report.Status{Warning: "a firewall"}); got.Warning != "a firewall" || got.Headline != Match("fa").Texts["state_off"] {
		t.Errorf("a client that is off, with a warning that has no translation: %+v", got)
	}
}

package status

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

func TestPageInChinese(t *testing.T) {
	testkit.Slow(t)
	requireAll(t, browse(t, "zh-CN"), `<html lang="zh" dir="ltr">`, ">没有网络</h1>", "语言模型")
}

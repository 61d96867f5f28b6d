package main

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
)

// version is set by "make dist". Other builds use what Go recorded of the checkout.
var version string

// Cobra's own --version is for the root alone, and rewording it would link in text/template.
func init() {
	root.PersistentFlags().BoolFunc("version", "print the version", func(string) error {
		fmt.Println("larchway", versionText())
		os.Exit(0)
		return nil
	})
}

func release() string {
	var recorded string
	if info, ok := debug.ReadBuildInfo(); ok {
		recorded = info.Main.Version
	}
	return cmp.Or(version, recorded, "unknown")
}

func versionText() string {
	return fmt.Sprintf("%s (%s, %s/%s)", release(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// version is set by "make dist". Other builds use what Go recorded of the checkout.
var version string

// setVersion gives cmd and every command beneath it a --version flag. It keeps
// cobra's wording, since a template of our own would link in text/template.
func setVersion(cmd *cobra.Command) {
	cmd.Version = versionText()
	cmd.Flags().Bool("version", false, "print the version") // cobra's own would take -v too
	for _, sub := range cmd.Commands() {
		setVersion(sub)
	}
}

func versionText() string {
	var recorded string
	if info, ok := debug.ReadBuildInfo(); ok {
		recorded = info.Main.Version
	}
	return fmt.Sprintf("%s (%s, %s/%s)", cmp.Or(version, recorded, "unknown"), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

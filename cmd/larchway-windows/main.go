//go:build windows

// Larchway-windows is the Windows app: an icon beside the clock, with the status page for its window.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/windows"

	"larchway.example/larchway/client/texts"
	"larchway.example/larchway/internal/front/core"
	"larchway.example/larchway/internal/front/daemon"
	"larchway.example/larchway/internal/front/desktop"
)

// patience is for another copy of the app that is starting or quitting.
const patience = 30 * time.Second

func main() {
	flags := flag.NewFlagSet("", flag.ContinueOnError)
	background := flags.Bool("background", false, "do not open the status page")
	quit := flags.Bool("quit", false, "end the running app, and put the system's proxy back")
	setFor := flags.String("set-policies", "", "for the installer: keep this user's calls inside the proxy")
	removeFor := flags.String("remove-policies", "", "for the uninstaller: undo --set-policies")
	err := flags.Parse(os.Args[1:])
	if err == nil && flags.NArg() > 0 {
		err = errors.New("it takes only --background or --quit; paste a link into its page")
	}
	switch {
	case err != nil:
	case *setFor != "":
		err = changePolicies(*setFor, desktop.SetCallPolicies)
	case *removeFor != "":
		err = changePolicies(*removeFor, desktop.RemoveCallPolicies)
	default:
		err = run(*background, *quit)
	}
	if err != nil {
		if !*quit && *setFor == "" && *removeFor == "" { // the installer says it
			complain(texts.Match(desktop.Windows{}.Languages()...), "desktop_cannot_start", err)
		}
		os.Exit(1)
	}
}

func changePolicies(user string, change func(desktop.Policies) error) error {
	policies, err := desktop.PoliciesOf(user)
	if err != nil {
		return err
	}
	return change(policies)
}

func run(background, quit bool) error {
	dir, err := daemon.StateDir("")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if quit {
		return desktop.Quit(ctx, dir, desktop.Windows{})
	}
	core.TuneRuntime()
	app, instance, err := desktop.Open(ctx, dir, desktop.Windows{})
	if err != nil {
		return err
	}
	if app != nil {
		return runTray(app, background)
	}
	if background {
		return nil
	}
	return openPage(instance)
}

func openPage(i desktop.Instance) error {
	if err := windows.ShellExecute(0, nil, windows.StringToUTF16Ptr(i.Page()), nil, nil, windows.SW_SHOWNORMAL); err != nil {
		return fmt.Errorf("no browser opened %s: %w", i.Page(), err)
	}
	return nil
}

// complain shows an error, since there is no terminal to print it on.
func complain(l *texts.Language, key string, err error) {
	style := uint32(windows.MB_ICONERROR | windows.MB_SETFOREGROUND)
	if l.RTL {
		style |= windows.MB_RIGHT | windows.MB_RTLREADING
	}
	_, _ = windows.MessageBox(0, windows.StringToUTF16Ptr(fmt.Sprintf("%s\n\n%v", l.Text(key), err)), windows.StringToUTF16Ptr("Larchway"), style)
}

package client

import (
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
)

const modulePath = "larchway.example/larchway"

// release is what the Client tells exits of itself, for an operator who helps its user: the version that Go has recorded, and the system.
var release = sync.OnceValue(func() string {
	version := "unknown"
	if info, ok := debug.ReadBuildInfo(); ok {
		modules := append([]*debug.Module{&info.Main}, info.Deps...)
		if i := slices.IndexFunc(modules, func(m *debug.Module) bool { return m.Path == modulePath }); i >= 0 && modules[i].Version != "" {
			version = modules[i].Version
		}
	}
	return version + " " + runtime.GOOS
})

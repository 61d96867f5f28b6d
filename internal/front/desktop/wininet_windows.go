package desktop

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/windows"
)

// The proxy is set through WinINet. The registry's ProxyServer and ProxyEnable say nothing
// of automatic detection, which outranks them, nor of PPPoE and VPN connections.
var (
	wininet        = windows.NewLazySystemDLL("wininet.dll")
	queryOption    = wininet.NewProc("InternetQueryOptionW")
	setOption      = wininet.NewProc("InternetSetOptionW")
	rasEnumEntries = windows.NewLazySystemDLL("rasapi32.dll").NewProc("RasEnumEntriesW")
	globalFree     = windows.NewLazySystemDLL("kernel32.dll").NewProc("GlobalFree")
	regFlushKey    = windows.NewLazySystemDLL("advapi32.dll").NewProc("RegFlushKey")
)

// From wininet.h and raserror.h.
const (
	optionRefresh         = 37
	optionSettingsChanged = 39
	optionPerConnection   = 75

	perConnFlags   = 1
	perConnServer  = 2
	perConnBypass  = 3
	perConnScript  = 4
	perConnFlagsUI = 10 // as the user set them; perConnFlags may omit a detection that has found nothing

	rasBufferTooSmall = 603
)

// options is an array of four INTERNET_PER_CONN_OPTIONW. Each is a number and a union, of 16 bytes on 64-bit Windows.
type options struct {
	flagsOption uint32
	flags       uint64 // in its lower half
	texts       [3]struct {
		option uint32
		text   *uint16
	}
}

// optionList is INTERNET_PER_CONN_OPTION_LISTW.
type optionList struct {
	size           uint32
	connection     *uint16
	count, culprit uint32
	options        *options
}

// rasEntryName is RASENTRYNAMEW.
type rasEntryName struct {
	size  uint32
	name  [257]uint16
	flags uint32
	book  [windows.MAX_PATH + 1]uint16
}

func newOptionList(connection string, flagsOption uint32) *optionList {
	list := &optionList{size: uint32(unsafe.Sizeof(optionList{})), count: 4, options: &options{flagsOption: flagsOption}}
	for i, option := range []uint32{perConnServer, perConnBypass, perConnScript} {
		list.options.texts[i].option = option
	}
	if connection != "" {
		list.connection = windows.StringToUTF16Ptr(connection)
	}
	return list
}

// Proxies implements System. The empty name stands for Ethernet, Wi-Fi and mobile data.
func (Windows) Proxies() (map[string]Proxy, error) {
	proxies := map[string]Proxy{}
	for _, connection := range append(dialledConnections(), "") {
		p, err := queryProxy(connection, perConnFlagsUI)
		if err != nil { // as Microsoft's manual prescribes; Wine knows only the older option
			p, err = queryProxy(connection, perConnFlags)
		}
		if err != nil {
			return nil, fmt.Errorf("reading it for the connection %q: %w", connection, err)
		}
		proxies[connection] = p
	}
	return proxies, nil
}

func queryProxy(connection string, flagsOption uint32) (Proxy, error) {
	list := newOptionList(connection, flagsOption)
	size := list.size
	ok, _, err := queryOption.Call(0, optionPerConnection, uintptr(unsafe.Pointer(list)), uintptr(unsafe.Pointer(&size)))
	p := Proxy{Flags: uint32(list.options.flags)}
	for i, field := range []*string{&p.Server, &p.Bypass, &p.Script} {
		*field = windows.UTF16PtrToString(list.options.texts[i].text)
		_, _, _ = globalFree.Call(uintptr(unsafe.Pointer(list.options.texts[i].text)))
	}
	if ok == 0 {
		return Proxy{}, err
	}
	return p, nil
}

// SetProxy implements System.
func (Windows) SetProxy(connection string, p Proxy) (err error) {
	list := newOptionList(connection, perConnFlags)
	list.options.flags = uint64(p.Flags)
	for i, field := range []string{p.Server, p.Bypass, p.Script} {
		list.options.texts[i].text, err = windows.UTF16PtrFromString(field)
		if err != nil {
			return err
		}
	}
	if ok, _, err := setOption.Call(0, optionPerConnection, uintptr(unsafe.Pointer(list)), uintptr(list.size)); ok == 0 {
		return fmt.Errorf("changing it for the connection %q: %w", connection, err)
	}
	_, _, _ = setOption.Call(0, optionSettingsChanged, 0, 0) // these two only tell running programs
	_, _, _ = setOption.Call(0, optionRefresh, 0, 0)
	// The caller may now delete its only record of the setting.
	if code, _, _ := regFlushKey.Call(uintptr(windows.HKEY_CURRENT_USER)); code != 0 {
		return windows.Errno(code)
	}
	return nil
}

// dialledConnections returns the names of the PPPoE, modem and VPN connections.
// A machine whose service for them is turned off has none.
func dialledConnections() (names []string) {
	const each = uint32(unsafe.Sizeof(rasEntryName{}))
	for size := each; ; {
		entries := make([]rasEntryName, size/each+1)
		entries[0].size, size = each, uint32(len(entries))*each
		var count uint32
		code, _, _ := rasEnumEntries.Call(0, 0, uintptr(unsafe.Pointer(&entries[0])), uintptr(unsafe.Pointer(&size)), uintptr(unsafe.Pointer(&count)))
		if code == rasBufferTooSmall {
			continue
		}
		for i := 0; code == 0 && i < int(count); i++ {
			names = append(names, windows.UTF16ToString(entries[i].name[:]))
		}
		return names
	}
}

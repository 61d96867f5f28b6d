package desktop

import (
	"fmt"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
)

// registryPolicies is the path of a user's policies under HKEY_USERS.
type registryPolicies string

// PoliciesOf takes a user's name, as DOMAIN\NAME, since an elevated program may run as another user.
func PoliciesOf(user string) (Policies, error) {
	sid, _, _, err := windows.LookupSID("", user)
	if err != nil {
		return nil, fmt.Errorf("the user %q: %w", user, err)
	}
	return registryPolicies(sid.String() + `\Software\Policies\`), nil
}

func (r registryPolicies) Get(p Policy) (string, error) {
	key, err := registry.OpenKey(registry.USERS, string(r)+p.Key, registry.QUERY_VALUE)
	if err != nil {
		return "", err
	}
	defer key.Close()
	value, _, err := key.GetStringValue(p.Name)
	return value, err
}

func (r registryPolicies) Set(p Policy, value string) error {
	key, _, err := registry.CreateKey(registry.USERS, string(r)+p.Key, registry.SET_VALUE)
	if err != nil {
		return err
	}
	defer key.Close()
	return key.SetStringValue(p.Name, value)
}

func (r registryPolicies) Remove(p Policy) error {
	key, err := registry.OpenKey(registry.USERS, string(r)+p.Key, registry.SET_VALUE)
	if err != nil {
		return err
	}
	defer key.Close()
	return key.DeleteValue(p.Name)
}

package desktop

import "golang.org/x/sys/windows/registry"

const policiesKey = `Software\Policies\`

// Policy implements System.
func (Windows) Policy(p Policy) (string, error) {
	key, err := registry.OpenKey(registry.CURRENT_USER, policiesKey+p.Key, registry.QUERY_VALUE)
	if err != nil {
		return "", err
	}
	defer key.Close()
	value, _, err := key.GetStringValue(p.Name)
	return value, err
}

// SetPolicy implements System.
func (Windows) SetPolicy(p Policy, value string) error {
	key, _, err := registry.CreateKey(registry.CURRENT_USER, policiesKey+p.Key, registry.SET_VALUE)
	if err != nil {
		return err
	}
	defer key.Close()
	return key.SetStringValue(p.Name, value)
}

// RemovePolicy implements System.
func (Windows) RemovePolicy(p Policy) error {
	key, err := registry.OpenKey(registry.CURRENT_USER, policiesKey+p.Key, registry.SET_VALUE)
	if err != nil {
		return err
	}
	defer key.Close()
	return key.DeleteValue(p.Name)
}

package fleet

import "encoding/json"

// UnmarshalJSON also reads an entry that was stored with TLSOnly in place of its endpoints.
func (r *Relay) UnmarshalJSON(p []byte) error {
	type fields Relay // without this method
	stored := struct {
		*fields
		TLSOnly bool
	}{fields: (*fields)(r)}
	if err := json.Unmarshal(p, &stored); err != nil {
		return err
	}
	if stored.TLSOnly {
		r.Endpoints = proxiedEndpoints
	}
	return nil
}

// UnmarshalJSON reads the tag too, which the method of the embedded Relay would drop.
func (a *CellAddress) UnmarshalJSON(p []byte) error {
	if err := json.Unmarshal(p, &a.Relay); err != nil {
		return err
	}
	return json.Unmarshal(p, &struct{ Tag *CellTag }{&a.Tag})
}

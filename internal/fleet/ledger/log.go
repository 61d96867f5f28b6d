package ledger

import (
	"encoding/base64"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
)

// Signed returns records as they travel.
func Signed(records []*fleet.Record) [][]byte {
	signed := make([][]byte, len(records))
	for i, r := range records {
		signed[i] = r.Signed
	}
	return signed
}

// LogEntries returns records as entries of a statefile.Log.
func LogEntries(records []*fleet.Record) [][]byte {
	entries := make([][]byte, len(records))
	for i, r := range records {
		entries[i] = base64.StdEncoding.AppendEncode(nil, r.Signed)
	}
	return entries
}

// ReadLog reads a log of LogEntries without checking signatures. With an error
// it returns the records before the fault.
func ReadLog(log statefile.Log) (records []*fleet.Record, err error) {
	err = log.Read(func(entry []byte) error {
		signed, err := base64.StdEncoding.AppendDecode(nil, entry)
		if err != nil {
			return statefile.ErrDamaged
		}
		r, err := fleet.ParseRecord(signed)
		if err != nil {
			return statefile.ErrDamaged
		}
		records = append(records, r)
		return nil
	})
	return records, err
}

package hop

import (
	"strings"
	"testing"
)

func TestAShortAddressIsRefusedWithItsCause(t *testing.T) {
	err := CheckInvite("https://192.0.2.1:31132/rqqbq5ndxikfoswhnqe56uczqlfai6ekgyg3sdgdbi")
	if err == nil || !strings.Contains(err.Error(), "short address") {
		t.Errorf("it says: %v", err)
	}
}

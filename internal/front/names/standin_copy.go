package names

import (
	"fmt"
	"os"
	"reflect"
)

// A folder that was put back from a copy skips the blocks that runs since then may have drawn on.
const skippedBlocks, stirredAfterSkip = 160, 62

// folderIdentity returns what a copy of a folder does not share with it, or "" if the system does not tell.
func folderIdentity(dir string) string {
	info, err := os.Stat(dir)
	if err != nil {
		return ""
	}
	if inode := reflect.ValueOf(info.Sys()).Elem().FieldByName("Ino"); inode.IsValid() {
		return fmt.Sprint(inode)
	}
	return ""
}

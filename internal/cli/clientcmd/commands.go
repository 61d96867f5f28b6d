// Package clientcmd has the commands that run and control a client.
package clientcmd

import (
	"strings"

	"github.com/spf13/cobra"
)

// AddTo gives a program the client's commands, whose help then calls it by its name.
func AddTo(root *cobra.Command) {
	rename := strings.NewReplacer("larchway ", root.Name()+" ")
	for _, cmd := range []*cobra.Command{clientCommand(), gatewayCommand(), hopCommand(), statusCommand(), connectCommand(), relinkCommand(), killSwitchCommand(), tcpHelperCommand()} {
		for _, c := range append(cmd.Commands(), cmd) {
			c.Long, c.Example = rename.Replace(c.Long), rename.Replace(c.Example)
		}
		root.AddCommand(cmd)
	}
}

package clientcmd

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/cli"
	"larchway.example/larchway/internal/front/daemon"
	"larchway.example/larchway/internal/front/gateway"
)

func gatewayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "gateway",
		Short: "Serve devices that have only a WireGuard app",
		Long: `Run a client on a home router or a domestic server, and let phones, computers and
televisions use its session through their own WireGuard apps.`,
		Example: `  larchway gateway add --name phone --address 192.168.1.1:51820 --qr > phone.conf
  larchway gateway run --invite-file invite`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(gatewayRunCommand(), gatewayAddCommand(), gatewayListCommand(), gatewayRemoveCommand())
	return cmd
}

func gatewayRunCommand() *cobra.Command {
	var f clientFlags
	var listen string
	cmd := &cobra.Command{
		Use:   "run [LINK]",
		Short: "Go online with an invite link, and serve the devices",
		Long: `Start a session, and carry the traffic of the devices that "gateway add" has listed. It needs
no root. The invite is given as for "larchway client", and "larchway status" shows the session.`,
		Example: "  larchway gateway run --invite-file invite --direct-file domestic.txt",
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			f.WireGuard, err = daemon.ParseLocal(listen)
			if err != nil {
				return fmt.Errorf("--wireguard: %w", err)
			}
			if f.WireGuard.Port() == 0 {
				return errors.New("--wireguard: devices need a fixed port, and 0 is none")
			}
			return f.readAndRun(cmd, args)
		},
	}
	f.addSessionFlags(cmd)
	cmd.Flags().StringVar(&listen, "wireguard", "0.0.0.0:51820", "the UDP `ADDRESS` on which to serve devices")
	cmd.Flags().BoolVar(&f.HTTP3, "http3", false, "let browsers use HTTP/3, which is much slower through the tunnel than TCP")
	return cmd
}

func gatewayAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add",
		Short: "List a new device, and print its file for a WireGuard app",
		Long: `Print a device's file, which holds its secret key. The gateway keeps no copy, so if the
file is lost, remove the device and add it again. A running gateway needs no restart.`,
		Example: "  larchway gateway add --name phone --address 192.168.1.1:51820 --qr > phone.conf",
		Args:    cobra.NoArgs,
	}
	state, name := addDeviceFlags(cmd)
	address := cmd.Flags().String("address", "", "the `HOST:PORT` at which the device reaches this machine (default: the last device's)")
	draw := cli.QRFlags(cmd, "file")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		dir, err := daemon.StateDir(*state)
		if err != nil {
			return err
		}
		var file string
		err = gateway.Change(cmd.Context(), dir, func(r *gateway.Registry) (err error) {
			file, err = r.Add(*name, *address, time.Now())
			return err
		})
		if err != nil {
			return err
		}
		if _, err := io.WriteString(cmd.OutOrStdout(), file); err != nil {
			return fmt.Errorf("the device is listed, but its file was not written, so remove it and add it again: %w", err)
		}
		return draw(file)
	}
	return cmd
}

func gatewayListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the devices, with tabs between the columns",
		Args:  cobra.NoArgs,
	}
	state := cmd.Flags().String("state", "", stateUsage)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		_, registry, err := openRegistry(*state)
		if err != nil {
			return err
		}
		table := []byte("NAME\tADDRESS\tADDED\n")
		for _, d := range registry.Devices {
			table = fmt.Appendf(table, "%s\t%v\t%s\n", d.Name, d.Number.IPv4(), d.Added.Format(time.DateOnly))
		}
		_, err = cmd.OutOrStdout().Write(table)
		return err
	}
	return cmd
}

func gatewayRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "remove",
		Short:   "Take a device off the list",
		Long:    "Take a device off the list. A running gateway resets its connections within a few seconds.",
		Example: "  larchway gateway remove --name phone",
		Args:    cobra.NoArgs,
	}
	state, name := addDeviceFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		dir, _, err := openRegistry(*state)
		if err != nil {
			return err
		}
		return gateway.Change(cmd.Context(), dir, func(r *gateway.Registry) error { return r.Remove(*name) })
	}
	return cmd
}

func addDeviceFlags(cmd *cobra.Command) (state, name *string) {
	state = cmd.Flags().String("state", "", stateUsage)
	name = cmd.Flags().String("name", "", "the device's `NAME`")
	_ = cmd.MarkFlagRequired("name") // it fails only for an unknown flag
	return state, name
}

// openRegistry reads the devices of a gateway that must exist.
func openRegistry(state string) (dir string, registry *gateway.Registry, err error) {
	if dir, err = daemon.StateDir(state); err != nil {
		return "", nil, err
	}
	registry, err = gateway.Load(dir)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s holds no gateway; add a device first, or give the gateway's --state", dir)
	}
	return dir, registry, err
}

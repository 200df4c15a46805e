// Command passvpn-spacecraft has only what runs on board: the subcommands spacecraft and modem of passvpn.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/node/modem"
	"github.com/kovarra-orbital/passvpn/internal/spacecraft"
)

const usage = "Usage: passvpn-spacecraft [spacecraft|modem] --config FILE\n       passvpn-spacecraft version"

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)   // A second signal ends the process at once.
	signal.Ignore(syscall.SIGPIPE) // The reader of the log may have gone.
	var command spacecraft.Command
	command.AddFlags(flag.StringVar)
	flag.Usage = func() { fmt.Fprintln(os.Stderr, usage) }
	flag.Parse()
	subcommand := cmp.Or(flag.Arg(0), "spacecraft")
	_ = flag.CommandLine.Parse(flag.Args()[min(flag.NArg(), 1):]) // It exits after an error.
	var err error
	switch hasConfig := command.ConfigPath != "" && flag.NArg() == 0; {
	case subcommand == "version":
		fmt.Println("passvpn-spacecraft", fleet.GetSoftwareVersion(), runtime.Version(), runtime.GOOS+"/"+runtime.GOARCH)
	case subcommand == "spacecraft" && hasConfig:
		err = command.Run(ctx)
	case subcommand == "modem" && hasConfig:
		err = runModem(ctx, command.ConfigPath)
	default:
		flag.Usage()
		os.Exit(2)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "passvpn-spacecraft:", err)
		os.Exit(1)
	}
}

func runModem(ctx context.Context, configPath string) error {
	var config modem.Config
	if err := cmp.Or(node.LoadConfig(configPath, &config), os.Chdir(filepath.Dir(configPath))); err != nil {
		return err
	}
	return modem.Run(ctx, config)
}

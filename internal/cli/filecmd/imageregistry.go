package filecmd

import (
	"hash/crc32"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/oci/login"
)

func NewImageRegistryCommand() *cobra.Command {
	infoCommand := session.NewReportCommand("info", "Show the registry's address; with --json, also its CA and your password", func(s *session.Session) error {
		info, err := getRegistryInfo(s)
		if err != nil {
			return err
		}
		return s.PrintResult(info, func(output *session.Table) {
			output.AddRow("Address", info.Address)
			output.AddRow("All gateways", strings.Join(info.Addresses, " "))
			output.AddRow("User name", info.Username)
			output.AddRow("Password", "the token of your profile")
		})
	})
	loginCommand := session.NewReportCommand("login", "Configure docker, podman, skopeo, crane and oras for the registry", func(s *session.Session) error {
		info, err := getRegistryInfo(s)
		if err != nil {
			return err
		}
		result, err := login.WriteConfiguration(s.Context, info)
		if err != nil {
			return err
		}
		return s.PrintResult(result, func(output *session.Table) {
			output.AddRow("Address", result.Address)
			output.AddRow("Credential", strings.Join(result.AuthFiles, " "))
			output.AddRow("For crane and oras", "export SSL_CERT_DIR="+result.CADirectory)
			output.AddRow("For dockerd as root", "sudo cp -r "+result.DockerCADirectory+" /etc/docker/")
		})
	})
	return session.NewParentCommand("registry", "Use the gateways' registry for container images", infoCommand, loginCommand)
}

func getRegistryInfo(s *session.Session) (login.Info, error) {
	info := login.Info{CACertificate: s.Profile.CACertificate, Username: "passvpn", Password: s.Profile.Token}
	// The address is part of an image's name, so it stays the same for a profile while that gateway is healthy.
	identity := s.Profile.Token
	if s.Profile.Login != nil { // Each sign-in replaces the token.
		identity = s.Profile.Login.Customer
	}
	s.Client.PreferGateway(int(crc32.ChecksumIEEE([]byte(identity)) % uint32(len(s.Profile.Gateways))))
	if err := s.Client.CheckToken(s.Context); err != nil {
		return info, err
	}
	selected, err := s.Client.SelectGateway(s.Context)
	if err != nil {
		return info, err
	}
	for _, gateway := range s.Client.GetGateways() {
		address, err := url.Parse(gateway.APIURL)
		if err != nil {
			return info, err
		}
		info.Addresses = append(info.Addresses, strings.TrimSuffix(address.Host, ":443"))
	}
	info.Address = info.Addresses[selected]
	return info, nil
}

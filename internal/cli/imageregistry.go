package cli

import (
	"hash/crc32"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/internal/oci/login"
)

func newImageRegistryCommand() *cobra.Command {
	infoCommand := newReportCommand("info", "Show the registry's address; with --json, also its CA and your password", func(s *session) error {
		info, err := s.getRegistryInfo()
		if err != nil {
			return err
		}
		return s.printResult(info, func(output *table) {
			output.addRow("Address", info.Address)
			output.addRow("All gateways", strings.Join(info.Addresses, " "))
			output.addRow("User name", info.Username)
			output.addRow("Password", "the token of your profile")
		})
	})
	loginCommand := newReportCommand("login", "Configure docker, podman, skopeo, crane and oras for the registry", func(s *session) error {
		info, err := s.getRegistryInfo()
		if err != nil {
			return err
		}
		result, err := login.WriteConfiguration(s.ctx, info)
		if err != nil {
			return err
		}
		return s.printResult(result, func(output *table) {
			output.addRow("Address", result.Address)
			output.addRow("Credential", strings.Join(result.AuthFiles, " "))
			output.addRow("For crane and oras", "export SSL_CERT_DIR="+result.CADirectory)
			output.addRow("For dockerd as root", "sudo cp -r "+result.DockerCADirectory+" /etc/docker/")
		})
	})
	return newParentCommand("registry", "Use the gateways' registry for container images", infoCommand, loginCommand)
}

func (s *session) getRegistryInfo() (login.Info, error) {
	info := login.Info{CACertificate: s.profile.CACertificate, Username: "passvpn", Password: s.profile.Token}
	// The address is part of an image's name, so it stays the same for a profile while that gateway is healthy.
	s.client.PreferGateway(int(crc32.ChecksumIEEE([]byte(s.profile.Token)) % uint32(len(s.profile.Gateways))))
	if err := s.client.CheckToken(s.ctx); err != nil {
		return info, err
	}
	selected, err := s.client.SelectGateway(s.ctx)
	if err != nil {
		return info, err
	}
	for _, gateway := range s.client.GetGateways() {
		address, err := url.Parse(gateway.APIURL)
		if err != nil {
			return info, err
		}
		info.Addresses = append(info.Addresses, strings.TrimSuffix(address.Host, ":443"))
	}
	info.Address = info.Addresses[selected]
	return info, nil
}

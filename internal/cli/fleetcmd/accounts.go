package fleetcmd

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/pki"
)

func newFleetEngineerCommand() *cobra.Command {
	engineers := collection[api.Engineer]{
		noun: "engineer", name: "engineers", listRecords: func(registry api.Fleet) []api.Engineer { return registry.Engineers },
		header: []any{"NAME", "CUSTOMER", "ROLE", "ACCESS", "GROUPS"},
		buildRow: func(engineer api.Engineer) []any {
			return []any{engineer.Name, engineer.Customer, engineer.Role, session.SelectText(engineer.IsRestricted, "restricted", "full"), strings.Join(engineer.Groups, ",")}
		},
	}
	var request api.Engineer
	add := engineers.newChangeCommand("add NAME [CUSTOMER]", "Register an account", func(s *session.Session) (api.Engineer, error) {
		request.Name, request.Customer = s.Arguments[0], s.GetArgument(1)
		return s.Client.AddEngineer(s.Context, request)
	})
	add.Flags().StringVar(&request.Role, "role", "engineer", "engineer, administrator or operator")
	add.Flags().BoolVar(&request.IsRestricted, "restricted", false, "allow the account nothing until it has a grant")
	unrestrict := engineers.newChangeCommand("unrestrict NAME", "Remove an account's grants, and give it the full access of its role", func(s *session.Session) (api.Engineer, error) {
		return s.Client.ClearRestriction(s.Context, s.Arguments[0])
	})
	return engineers.newCommand(add, unrestrict, newRemoveEngineerCommand())
}

func newFleetDeviceCommand() *cobra.Command {
	devices := collection[api.Device]{
		noun: "device", name: "devices", listRecords: func(registry api.Fleet) []api.Device { return registry.Devices },
		header: []any{"ID", "NAME", "ENGINEER", "ADDRESS", "STATE", "EXPIRES"},
		buildRow: func(device api.Device) []any {
			return []any{device.ID, device.Name, device.Engineer, device.Address, session.SelectText(device.IsRevoked, "revoked", "active"), device.ExpiresAt}
		},
	}
	return devices.newCommand(
		devices.newChangeCommand("add NAME ENGINEER PROFILE_FILE", "Register a device, and write its key and token to a new profile", addDevice),
		newInviteCommand(), newRevokeDeviceCommand(), newRetireDeviceCommand())
}

func addDevice(s *session.Session) (device api.Device, err error) {
	name, engineer, key := s.Arguments[0], s.Arguments[1], pki.GeneratePrivateKey()
	err = createProfile(s.Arguments[2], func() (profile api.Profile, err error) {
		if err := refreshGatewayKey(s); err != nil {
			return profile, err
		}
		device, err = s.Client.AddDevice(s.Context, api.Device{Name: name, Engineer: engineer, PublicKey: pki.DerivePublicKey(key).String()})
		if err != nil {
			return profile, err
		}
		token, err := s.Client.AddToken(s.Context, api.Token{Name: name, Engineer: engineer, DeviceID: device.ID})
		if err != nil {
			return profile, fmt.Errorf("device %d is registered without a token, so revoke it: %w", device.ID, err)
		}
		profile = buildPublicProfile(s)
		profile.Token, profile.DevicePrivateKey, profile.DeviceAddress = token.Secret, key.String(), device.Address
		return profile, nil
	})
	return device, err
}

func newFleetTokenCommand() *cobra.Command {
	tokens := collection[api.Token]{
		noun: "token", name: "tokens", listRecords: func(registry api.Fleet) []api.Token { return registry.Tokens },
		header: []any{"ID", "NAME", "ENGINEER", "DEVICE", "EXPIRES"},
		buildRow: func(token api.Token) []any {
			return []any{token.ID, token.Name, token.Engineer, session.SelectText(token.DeviceID != 0, fmt.Sprint(token.DeviceID), ""), token.ExpiresAt}
		},
	}
	var request api.Token
	var lifetime session.DurationValue
	add := session.NewReportCommand("add NAME ENGINEER", "Create an API token, and print its secret", func(s *session.Session) error {
		request.Name, request.Engineer = s.Arguments[0], s.Arguments[1]
		if lifetime.Duration != 0 {
			request.ExpiresAt = time.Now().Add(lifetime.Duration)
		}
		token, err := s.Client.AddToken(s.Context, request)
		if err != nil {
			return err
		}
		return s.PrintResult(token, func(output *session.Table) { output.AddRow(token.Secret) })
	})
	add.Flags().Uint32Var(&request.DeviceID, "device", 0, "`ID` of the device that the token's streams come from; without one it cannot send")
	add.Flags().Var(&lifetime, "lifetime", "how long the token is valid (default: 90d, renewed by use)")
	return tokens.newCommand(add, tokens.newRemoveCommand("revoke ID", "Revoke a token"))
}

package fleetcmd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/pki"
)

// createProfile creates the file before it calls build, so that a bad path changes nothing in the cluster.
func createProfile(path string, build func() (api.Profile, error)) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_ = file.Close()
	profile, err := build()
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return deploy.WriteJSONFile(path, profile)
}

// buildPublicProfile returns the session's profile without its credentials.
func buildPublicProfile(s *session.Session) api.Profile {
	return api.Profile{
		Version: api.ProfileVersion, Gateways: s.Profile.Gateways, CACertificate: s.Profile.CACertificate,
		GatewayPublicKey: s.Profile.GatewayPublicKey, FloatingEndpoint: s.Profile.FloatingEndpoint, Prefixes: s.Profile.Prefixes,
	}
}

func newInviteCommand() *cobra.Command {
	var lifetime session.DurationValue
	command := session.NewClientCommand("invite NAME ENGINEER INVITATION_FILE", "Write a single-use invitation for passvpn join", func(s *session.Session) error {
		request := api.Token{Name: s.Arguments[0], Engineer: s.Arguments[1], IsInvitation: true}
		if lifetime.Duration != 0 {
			request.ExpiresAt = time.Now().Add(lifetime.Duration)
		}
		return createProfile(s.Arguments[2], func() (api.Profile, error) {
			if err := refreshGatewayKey(s); err != nil {
				return api.Profile{}, err
			}
			token, err := s.Client.AddToken(s.Context, request)
			if err == nil {
				s.PrintNotice("the invitation expires at %s", token.ExpiresAt.Format(time.RFC3339))
			}
			invitation := buildPublicProfile(s)
			invitation.Token = token.Secret
			return invitation, err
		})
	})
	command.Flags().Var(&lifetime, "lifetime", "how long the invitation is valid (default 3d)")
	return command
}

func NewJoinCommand() *cobra.Command {
	command := &cobra.Command{Use: "join INVITATION_FILE PROFILE_FILE", Short: "Make this device's keys, register it, and write its profile", Args: cobra.ExactArgs(2)}
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		invitation, err := api.LoadProfile(arguments[0])
		if err != nil {
			return err
		}
		connection, err := client.New(invitation)
		if err != nil {
			return err
		}
		defer connection.Close()
		profile, key, secret := *invitation, pki.GeneratePrivateKey(), api.GenerateToken()
		err = createProfile(arguments[1], func() (api.Profile, error) {
			device, err := connection.EnrollDevice(command.Context(), api.Enrollment{
				Invitation: invitation.Token, PublicKey: pki.DerivePublicKey(key).String(), TokenHash: api.HashToken(secret),
			})
			if err == nil {
				fmt.Fprintf(session.GuardBlockedWrites(command.Context(), command.OutOrStdout()), "Registered device %d at %s.\n", device.ID, device.Address)
			}
			profile.Token, profile.DevicePrivateKey, profile.DeviceAddress = secret, key.String(), device.Address
			return profile, err
		})
		if err != nil {
			return err
		}
		return refreshNewProfile(command.Context(), &profile, arguments[1])
	}
	return command
}

// refreshNewProfile follows the first write of a profile whose gateways are from an invitation or a login file.
func refreshNewProfile(ctx context.Context, profile *api.Profile, path string) error {
	connection, err := client.New(profile)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := refreshProfile(&session.Session{Context: ctx, Client: connection, Profile: profile, ProfilePath: path}); err != nil {
		return fmt.Errorf("%s is written, but its gateway key may be outdated; run passvpn profile refresh: %w", path, err)
	}
	return nil
}

func refreshProfile(s *session.Session) error {
	list, err := s.Client.ListGateways(s.Context)
	if err != nil {
		return err
	}
	s.Profile.Gateways, s.Profile.GatewayPublicKey = nil, list.PublicKey
	for _, gateway := range list.Gateways {
		s.Profile.Gateways = append(s.Profile.Gateways, gateway.BuildProfileEntry())
	}
	return deploy.WriteJSONFile(s.ProfilePath, s.Profile)
}

func NewProfileCommand() *cobra.Command {
	return session.NewParentCommand("profile", "Update or export a profile",
		session.NewClientCommand("refresh", "Replace the profile's gateways and their key with the cluster's current ones", refreshProfile),
		session.NewClientCommand("wireguard", "Print the wg-quick file of the profile's device", func(s *session.Session) error {
			if s.Profile.DevicePrivateKey == "" {
				return errors.New("the profile has no device_private_key; use an engineer's profile")
			}
			_, err := session.GuardBlockedWrites(s.Context, s.Stdout).Write(deploy.FormatWireGuardConfig(s.Profile))
			return err
		}))
}

func newAuditCommand() *cobra.Command {
	var limit int
	command := session.NewReportCommand("audit", "List who changed the registry and the plan", func(s *session.Session) error {
		log, err := s.Client.ListAuditEntries(s.Context, limit)
		if err != nil {
			return err
		}
		return s.PrintResult(log, func(output *session.Table) {
			output.AddRow("TIME", "ACCOUNT", "CUSTOMER", "ACTION", "SUBJECT")
			for _, entry := range log.Entries {
				output.AddRow(entry.Time, entry.Author, entry.Customer, entry.Action, entry.Subject)
			}
		})
	})
	command.Flags().IntVar(&limit, "limit", 1000, "maximum number of entries")
	return command
}

func newQuotaCommand(customers collection[api.Customer]) *cobra.Command {
	var quota api.Quota
	command := customers.newChangeCommand("quota NAME", "Replace a customer's quota; an omitted flag means the default", func(s *session.Session) (api.Customer, error) {
		return s.Client.SetQuota(s.Context, s.Arguments[0], quota)
	})
	command.Flags().Uint32Var(&quota.AccountCount, "accounts", 0, "maximum number of accounts")
	command.Flags().Uint32Var(&quota.DeviceCount, "devices", 0, "maximum number of active devices")
	command.Flags().Uint32Var(&quota.TokenCount, "tokens", 0, "maximum number of tokens and invitations")
	command.Flags().Uint32Var(&quota.EventCount, "events", 0, "maximum number of events in 30 days for each spacecraft")
	command.Flags().Var((*session.SizeValue)(&quota.QueueBytes), "queue", "limit of undelivered uplink bytes for each spacecraft")
	command.Flags().Var((*session.SizeValue)(&quota.BlobBytes), "blobs", "limit of the blob store, which has the content of pushes")
	return command
}

func formatQuota(quota api.Quota) string {
	return fmt.Sprintf("%d accounts, %d devices, %d tokens%s, %d events, %s of blobs", quota.AccountCount, quota.DeviceCount, quota.TokenCount,
		session.SelectText(quota.QueueBytes > 0, ", "+humanize.IBytes(quota.QueueBytes), ""), quota.EventCount, humanize.IBytes(quota.BlobBytes))
}

// refreshGatewayKey keeps a rotated key out of the profiles that are derived from this session's.
func refreshGatewayKey(s *session.Session) error {
	list, err := s.Client.ListGateways(s.Context)
	if err == nil {
		s.Profile.GatewayPublicKey = list.PublicKey
	}
	return err
}

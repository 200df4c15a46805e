package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/oidc"
	"github.com/kovarra-orbital/passvpn/internal/pki"
)

func newLoginCommand() *cobra.Command {
	var profilePath, tokenPath string
	var lifetime durationValue
	command := &cobra.Command{Use: "login [LOGIN_FILE]", Short: "Sign in with your identity provider or a CI job's token, and write a profile", Args: cobra.MaximumNArgs(1)}
	command.Long = command.Short + ".\nAn administrator writes LOGIN_FILE with passvpn fleet customer oidc export. Without it, the profile of an earlier login is renewed."
	command.Flags().StringVar(&profilePath, "profile", "", "profile `FILE` to write (default $"+profileVariable+")")
	command.Flags().StringVar(&tokenPath, "token-file", "", "`FILE` with a CI job's OIDC token, or - for stdin")
	command.Flags().Var(&lifetime, "lifetime", "end the session earlier than the customer's limit")
	command.Flags().Bool("json", false, "print the result as JSON")
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		s := &session{ctx: command.Context(), arguments: arguments, stdin: command.InOrStdin(), stdout: command.OutOrStdout(), stderr: command.ErrOrStderr()}
		s.isJSON, _ = command.Flags().GetBool("json")
		if s.profilePath = cmp.Or(profilePath, os.Getenv(profileVariable)); s.profilePath == "" {
			return newUsageError("no profile to write: pass --profile FILE or set %s", profileVariable)
		}
		if s.profile, err = loadLoginFile(cmp.Or(s.getArgument(0), s.profilePath)); err != nil {
			return err
		}
		var created api.Session
		build := func() (api.Profile, error) {
			created, err = signIn(s, tokenPath, lifetime.Duration)
			return *s.profile, err
		}
		// Only the profile of an earlier login is replaced, because any other may hold the only copy of its key.
		if _, err = loadLoginFile(s.profilePath); errors.Is(err, fs.ErrNotExist) {
			err = createProfile(s.profilePath, build)
		} else if err == nil {
			if _, err = build(); err == nil {
				err = deploy.WriteJSONFile(s.profilePath, s.profile)
			}
		}
		if err != nil {
			return err
		}
		if err := refreshNewProfile(s.ctx, s.profile, s.profilePath); err != nil {
			return err
		}
		return s.printResult(created, func(output *table) {
			output.addRow(fmt.Sprintf("Signed in as %s, with device %d at %s, until %s.", created.Engineer, created.DeviceID, created.Address, created.ExpiresAt.Format(time.RFC3339)))
		})
	}
	return command
}

func loadLoginFile(path string) (*api.Profile, error) {
	profile, err := api.LoadProfile(path)
	if err == nil && profile.Login == nil {
		return nil, fmt.Errorf("%s is another kind of profile, expected a file of passvpn fleet customer oidc export or passvpn login", path)
	}
	return profile, err
}

// signIn puts the credentials of a new session into s.profile.
func signIn(s *session, tokenPath string, lifetime time.Duration) (created api.Session, _ error) {
	idToken, err := obtainIDToken(s, tokenPath)
	if err != nil {
		return created, err
	}
	connection, err := client.New(s.profile)
	if err != nil {
		return created, err
	}
	defer connection.Close()
	key, secret := pki.GeneratePrivateKey(), api.GenerateToken()
	created, err = connection.SignIn(s.ctx, api.SignInRequest{
		Customer: s.profile.Login.Customer, IDToken: idToken, PublicKey: pki.DerivePublicKey(key).String(), TokenHash: api.HashToken(secret), LifetimeSeconds: lifetime.Seconds(),
	})
	s.profile.Token, s.profile.DevicePrivateKey, s.profile.DeviceAddress = secret, key.String(), created.Address
	return created, err
}

func obtainIDToken(s *session, tokenPath string) (string, error) {
	if tokenPath == "" && s.profile.Login.Issuer == "" {
		return "", newUsageError("the login file names no identity provider for people; pass --token-file")
	}
	if tokenPath == "" {
		return oidc.RunDeviceFlow(s.ctx, *s.profile.Login, func(pageURL, userCode string) { s.printNotice("Open %s and confirm the code %s", pageURL, userCode) })
	}
	input, closeInput, err := s.openInput(tokenPath)
	if err != nil {
		return "", err
	}
	defer closeInput()
	content, err := runInterruptibly(s.ctx, "the read of "+tokenPath, func() ([]byte, error) { return io.ReadAll(io.LimitReader(input, oidc.MaxTokenBytes+1)) })
	if err == nil && len(content) > oidc.MaxTokenBytes {
		err = fmt.Errorf("%s exceeds %d bytes, expected one token", tokenPath, oidc.MaxTokenBytes)
	}
	return strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff")), err
}

func printProviders(s *session, list api.IdentityProviderList, err error) error {
	if err != nil {
		return err
	}
	s.printMissingStations("change", list.MissingStationCount)
	return s.printResult(list, func(output *table) {
		output.addRow("FOR", "ISSUER", "CLIENT ID", "ADMITS", "SESSION")
		for _, row := range list.Providers {
			output.addRow(selectText(row.CIAccount == "", "people", "CI account "+row.CIAccount), row.Issuer, row.ClientID,
				cmp.Or(strings.Join(row.Claims, " "), "members of groups that have a grant"), time.Duration(row.SessionLifetimeSeconds*float64(time.Second)))
		}
	})
}

func printAdmissionChange(s *session, description string, removal api.Removal, err error) error {
	if err != nil {
		return err
	}
	s.printMissingStations("change", removal.MissingStationCount)
	return s.printResult(removal, func(output *table) { output.addRow(description) })
}

func newIdentityProviderCommand() *cobra.Command {
	var provider api.IdentityProvider
	var lifetime durationValue
	command := newReportCommand("oidc CUSTOMER", "Let a customer's people or CI jobs sign in with an OIDC provider", func(s *session) error {
		provider.SessionLifetimeSeconds = lifetime.Seconds()
		list, err := s.client.SetIdentityProvider(s.ctx, s.arguments[0], provider)
		return printProviders(s, list, err)
	})
	flags := command.Flags()
	flags.StringVar(&provider.Issuer, "issuer", "", "`URL` of the provider, exactly as in its tokens")
	flags.StringVar(&provider.ClientID, "client-id", "", "`ID` of a public client with the device flow, or the audience of CI tokens")
	flags.StringVar(&provider.CIAccount, "ci", "", "admit CI jobs, to this new `ACCOUNT`; needs --claim")
	flags.StringArrayVar(&provider.Claims, "claim", nil, "`NAME=PATTERN` that a token must match; may be repeated (default: a group that has a grant)")
	flags.StringArrayVar(&provider.Scopes, "scope", nil, "`SCOPE` to request besides openid, profile and email; may be repeated")
	flags.StringVar(&provider.GroupsClaim, "groups-claim", "", "`NAME` of the claim that lists a person's groups (default groups)")
	flags.Var(&lifetime, "lifetime", "how long a session lasts (default 24h, and 1h with --ci)")
	_, _ = command.MarkFlagRequired("issuer"), command.MarkFlagRequired("client-id") // The flags exist.

	remove := newReportCommand("remove CUSTOMER", "Remove the provider for people, and end its sessions", func(s *session) error {
		removal, err := s.client.RemoveIdentityProvider(s.ctx, s.arguments[0], provider.CIAccount)
		return printAdmissionChange(s, "removed the identity provider for "+cmp.Or(provider.CIAccount, "people"), removal, err)
	})
	remove.Flags().StringVar(&provider.CIAccount, "ci", "", "remove the provider of this `ACCOUNT` instead")
	command.AddCommand(remove,
		newReportCommand("show CUSTOMER", "List a customer's providers", func(s *session) error {
			list, err := s.client.ListIdentityProviders(s.ctx, s.arguments[0])
			return printProviders(s, list, err)
		}),
		newReportCommand("readmit CUSTOMER ACCOUNT", "Let a person whose account was removed sign in again, to a new account", func(s *session) error {
			removal, err := s.client.ReadmitAccount(s.ctx, s.arguments[0], s.arguments[1])
			return printAdmissionChange(s, "readmitted "+s.arguments[1], removal, err)
		}),
		newClientCommand("export CUSTOMER LOGIN_FILE", "Write the file that passvpn login needs; it has no secret", func(s *session) error {
			return createProfile(s.arguments[1], func() (api.Profile, error) { return buildLoginFile(s) })
		}))
	return command
}

func buildLoginFile(s *session) (api.Profile, error) {
	list, err := s.client.ListIdentityProviders(s.ctx, s.arguments[0])
	if err == nil && len(list.Providers) == 0 {
		err = fmt.Errorf("customer %q has no identity provider", s.arguments[0])
	}
	if err != nil {
		return api.Profile{}, err
	}
	profile := s.buildPublicProfile()
	profile.Login = &api.ProfileLogin{Customer: s.arguments[0]}
	for _, row := range list.Providers {
		if row.CIAccount == "" {
			profile.Login.Issuer, profile.Login.ClientID, profile.Login.Scopes = row.Issuer, row.ClientID, row.Scopes
		}
	}
	return profile, nil
}

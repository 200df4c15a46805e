package fleetcmd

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
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/oci/login"
	"github.com/kovarra-orbital/passvpn/internal/oidc"
	"github.com/kovarra-orbital/passvpn/internal/pki"
)

func NewLoginCommand() *cobra.Command {
	var profilePath, tokenPath string
	var lifetime session.DurationValue
	command := &cobra.Command{Use: "login [LOGIN_FILE]", Short: "Sign in with your identity provider or a CI job's token, and write a profile", Args: cobra.MaximumNArgs(1)}
	command.Long = command.Short + ".\nAn administrator writes LOGIN_FILE with passvpn fleet customer oidc export. Without it, the profile of an earlier login is renewed."
	command.Flags().StringVar(&profilePath, "profile", "", "profile `FILE` to write (default $"+session.ProfileVariable+")")
	command.Flags().StringVar(&tokenPath, "token-file", "", "`FILE` with a CI job's OIDC token, or - for stdin")
	command.Flags().Var(&lifetime, "lifetime", "end the session earlier than the customer's limit")
	command.Flags().Bool("json", false, "print the result as JSON")
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		s := &session.Session{Context: command.Context(), Arguments: arguments, Stdin: command.InOrStdin(), Stdout: command.OutOrStdout(), Stderr: command.ErrOrStderr()}
		s.IsJSON, _ = command.Flags().GetBool("json")
		if s.ProfilePath = cmp.Or(profilePath, os.Getenv(session.ProfileVariable)); s.ProfilePath == "" {
			return session.NewUsageError("no profile to write: pass --profile FILE or set %s", session.ProfileVariable)
		}
		if s.Profile, err = loadLoginFile(cmp.Or(s.GetArgument(0), s.ProfilePath)); err != nil {
			return err
		}
		var created api.Session
		build := func() (api.Profile, error) {
			created, err = signIn(s, tokenPath, lifetime.Duration)
			return *s.Profile, err
		}
		// Only the profile of an earlier login is replaced, because any other may hold the only copy of its key.
		if _, err = loadLoginFile(s.ProfilePath); errors.Is(err, fs.ErrNotExist) {
			err = createProfile(s.ProfilePath, build)
		} else if err == nil {
			if _, err = build(); err == nil {
				err = deploy.WriteJSONFile(s.ProfilePath, s.Profile)
			}
		}
		if err != nil {
			return err
		}
		if err := refreshNewProfile(s.Context, s.Profile, s.ProfilePath); err != nil {
			return err
		}
		if login.IsConfigured(s.Profile.CACertificate) {
			s.PrintNotice("Your container tools have an earlier token. To give them this session's, run passvpn registry login.")
		}
		return s.PrintResult(created, func(output *session.Table) {
			output.AddRow(fmt.Sprintf("Signed in as %s, with device %d at %s, until %s.", created.Engineer, created.DeviceID, created.Address, created.ExpiresAt.Format(time.RFC3339)))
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
func signIn(s *session.Session, tokenPath string, lifetime time.Duration) (created api.Session, _ error) {
	idToken, err := obtainIDToken(s, tokenPath)
	if err != nil {
		return created, err
	}
	connection, err := client.New(s.Profile)
	if err != nil {
		return created, err
	}
	defer connection.Close()
	key, secret := pki.GeneratePrivateKey(), api.GenerateToken()
	created, err = connection.SignIn(s.Context, api.SignInRequest{
		Customer: s.Profile.Login.Customer, IDToken: idToken, PublicKey: pki.DerivePublicKey(key).String(), TokenHash: api.HashToken(secret), LifetimeSeconds: lifetime.Seconds(),
	})
	s.Profile.Token, s.Profile.DevicePrivateKey, s.Profile.DeviceAddress = secret, key.String(), created.Address
	return created, err
}

func obtainIDToken(s *session.Session, tokenPath string) (string, error) {
	if tokenPath == "" && s.Profile.Login.Issuer == "" {
		return "", session.NewUsageError("the login file names no identity provider for people; pass --token-file")
	}
	if tokenPath == "" {
		return oidc.RunDeviceFlow(s.Context, *s.Profile.Login, func(pageURL, userCode string) { s.PrintNotice("Open %s and confirm the code %s", pageURL, userCode) })
	}
	input, closeInput, err := s.OpenInput(tokenPath)
	if err != nil {
		return "", err
	}
	defer closeInput()
	content, err := session.RunInterruptibly(s.Context, "the read of "+tokenPath, func() ([]byte, error) { return io.ReadAll(io.LimitReader(input, oidc.MaxTokenBytes+1)) })
	if err == nil && len(content) > oidc.MaxTokenBytes {
		err = fmt.Errorf("%s exceeds %d bytes, expected one token", tokenPath, oidc.MaxTokenBytes)
	}
	return strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff")), err
}

func printProviders(s *session.Session, list api.IdentityProviderList, err error) error {
	if err != nil {
		return err
	}
	printMissingStations(s, "change", list.MissingStationCount)
	return s.PrintResult(list, func(output *session.Table) {
		output.AddRow("FOR", "ISSUER", "CLIENT ID", "ADMITS", "SESSION")
		for _, row := range list.Providers {
			output.AddRow(session.SelectText(row.CIAccount == "", "people", "CI account "+row.CIAccount), row.Issuer, row.ClientID,
				cmp.Or(strings.Join(row.Claims, " "), "members of groups that have a grant"), time.Duration(row.SessionLifetimeSeconds*float64(time.Second)))
		}
	})
}

func printAdmissionChange(s *session.Session, description string, removal api.Removal, err error) error {
	if err != nil {
		return err
	}
	printMissingStations(s, "change", removal.MissingStationCount)
	return s.PrintResult(removal, func(output *session.Table) { output.AddRow(description) })
}

func newIdentityProviderCommand() *cobra.Command {
	var provider api.IdentityProvider
	var lifetime session.DurationValue
	command := session.NewReportCommand("oidc CUSTOMER", "Let a customer's people or CI jobs sign in with an OIDC provider", func(s *session.Session) error {
		provider.SessionLifetimeSeconds = lifetime.Seconds()
		list, err := s.Client.SetIdentityProvider(s.Context, s.Arguments[0], provider)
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

	remove := session.NewReportCommand("remove CUSTOMER", "Remove the provider for people, and end its sessions", func(s *session.Session) error {
		removal, err := s.Client.RemoveIdentityProvider(s.Context, s.Arguments[0], provider.CIAccount)
		return printAdmissionChange(s, "removed the identity provider for "+cmp.Or(provider.CIAccount, "people"), removal, err)
	})
	remove.Flags().StringVar(&provider.CIAccount, "ci", "", "remove the provider of this `ACCOUNT` instead")
	command.AddCommand(remove,
		session.NewReportCommand("show CUSTOMER", "List a customer's providers", func(s *session.Session) error {
			list, err := s.Client.ListIdentityProviders(s.Context, s.Arguments[0])
			return printProviders(s, list, err)
		}),
		session.NewReportCommand("readmit CUSTOMER ACCOUNT", "Let a person whose account was removed sign in again, to a new account", func(s *session.Session) error {
			removal, err := s.Client.ReadmitAccount(s.Context, s.Arguments[0], s.Arguments[1])
			return printAdmissionChange(s, "readmitted "+s.Arguments[1], removal, err)
		}),
		session.NewClientCommand("export CUSTOMER LOGIN_FILE", "Write the file that passvpn login needs; it has no secret", func(s *session.Session) error {
			return createProfile(s.Arguments[1], func() (api.Profile, error) { return buildLoginFile(s) })
		}))
	return command
}

func buildLoginFile(s *session.Session) (api.Profile, error) {
	list, err := s.Client.ListIdentityProviders(s.Context, s.Arguments[0])
	if err == nil && len(list.Providers) == 0 {
		err = fmt.Errorf("customer %q has no identity provider", s.Arguments[0])
	}
	if err != nil {
		return api.Profile{}, err
	}
	profile := buildPublicProfile(s)
	profile.Login = &api.ProfileLogin{Customer: s.Arguments[0]}
	for _, row := range list.Providers {
		if row.CIAccount == "" {
			profile.Login.Issuer, profile.Login.ClientID, profile.Login.Scopes = row.Issuer, row.ClientID, row.Scopes
		}
	}
	return profile, nil
}

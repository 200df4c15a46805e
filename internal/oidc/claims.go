package oidc

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// claimSet is the payload of a verified token. Its numbers are json.Number.
type claimSet map[string]any

// listValues returns a claim, or the elements of a list, as text. It omits objects and nested lists.
func (c claimSet) listValues(name string) (texts []string) {
	values, isList := c[name].([]any)
	if !isList {
		values = []any{c[name]}
	}
	for _, value := range values {
		switch value := value.(type) {
		case string:
			texts = append(texts, value)
		case json.Number:
			texts = append(texts, value.String())
		case bool:
			texts = append(texts, strconv.FormatBool(value))
		}
	}
	if name == "email" && c.hasUnverifiedEmail() {
		return nil
	}
	return texts
}

// hasUnverifiedEmail reports an address that does not count, because many providers let a user enter any.
func (c claimSet) hasUnverifiedEmail() bool {
	return c["email"] != nil && !slices.Equal(c.listValues("email_verified"), []string{"true"})
}

// lowerDomain converts only ASCII, because some other letters have an ASCII letter as their lower case.
func lowerDomain(address string) string {
	start := strings.LastIndexByte(address, '@') + 1
	return address[:start] + strings.Map(func(character rune) rune {
		if character > unicode.MaxASCII {
			return character
		}
		return unicode.ToLower(character)
	}, address[start:])
}

func groupPatterns(claims []string) map[string][]string {
	patternsByName := map[string][]string{}
	for _, claim := range claims {
		name, pattern, _ := strings.Cut(claim, "=")
		patternsByName[name] = append(patternsByName[name], pattern)
	}
	return patternsByName
}

// matchesPattern reads * as any text. path.Match would stop it at a slash, which most CI claims contain.
func matchesPattern(pattern, text string) bool {
	parts := strings.Split(pattern, "*")
	if len(parts) == 1 {
		return pattern == text
	}
	text, isMatch := strings.CutPrefix(text, parts[0])
	for _, part := range parts[1 : len(parts)-1] {
		if isMatch {
			_, text, isMatch = strings.Cut(text, part)
		}
	}
	return isMatch && strings.HasSuffix(text, parts[len(parts)-1])
}

// findMismatch returns the first name of a claim that provider does not admit, or "".
func (c claimSet) findMismatch(provider *fleet.IdentityProvider) string {
	patternsByName := groupPatterns(provider.Claims)
	for _, claim := range provider.Claims {
		name, _, _ := strings.Cut(claim, "=")
		isAdmitted := func(value string) bool {
			return slices.ContainsFunc(patternsByName[name], func(pattern string) bool {
				return matchesPattern(pattern, value) || name == "email" && matchesPattern(lowerDomain(pattern), lowerDomain(value))
			})
		}
		if !slices.ContainsFunc(c.listValues(name), isAdmitted) {
			return name
		}
	}
	return ""
}

// isForClient also checks the authorized party of a token that has several audiences.
func (c claimSet) isForClient(clientID string) bool {
	audiences := c.listValues("aud")
	return slices.Contains(audiences, clientID) && (len(audiences) == 1 || c["azp"] == nil || c["azp"] == clientID)
}

var (
	accountNamePattern = regexp.MustCompile(`^[A-Za-z0-9][-\w.+]{0,63}@[-\w.]{1,50}$`)
	labelPattern       = regexp.MustCompile(`[A-Za-z0-9][-\w.]{0,39}`)
)

// buildAccountName returns the verified email address. Any other name has a digest of the subject, because users may choose their own.
func (c claimSet) buildAccountName(issuer, subject string) string {
	if emails := c.listValues("email"); len(emails) == 1 && accountNamePattern.MatchString(emails[0]) {
		return emails[0]
	}
	username, _ := c["preferred_username"].(string)
	return fmt.Sprintf("%s-%.4x", labelPattern.FindString(username+" user"), sha256.Sum256([]byte(issuer+" "+subject)))
}
